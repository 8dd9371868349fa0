#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(BaseTuning& tuning, Random& random) {
  // Runs arrive after their base has been dropped.
  if (random.one_in(2)) tuning.kept = random.between(1, 3);
  // The length of intervals is left to the fleet, and keeps changing.
  if (random.one_in(4)) return;
  tuning.most_workers_without_intervals = 0;
  tuning.budget_bytes_per_message = static_cast<double>(random.between(0, 12));
  tuning.budget_bytes_per_second = 1;
  tuning.hold_down = random.spread(50 * kMillisecond, kSecond);
  // Streams keep no rows, as in a large fleet.
  if (random.one_in(2)) tuning.most_stream_blocks = random.below(6);
}

}  // namespace hearsay::sim
