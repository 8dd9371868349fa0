#pragma once

#include "bench/results/summary.hpp"

namespace hearsay::bench {

// How many workers started again, and how soon moved workers and new machines had messages.
void add_churn(Summary& out, const Report& report);

}  // namespace hearsay::bench
