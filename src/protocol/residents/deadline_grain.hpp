// Decides how far the machine's workers may put off their deadlines, so as to share timers.
#pragma once

#include <array>

#include "protocol/common/budget.hpp"

namespace hearsay {

// While the agent sends in slots, every message waits for a millisecond or more, and a fine grain
// adds little to that. A host that keeps the agent waiting for a core gets a coarser one. That ends
// the very waits which called for it, so it is kept for a while.
class DeadlineGrain {
 public:
  // The others are multiples, so that the workers of several agents on one host share timers too.
  static constexpr Time kFine = 200 * kMicrosecond;
  static constexpr Time kStaysCoarse = 10 * kSecond;

  [[nodiscard]] Time at(Time now, bool batching) const {
    if (!batching) return 0;
    Time grain = kFine;
    for (const Step& step : steps_) {
      if (now < step.until) grain = step.grain;
    }
    return grain;
  }

  // A turn began this long after it was due.
  void note_lateness(Time now, Time late) {
    if (late < kMillisecond) return;
    // One long stall says little.
    const double counted = static_cast<double>(std::min(late, 4 * kMillisecond)) / kMillisecond;
    for (Step& step : steps_) {
      if (step.tolerated_ms.allows(now)) {
        step.tolerated_ms.spend(counted);
      } else {
        step.until = now + kStaysCoarse;
      }
    }
  }

 private:
  struct Step {
    Time grain;
    Budget tolerated_ms;  // Of lateness, before this grain is taken up.
    Time until = 0;
  };

  std::array<Step, 2> steps_{Step{2 * kFine, {10, 10}}, Step{4 * kFine, {80, 30}}};
};

}  // namespace hearsay
