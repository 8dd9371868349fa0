#pragma once

#include <cstdint>
#include <limits>

namespace hearsay {

// Nanoseconds, or an instant on this machine's CLOCK_BOOTTIME. A plain integer, since instants
// live in shared memory and cross the wire. An instant before the boot is negative,
// and where nothing else is said, 0 means "never".
using Time = std::int64_t;

inline constexpr Time kMicrosecond = 1000;
inline constexpr Time kMillisecond = 1000 * kMicrosecond;
inline constexpr Time kSecond = 1000 * kMillisecond;
inline constexpr Time kEndOfTime = std::numeric_limits<Time>::max();

// Stands for an instant that is not known, so that its age is never taken for short. It stays
// unknown when it is moved to another machine's clock.
inline constexpr Time kLongAgo = -(Time{1} << 40) * kMillisecond;
constexpr bool is_unknown(Time instant) { return instant < kLongAgo / 2; }

// The first instant after this one at which a clock that is `ahead` reads a multiple of `period`.
constexpr Time next_multiple(Time instant, Time period, Time ahead = 0) {
  return ((instant + ahead) / period + 1) * period - ahead;
}

// Whether a period of this length has begun since `last`. Each `id` has its own phase, so that the
// whole fleet does not speak at once.
constexpr bool is_new_period(Time last, Time now, Time period, std::uint64_t id) {
  constexpr Time kPhases = 61;  // A prime, since ids often have a stride.
  const Time phase = static_cast<Time>(id) % kPhases * period / kPhases;
  return now >= next_multiple(last, period, phase);
}

}  // namespace hearsay
