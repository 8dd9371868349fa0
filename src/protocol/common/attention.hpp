// When this agent was not looking at its input. Only the timing of messages depends on it.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.hpp"

namespace hearsay {

class Attention {
 public:
  // A turn has ended. If the agent `listens`, any input ends its wait.
  void note_wait(Time until, bool listens) {
    due_ = until;
    listens_ = listens;
    is_waiting_ = true;
  }
  void note_running(Time now) {
    const Time before = std::exchange(ran_at_, now);
    if (const Time due = std::max(before, due_); before != 0 && now - due >= kLeastStall)
      stalls_[stall_count_++ % stalls_.size()] = {due, now};
    if (!std::exchange(is_waiting_, false)) return;
    // A listener cannot see when its input came. It is taken to have been stalled if it is late, or
    // if all its input has paused at once, and then from before any came that would have woken it.
    const Time gap = now - std::exchange(woke_at_, now);
    const bool was_looking = listens_ && now - due_ < kLeastLateness && gap < 4 * usual_gap_;
    const Time since = was_looking ? now : now - gap;
    // The signal that ends a stop also ends the wait, with no input. That comes at the next waking.
    const bool was_stalled = !was_looking && (listens_ || now - due_ >= kLeastStall);
    away_since_ = std::min(since, std::exchange(stalled_at_, was_stalled ? since : kEndOfTime));
    usual_gap_ += (std::min(gap, kSecond) - usual_gap_) / 16;
  }

  // The input that is now being read may have lain here since then, and no longer.
  [[nodiscard]] Time away_since() const { return away_since_; }
  // For how long the agent has surely been kept from running since that instant.
  [[nodiscard]] Time stalled_since(Time instant) const {
    Time total = 0;
    for (const auto& [from, to] : stalls_) total += std::max<Time>(to - std::max(from, instant), 0);
    return total;
  }

 private:
  static constexpr Time kLeastLateness = kMillisecond / 2;
  static constexpr Time kLeastStall = 3 * kMillisecond;

  Time due_ = 0;
  Time ran_at_ = 0;
  Time woke_at_ = 0;
  Time usual_gap_ = 0;  // From one waking to the next.
  Time away_since_ = 0;
  Time stalled_at_ = kEndOfTime;  // If the last waking ended a stall.
  bool listens_ = false;
  bool is_waiting_ = false;
  std::size_t stall_count_ = 0;
  std::array<std::pair<Time, Time>, 32> stalls_{};
};

}  // namespace hearsay
