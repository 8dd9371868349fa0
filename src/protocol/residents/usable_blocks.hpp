// Which of a mailbox's send blocks the agent may touch.
//
// The worker allocates them, and names them in words that it may have scribbled on. Touching one
// that is not allocated raises SIGBUS while the run folder is full. So the agent allocates each
// again before it first does, which costs nothing if the worker has. A worker releases only blocks
// past the extent that it shows.
#pragma once

#include "protocol/host.hpp"

namespace hearsay {

class UsableBlocks {
 public:
  UsableBlocks(Host& host, const Mailbox& mailbox) : host_(host), mailbox_(mailbox) {}

  bool has(std::uint32_t block) {
    const std::uint32_t extent = follow_extent();
    return block < allocated_ || (block < extent && allocate(block, extent));
  }
  [[nodiscard]] bool has_already(std::uint32_t block) const {
    return block < std::min(allocated_, mailbox_.send_extent());
  }
  // Call each tick too.
  std::uint32_t follow_extent() {
    const std::uint32_t extent = mailbox_.send_extent();
    allocated_ = std::min(allocated_, extent);
    return extent;
  }
  // How many places the ring of submissions has, as far as they are allocated.
  [[nodiscard]] std::uint32_t submissions() const {
    const std::span ring(mailbox_.submissions, mailbox_.send_ring());
    return host_.allocate(std::as_writable_bytes(ring)) ? ring.size() : 1;
  }

 private:
  [[gnu::noinline]] bool allocate(std::uint32_t block, std::uint32_t extent) {
    constexpr std::uint32_t kStep = 1024;
    const std::uint32_t end = std::min(extent, (block / kStep + 1) * kStep);
    for (const std::span<std::byte> part : mailbox_.send_memory(allocated_, end)) {
      if (!host_.allocate(part)) return false;
    }
    allocated_ = end;
    return true;
  }

  Host& host_;
  const Mailbox& mailbox_;
  std::uint32_t allocated_ = 0;
};

}  // namespace hearsay
