// How a seed varies the protocol's tuning values.
#pragma once

#include "protocol/tuning/tuning.hpp"
#include "sim/world/random.hpp"

namespace hearsay::sim {

// Each shrinks some of the limits that only large, busy or old fleets reach.
void vary(NetworkTuning& tuning, Random& random);
void vary(TransportTuning& tuning, Random& random);
void vary(ResidentTuning& tuning, Random& random);
void vary(AnswerTuning& tuning, Random& random);
void vary(StateTuning& tuning, Random& random);
void vary(EpochTuning& tuning, Random& random);
void vary(BaseTuning& tuning, Random& random);
void vary(RecordTuning& tuning, Random& random);

// Half of the seeds keep the defaults, which is what users run.
inline Tuning draw_tuning(std::uint64_t seed) {
  Tuning tuning;
  if (Random(seed).one_in(2)) return tuning;
  // A generator for each part, so that a new value in one changes no other's draws.
  const auto vary_part = [&](auto& part) {
    Random random(seed = Random(seed).next());
    vary(part, random);
  };
  vary_part(tuning.network);
  vary_part(tuning.transport);
  vary_part(tuning.residents);
  vary_part(tuning.answers);
  vary_part(tuning.epochs);
  vary_part(tuning.state);
  vary_part(tuning.bases);
  vary_part(tuning.record);
  return tuning;
}

}  // namespace hearsay::sim
