#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(ResidentTuning& tuning, Random& random) {
  tuning.spill_check_gap = random.spread(kMillisecond, kSecond);
  tuning.damaged_queue_grace = random.spread(kMicrosecond, kSecond);
  tuning.spill_discard_step = random.spread(1, 64 << 10);
}

}  // namespace hearsay::sim
