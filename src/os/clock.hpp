// The system's clocks, as `Time`.
#pragma once

#include <algorithm>
#include <ctime>
#include <hearsay/types.hpp>
#include <utility>

#include "base/time.hpp"
#include "os/cancellation.hpp"

namespace hearsay::os {

[[gnu::always_inline]] inline Time read_clock(clockid_t clock) {
  timespec value;
  clock_gettime(clock, &value);
  return value.tv_sec * kSecond + value.tv_nsec;
}

// It counts the time that the machine was suspended, which ages must not skip.
inline Time now() { return read_clock(CLOCK_BOOTTIME); }
inline Time wall_clock() { return read_clock(CLOCK_REALTIME); }

// How far `now` is ahead of CLOCK_MONOTONIC, which `Clock` and futexes use. It may be slightly too
// high.
inline Time time_suspended() {
  const Time monotonic = read_clock(CLOCK_MONOTONIC);
  return now() - monotonic;
}

// `kNever` becomes `kEndOfTime`.
inline Time to_time(Deadline deadline) {
  const Time monotonic = std::max<Time>(Duration(deadline.time_since_epoch()).count(), 0);
  return monotonic >= kEndOfTime / 2 ? kEndOfTime : monotonic + time_suspended();
}

// The same for what must never be late, such as an expiry. Losing the core between the readings
// would make it early, so they are then taken again. In a time namespace either clock may be ahead.
inline Time to_time_no_later(Deadline deadline) {
  const Time monotonic = std::max<Time>(Duration(deadline.time_since_epoch()).count(), 0);
  if (monotonic >= kEndOfTime / 2) return kEndOfTime;
  for (int tries = 1;; ++tries) {
    const Time before = now();
    const Time ahead = before - read_clock(CLOCK_MONOTONIC);
    if (now() - before < 10 * kMicrosecond || tries == 8) return monotonic + ahead;
  }
}

// Call once `until`, which came from `to_time`, is reached. If a suspend has moved the deadline
// meanwhile, this moves `until` too.
inline bool has_passed(Deadline deadline, Time& until) {
  if (Clock::now() >= deadline) return true;
  until = to_time(deadline);
  return false;
}

// Tells whether the time is worth reading again. Unlike `now`, it does not stall the
// processor's pipeline.
class KernelTick {
 public:
  static constexpr Time kLongest = 10 * kMillisecond;

  // Whether the kernel has ticked since the last call.
  bool has_passed() {
    const Time tick = read_clock(CLOCK_MONOTONIC_COARSE);
    return std::exchange(last_, tick) != tick;
  }

 private:
  Time last_ = -1;
};

inline Time time_after(Duration wait) {
  const Time start = now();
  return start + std::clamp<Time>(wait.count(), 0, kEndOfTime - start);
}

inline timespec to_timespec(Time time) { return {time / kSecond, time % kSecond}; }

// A signal may end it early.
inline void sleep_until(Time instant) {
  const Uncancelled uncancelled;
  const timespec until = to_timespec(instant);
  clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &until, nullptr);
}

// Repeats `attempt` while it fails with `transient`, and returns its last result.
template <class Attempt>
auto retry_until(Time deadline, Errc transient, Attempt attempt) {
  // Hundreds of processes may be waiting for the one that their attempts take the CPU from.
  const auto longest_pause = [began_at = now()] {
    return std::clamp((now() - began_at) / 16, 25 * kMillisecond, 100 * kMillisecond);
  };
  for (Time pause = kMillisecond;; pause = std::min(2 * pause, longest_pause())) {
    auto result = attempt();
    if (result || result.error().code != transient || now() >= deadline) return result;
    sleep_until(std::min(now() + pause, deadline));
  }
}

}  // namespace hearsay::os
