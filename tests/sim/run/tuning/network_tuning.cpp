#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(NetworkTuning& /*tuning*/, Random& /*random*/) {}

}  // namespace hearsay::sim
