// The main values that trade one cost for another. Lesser ones are constants beside their code.
// The simulator draws many of these by seed, so that a small fleet soon takes the paths that
// only large, busy or old fleets take with the defaults. All machines of a fleet have the same.
#pragma once

#include "protocol/tuning/answers.hpp"
#include "protocol/tuning/bases.hpp"
#include "protocol/tuning/epochs.hpp"
#include "protocol/tuning/logs.hpp"
#include "protocol/tuning/network.hpp"
#include "protocol/tuning/record.hpp"
#include "protocol/tuning/residents.hpp"
#include "protocol/tuning/state.hpp"
#include "protocol/tuning/transport.hpp"

namespace hearsay {

struct Tuning {
  NetworkTuning network;
  TransportTuning transport;
  ResidentTuning residents;
  AnswerTuning answers;
  StateTuning state;
  LogTuning logs;
  EpochTuning epochs;
  BaseTuning bases;
  RecordTuning record;
};

}  // namespace hearsay
