#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(ResidentTuning& tuning, Random& random) {
  tuning.spill_check_gap = random.spread(kMillisecond, kSecond);
  tuning.damaged_queue_grace = random.spread(kMicrosecond, kSecond);
  tuning.spill_discard_step = random.spread(1, 64 << 10);
  tuning.sweep_gap = random.spread(kMillisecond, 200 * kMillisecond);
  tuning.sweep_rest_per_byte = random.spread(1, 200);
  tuning.sweep_step = random.spread(1, 128 << 10);
  tuning.always_take_back_contacts = true;
  tuning.contacts_look_gap = random.spread(kMillisecond, kSecond);
  if (random.one_in(2)) tuning.most_ranges = random.spread(1, 64);
  tuning.always_fold_contacts = tuning.contacts_look_gap % 2 == 0;
  if (random.one_in(2)) tuning.most_resting_in_ticks = 0;
}

}  // namespace hearsay::sim
