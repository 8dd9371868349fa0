#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(RecordTuning& tuning, Random& random) {
  if (random.one_in(2)) tuning.piece_bytes = random.spread(256, 4096);
  if (random.one_in(2)) tuning.tail_bytes = random.spread(512, 4096);
  if (random.one_in(2)) tuning.witness_absence = random.spread(1, 4) * kSecond;
}

}  // namespace hearsay::sim
