// Shares out the wake-ups that a busy machine can afford.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/control/policy.hpp"

namespace hearsay {

// Sleeping and waking cost a worker several times as much as a message. Dozens of workers could
// spend a machine on that alone, and an agent that cannot outrank them would get no more of it than
// each. A few workers cannot, and neither can those that have few messages.
class WakeRation {
 public:
  explicit WakeRation(const PaceTuning& tuning) : tuning_(tuning) {}

  // Call each tick, with the machine's workers, those that had anything to wake for since the last,
  // and the messages that have ever been sent and received. An agent that is starved moves few
  // messages, however many there are to move.
  void review(const Policy& policy, std::size_t all, std::size_t busy, std::uint64_t messages,
              Time now) {
    const auto lately = static_cast<Time>(messages - std::exchange(messages_, messages));
    const bool is_short =
        policy.starved || lately * policy.time_per_wake_up > 2 * (now - reviewed_at_);
    const std::size_t workers = policy.starved ? all : busy;
    const Time round = policy.time_per_wake_up * static_cast<Time>(workers);
    gap_ =
        is_short && workers > tuning_.few_workers ? std::min(round, tuning_.longest_wake_gap) : 0;
    covers_timers_ = policy.saves_wake_ups;
    reviewed_at_ = now;
  }

  // The least time between two wake-ups of a worker.
  [[nodiscard]] Time gap() const { return gap_; }
  // How far workers may put off their deadlines, since their own timers cost as much. Unlike
  // wake-ups, those cost the agent's thread nothing.
  [[nodiscard]] Time grain() const {
    Time grain = 0;
    for (Time next = tuning_.finest_grain; covers_timers_ && next < gap_; next *= 2) grain = next;
    return grain;
  }

 private:
  const PaceTuning& tuning_;
  Time gap_ = 0;
  bool covers_timers_ = false;
  std::uint64_t messages_ = 0;
  Time reviewed_at_ = 0;
};

}  // namespace hearsay
