// Carries the job's load over a simulated grid, and prints how many messages arrived.
// Under Callgrind, only that part is counted. tests/cost/run divides the one by the other.
#include <valgrind/callgrind.h>

#include "sim/world/busy_fleet.hpp"

int main() {
  using namespace hearsay;
  // The smallest fleet that relays and has coarse events, with the job's load on each machine.
  sim::BusyFleet fleet({.machines = 18, .workers_each = 16, .rate = 16'000, .faulty_percent = 0});
  fleet.run(600 * kMillisecond);
  CALLGRIND_START_INSTRUMENTATION;
  const sim::BusyFleet::Result result = fleet.run(250 * kMillisecond);
  CALLGRIND_STOP_INSTRUMENTATION;
  fmt::print("{}\n", result.received);
  return result.refused + result.failed == 0 ? 0 : 1;
}
