#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(ResidentTuning& /*tuning*/, Random& /*random*/) {}

}  // namespace hearsay::sim
