// The waits while machines were gone, and how soon they were back to normal.
#pragma once

#include "bench/results/summary.hpp"

namespace hearsay::bench {

void add_outages(Summary& summary, const Report& report);

}  // namespace hearsay::bench
