#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(AnswerTuning& /*tuning*/, Random& /*random*/) {}

}  // namespace hearsay::sim
