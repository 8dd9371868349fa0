// Decides how far the machine's workers may put off their deadlines, so as to share timers.
#pragma once

#include "protocol/common/budget.hpp"

namespace hearsay {

// While the agent sends in slots, every message waits for a millisecond or more, and a fine grain
// adds little to that. A host that keeps the agent waiting for a core gets a coarser one. That ends
// the very waits which called for it, so it is kept for a while.
class DeadlineGrain {
 public:
  // Each divides the next, so that the workers of several agents on one host share timers too.
  static constexpr Time kFine = 200 * kMicrosecond;
  static constexpr Time kCoarse = 2 * kFine;
  static constexpr Time kStaysCoarse = 10 * kSecond;

  [[nodiscard]] Time at(Time now, bool batching) const {
    if (!batching) return 0;
    return now < coarse_until_ ? kCoarse : kFine;
  }

  // A turn began this long after it was due. One long stall says little.
  void note_lateness(Time now, Time late) {
    if (late < kMillisecond) return;
    if (late_turns_.allows(now)) {
      late_turns_.spend(1);
    } else {
      coarse_until_ = now + kStaysCoarse;
    }
  }

 private:
  Budget late_turns_{5, 5};
  Time coarse_until_ = 0;
};

}  // namespace hearsay
