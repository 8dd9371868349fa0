// Whether this machine's disk still gets work done.
//
// It goes by single steps, such as one sync, and never by a job of many. So a disk that is slow and
// busy is not taken for one that hangs.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class DiskWatch {
 public:
  // Each has one job at a time.
  enum class Queue : std::uint8_t { copies, logs };

  explicit DiskWatch(const Context& context) : context_(context) {}

  // A job has begun, or a step of it has ended.
  void note_step(Queue queue) { since_[static_cast<std::size_t>(queue)] = context_.now; }
  void note_end(Queue queue) { since_[static_cast<std::size_t>(queue)] = kEndOfTime; }

  // `kEndOfTime` if it has no job.
  [[nodiscard]] Time waiting_since() const { return std::ranges::min(since_); }
  // Whether nothing can be read through that queue for now.
  [[nodiscard]] bool is_stuck(Queue queue) const {
    return since_[static_cast<std::size_t>(queue)] <
           context_.now - context_.tuning.state.disk_timeout;
  }
  // Then nothing that another disk can do should wait for this one.
  [[nodiscard]] bool is_hung() const { return is_stuck(Queue::copies) || is_stuck(Queue::logs); }
  // Nor, after so long, should what only this disk can do. The agent's own pause is not the disk's.
  [[nodiscard]] bool has_given_out() const {
    return std::max(waiting_since(), context_.awake_since) <
           context_.now - context_.tuning.state.disk_patience;
  }

 private:
  const Context& context_;
  std::array<Time, 2> since_{kEndOfTime, kEndOfTime};
};

}  // namespace hearsay
