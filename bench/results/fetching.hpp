#pragma once

#include "bench/results/summary.hpp"

namespace hearsay::bench {

// The times of the collector's fetches and snapshots.
void add_fetching(Summary& out, const Report& report);

}  // namespace hearsay::bench
