// The worker's side of the send blocks: allocating, filling and taking them back.
#pragma once

#include <vector>

#include "ipc/mailbox.hpp"

namespace hearsay {

class SendBuffer {
 public:
  // Takes over the messages that earlier incarnations left with the agent.
  SendBuffer(const Mailbox& mailbox, std::size_t columns);

  // False if the channel has used its share. `columns` counts the channels that there may be.
  bool make_room(WorkerId receiver, std::size_t payload_bytes, std::size_t columns);
  // Hands the message to the agent. There must be room.
  void submit(const Envelope& envelope, Bytes payload);
  // Gives blocks back if the agent has lowered the limit. For a worker that may not be sending.
  void heed_limit() {
    if (extent_ > mailbox_.header->send_limit.load(std::memory_order_relaxed)) reclaim();
  }
  [[nodiscard]] std::size_t capacity() const { return limit_ * kSendBlockBytes; }
  // The agent's count of releases, as of the last look for freed blocks.
  [[nodiscard]] std::uint64_t releases_seen() const { return releases_seen_; }
  std::size_t bytes_in_use();
  // The mark of the newest message held for this receiver, if any.
  [[nodiscard]] Mark newest(WorkerId receiver) const;

 private:
  static constexpr std::uint32_t kNone = 0xffffffff;

  // A channel's messages, oldest first, linked by their first blocks.
  struct Queue {
    std::uint32_t head = kNone;
    std::uint32_t tail = kNone;
    std::uint32_t blocks = 0;
  };
  struct Held {
    std::uint32_t next = kNone;
    std::uint32_t blocks = 0;
  };

  [[nodiscard]] bool admits(WorkerId receiver, std::size_t blocks, std::size_t columns) const;
  void hold(WorkerId receiver, std::uint32_t first, std::size_t blocks);
  void reclaim();
  void refit();
  bool extend(std::size_t blocks);
  [[nodiscard]] std::size_t free_blocks() const {
    return free_.size() + limit_ - std::min(limit_, extent_);
  }

  Mailbox mailbox_;
  std::vector<std::uint32_t> free_;  // A stack, so that a light load keeps to a few warm blocks.
  std::vector<Held> held_;
  std::vector<Queue> queues_;
  std::vector<WorkerId> busy_;  // The channels that hold blocks.
  std::uint32_t limit_ = 0;     // The agent's, as last seen.
  std::uint32_t extent_ = 0;    // The blocks from here on are neither held nor in `free_`.
  std::size_t stragglers_ = 0;  // Blocks past the limit that still hold messages.
  std::size_t most_kept_ = 0;   // For idle channels. The rest has room for the largest message.
  std::uint64_t submitted_;
  std::uint64_t releases_seen_;
};

}  // namespace hearsay
