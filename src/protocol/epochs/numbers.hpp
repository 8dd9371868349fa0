// How incarnation numbers are laid out, and which of them a reservation may use.
//
//   | the worker's moves: 10 bits | era: 38 bits | offset: 16 bits |
//                                 |<------- serial number ------->|
//
// An era is at least the wall clock, in hundredths of a second since 2025. Disks and witnesses
// remember eras. An agent's epoch is the first serial number that it reserved.
// base/moves.hpp says how a worker moves more often than ten bits can count.
#pragma once

#include "ipc/incarnation.hpp"
#include "ipc/view.hpp"

namespace hearsay {

inline constexpr std::uint64_t kEraLimit = kEpochLimit >> kEraShift;
inline constexpr Time kEraLength = 10 * kMillisecond;

constexpr std::uint64_t era_of(Incarnation incarnation) {
  return serial_of(incarnation) >> kEraShift;
}

// Eras count hundredths of a second from the start of 2025. No agent uses one before its wall clock
// has reached this.
constexpr Time start_of_era(std::uint64_t era) {
  return Time{1'735'689'600} * kSecond + static_cast<Time>(era) * kEraLength;
}

// 0 for a clock that is plainly wrong: one near the last era would leave none for later boots.
constexpr std::uint64_t era_at(Time wall_clock) {
  if (wall_clock < start_of_era(0)) return 0;
  const auto era = static_cast<std::uint64_t>((wall_clock - start_of_era(0)) / kEraLength);
  return era < kEraLimit - kEraLimit / 64 ? era : 0;
}

// One of `shares` equal parts of an era, from a random point in its first half. Copies of a machine
// that nothing else has kept apart then most likely draw different numbers.
constexpr SerialRange share_of(std::uint64_t era, std::uint64_t share, std::uint64_t shares,
                               std::uint64_t random) {
  const std::uint64_t size = (std::uint64_t{1} << kEraShift) / shares;
  const std::uint64_t start = (era << kEraShift) + share * size;
  return {.first = start + random % (size / 2), .end = start + size};
}

}  // namespace hearsay
