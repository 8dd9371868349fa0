// The figures of one window, or of several together.
#pragma once

#include "bench/results/summary.hpp"

namespace hearsay::bench {

std::string host_name(const Report& report, MachineId machine);
// Of the healthy messages that each received in the windows.
std::map<MachineId, double> p99_ms_by_machine(const Report& report);

// The timeline's seconds from `first` up to `end`, as far as there are any.
Second sum_seconds(const Report& report, std::size_t first, std::size_t end);

// The wait that this share of a tally's messages stayed within, rounded.
double tally_quantile_ms(const Plan& plan, const Tally& tally, double share);

// Adds the figures of the windows from `first` up to `end`.
void add_stretch(Summary& summary, const Report& report, std::uint32_t first, std::uint32_t end);

// Adds the hosts whose receivers waited longest, and on request all hosts, with their figures.
void add_host_tables(Summary& summary, const Report& report, bool per_host);

// The waits in the windows with queries beside those in the windows without.
Summary query_effect(const Report& report);

}  // namespace hearsay::bench
