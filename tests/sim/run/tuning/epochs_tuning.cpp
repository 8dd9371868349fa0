#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(EpochTuning& tuning, Random& random) {
  // Copies that boot together then propose the same era.
  if (random.one_in(2)) tuning.random_eras = 1;
  if (random.one_in(2)) tuning.starts_before_renewal = 1 + random.below(3);
}

}  // namespace hearsay::sim
