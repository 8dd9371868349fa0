// The two programs that ask questions beside the load. They note their answers for judging later,
// and return when the sending ends.
#pragma once

#include <hearsay/observer.hpp>

#include "bench/load/stage.hpp"

namespace hearsay::bench {

// Asks `freshest` and `knows(p, q)` at the plan's rate, and who last read from each killed worker.
void play_coordinator(Stage& stage, Queries& queries);

// Keeps asking `silent`.
void play_dashboard(Stage& stage, Queries& queries);

// Fetches one worker's published state after another, and takes a snapshot every few seconds.
void play_collector(Stage& stage, Queries& queries);

}  // namespace hearsay::bench
