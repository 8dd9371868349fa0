#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(TransportTuning& tuning, Random& random) {
  // Records cross segments, and lanes fill.
  if (random.one_in(2)) tuning.largest_piece = random.spread(500, 8000);
  if (random.one_in(2)) tuning.lane_bytes = random.spread(6000, 256'000);
  if (random.one_in(2)) tuning.small_window = tuning.bulk_window = random.spread(4000, 32'000);
  if (random.one_in(2)) tuning.resumption_round = random.spread(kMillisecond, 100 * kMillisecond);
  // Segments are sent again while their first copies are still under way.
  if (random.one_in(2)) tuning.reorder_time = 0;
  if (random.one_in(2)) tuning.ack_delay = random.spread(kMillisecond, 25 * kMillisecond);
  // Most channels need grants, which lapse while their messages are under way.
  if (random.one_in(2)) tuning.ungranted_bytes = 0;
  if (random.one_in(2)) tuning.room_lease = 0;
  if (random.one_in(2)) tuning.keep_up_time = random.spread(kMillisecond, 100 * kMillisecond);
  if (random.one_in(3)) tuning.gathering_pressure = 0;
  if (random.one_in(2)) tuning.many_channels = 0;
  // Many messages rely on the machine row.
  if (random.one_in(2)) tuning.exact_bytes_per_message = -random.spread(10'000, 300'000);
  if (random.one_in(2)) tuning.inexact_time = kMillisecond;
  // Sessions take turns at the memory for large records.
  if (random.one_in(2)) tuning.largest_unasked = 8 << 10;
  // Messages are written as they are taken.
  if (tuning.many_channels == 0) tuning.channels_sent_together = 1 + tuning.lane_bytes % 2;
}

}  // namespace hearsay::sim
