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
  void note_step(Queue queue) { note(queue, context_.now); }
  void note_end(Queue queue) { note(queue, kEndOfTime); }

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
  // It is passed over, or was a moment ago, but what only it has may yet be had.
  [[nodiscard]] bool is_slow() const {
    return !has_given_out() &&
           (is_hung() || unstuck_at_ > context_.now - context_.tuning.state.disk_timeout);
  }

 private:
  void note(Queue queue, Time since) {
    if (is_stuck(queue)) unstuck_at_ = context_.now;
    since_[static_cast<std::size_t>(queue)] = since;
  }

  const Context& context_;
  std::array<Time, 2> since_{kEndOfTime, kEndOfTime};
  Time unstuck_at_ = kLongAgo;
};

}  // namespace hearsay
