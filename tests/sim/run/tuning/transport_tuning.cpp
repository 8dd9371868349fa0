#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(TransportTuning& /*tuning*/, Random& /*random*/) {}

}  // namespace hearsay::sim
