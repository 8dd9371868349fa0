// Where the time goes: the stages of a message's wait, what machines spent, and why the last were
// last. docs/internals/benchmark-method.md says what each figure means.
#pragma once

#include "bench/results/summary.hpp"

namespace hearsay::bench {

// See `HostRecord::settling_s`. `timeline` is that host's own.
double settling_seconds(std::span<const Second> timeline);

Summary time_figures(const Report& report);
// Those figures, for people.
std::string format_time_table(const Summary& figures);

}  // namespace hearsay::bench
