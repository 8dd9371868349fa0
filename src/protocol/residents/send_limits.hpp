// The agent's side of resizing send buffers while their workers run.
//
// The agent publishes a limit, and the worker the extent that it uses. Each stores its own word and
// then loads the other's, so the agent never releases a block that the worker goes on to use.
#pragma once

#include <map>

#include "protocol/residents/resident.hpp"

namespace hearsay {

class SendLimits {
 public:
  explicit SendLimits(Host& host) : host_(host) {}

  // The blocks from here on hold no message.
  [[nodiscard]] std::uint32_t extent(Resident& resident, std::uint32_t limit) const;
  // Puts the limit in force, and releases the memory past it that is no longer in use. It fails if
  // there is no memory for a new mailbox's blocks.
  // Only the first `reserved` blocks are allocated here. The worker allocates the rest on demand.
  Result<> apply(Resident& resident, std::uint32_t limit, std::uint32_t reserved);
  void forget(WorkerId worker) { allocated_.erase(worker); }

 private:
  [[nodiscard]] bool is_abandoned(Resident& resident) const;

  Host& host_;
  struct Blocks {
    std::uint32_t reserved = 0;
    std::uint32_t kept = 0;  // None from here on is allocated.
  };
  std::map<WorkerId, Blocks> allocated_;
};

}  // namespace hearsay
