#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(TransportTuning& tuning, Random& random) {
  // Records cross segments, and lanes fill.
  if (random.one_in(2)) tuning.largest_piece = random.spread(500, 8000);
  if (random.one_in(2)) tuning.lane_bytes = random.spread(6000, 100'000);
  if (random.one_in(2)) tuning.small_window = tuning.bulk_window = random.spread(4000, 32'000);
  // Segments are sent again while their first copies are still under way.
  if (random.one_in(2)) tuning.reorder_time = 0;
  if (random.one_in(2)) tuning.ack_delay = random.spread(kMillisecond, 25 * kMillisecond);
}

}  // namespace hearsay::sim
