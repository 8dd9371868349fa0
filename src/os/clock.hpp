// The system's clocks, as `Time`.
#pragma once

#include <algorithm>
#include <ctime>
#include <hearsay/types.hpp>

#include "base/time.hpp"

namespace hearsay::os {

inline Time read_clock(clockid_t clock) {
  timespec value;
  clock_gettime(clock, &value);
  return value.tv_sec * kSecond + value.tv_nsec;
}

inline Time now() { return read_clock(CLOCK_MONOTONIC); }
// `now` as of the kernel's last tick, a few milliseconds ago. It waits for no earlier instruction.
inline Time coarse_now() { return read_clock(CLOCK_MONOTONIC_COARSE); }
inline Time wall_clock() { return read_clock(CLOCK_REALTIME); }

// `Clock` is CLOCK_MONOTONIC, and `kNever` becomes `kEndOfTime`.
inline Time to_time(Deadline deadline) { return Duration(deadline.time_since_epoch()).count(); }

inline Time time_after(Duration wait) {
  const Time start = now();
  return start + std::clamp<Time>(wait.count(), 0, kEndOfTime - start);
}

inline timespec to_timespec(Time time) { return {time / kSecond, time % kSecond}; }

// A signal may end it early.
inline void sleep_until(Time instant) {
  const timespec until = to_timespec(instant);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

// Repeats `attempt` while it fails with `transient`, and returns its last result.
template <class Attempt>
auto retry_until(Time deadline, Errc transient, Attempt attempt) {
  for (Time pause = kMillisecond;; pause = std::min(2 * pause, 25 * kMillisecond)) {
    auto result = attempt();
    if (result || result.error().code != transient || now() >= deadline) return result;
    sleep_until(std::min(now() + pause, deadline));
  }
}

}  // namespace hearsay::os
