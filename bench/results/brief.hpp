#pragma once

#include "bench/results/summary.hpp"

namespace hearsay::bench {

// The main figures as one line of NAME=VALUE, for comparing runs by eye.
std::string format_brief(const Summary& summary);

}  // namespace hearsay::bench
