// The values that tune the fleet's bases and the length of its intervals of events.
// journal/bases-and-resolution.md has the measurements.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace hearsay {

struct BaseTuning {
  // The bases that an agent keeps, up to `Bases::kKept`, beside its spare ones. A run that names an
  // older one is sent again.
  std::size_t kept = 64;
  // Up to `Bases::kMostStreamBlocks`.
  std::size_t most_stream_blocks = 32 << 10;
  // After a base, the next waits until each link has carried it at this rate, but not this long.
  double bytes_per_second = 16'000;
  Time longest_pause = 400 * kMillisecond;

  // Up to here a difference is a few hundred bytes even if every send is an event.
  std::size_t most_workers_without_intervals = 256;
  Time shortest_interval = 100 * kMillisecond;
  unsigned most_doublings = 4;
  // Intervals double while a machine's differences take more than the sum of these two.
  double budget_bytes_per_message = 60;
  double budget_bytes_per_second = 96'000;
  // Past so many doublings both are larger. Only a fleet that would soon lose exactness
  // should have events so long.
  unsigned ready_doublings = 2;
  // They halve once no machine has needed them for this long.
  Time hold_down = 3 * kSecond;
};

}  // namespace hearsay
