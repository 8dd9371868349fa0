// Lets the workers of a busy machine share their timers.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace hearsay {

// A sleep that its own timer ends costs several times as much as a message, and its interrupt holds
// up whatever else had the core. Timers that are set for the same instant share one interrupt. So
// a worker whose deadlines come in quick succession sleeps until the next multiple of the grain
// that its agent gives, as the machine's other such workers do. Other deadlines are left exact.
class DeadlineRounding {
 public:
  static constexpr Time kQuickSuccession = 2 * kMillisecond;

  // When a sleep for `deadline` should end. Never before it. The multiples are those of a clock
  // that is `lead` ahead.
  [[nodiscard]] Time wake_at(Time deadline, Time grain, Time lead = 0) const {
    if (grain <= 0 || deadline - timed_out_at_ >= std::max(kQuickSuccession, grain))
      return deadline;
    return next_multiple(deadline - 1, grain, lead % grain + grain);
  }

  void on_timeout(Time now) { timed_out_at_ = now; }

 private:
  Time timed_out_at_ = 0;
};

}  // namespace hearsay
