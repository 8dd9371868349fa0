// When a call's wait must end. Every wait of a handle goes by this.
#pragma once

#include <atomic>

#include "os/clock.hpp"

namespace hearsay {

// At its deadline, and never before, unless `Stepwise::shorten_waits` has been called.
class WaitLimit {
 public:
  static constexpr Time kShortWait = 100 * kMillisecond;

  // `are_waits_short` may be null, and must otherwise outlast this.
  WaitLimit(Deadline deadline, const std::atomic<bool>* are_waits_short, Time now)
      : deadline_(deadline),
        are_waits_short_(are_waits_short),
        until_(os::to_time(deadline)),
        short_end_(now + kShortWait) {}

  [[nodiscard]] bool has_passed(Time now) {
    return (is_short() && now >= short_end_) ||
           (now >= until_ && os::has_passed(deadline_, until_));
  }
  // A sleep that nothing else would end must also be at most `kShortWait`.
  [[nodiscard]] Time until() const { return is_short() ? std::min(until_, short_end_) : until_; }

 private:
  [[nodiscard]] bool is_short() const {
    return are_waits_short_ != nullptr && are_waits_short_->load(std::memory_order_relaxed);
  }

  Deadline deadline_;
  const std::atomic<bool>* are_waits_short_;
  Time until_;
  Time short_end_;
};

}  // namespace hearsay
