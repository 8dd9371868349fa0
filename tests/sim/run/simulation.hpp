#pragma once

#include <string>

#include "sim/checks/tally.hpp"
#include "sim/run/scenario.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

struct Report {
  std::string check;  // The one that failed; empty if none did.
  std::string detail;
  std::uint64_t digest = 0;
  Tally tally;
};

// One whole run: faults, then a heal, after which all must settle. A seed with a light load has a
// second run with the usual one.
Report simulate(std::uint64_t seed, const Choices& chosen, bool tracing);

// One in which machines and workers join and leave by themselves. It has checks of its own.
Report simulate_churn(std::uint64_t seed, bool late_stays, bool tracing);
// Likewise, one in which supervisors take workers over, though their old machines run.
Report simulate_failover(std::uint64_t seed, bool late_stays, bool tracing);

// Runs a scenario to its end, or to the first check that fails.
Report report_on(Timeline& timeline, const Tally& tally, const std::function<void()>& run);

}  // namespace hearsay::sim
