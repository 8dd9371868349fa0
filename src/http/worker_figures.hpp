// Which workers an agent exports the liveness of. Each worker should be in one agent's metrics,
// also when its own machine is gone.
#pragma once

#include <hearsay/observer.hpp>

namespace hearsay::http {

struct WorkerFigures {
  Member member;
  Presence presence;
  bool is_in_crash_loop = false;
};

// This machine, and those just before it, in the ring of ids, that are unheard or serve no metrics.
// Empty while the agent is not running, since its neighbour then stands in for it.
//
// Many machines may be cut off at once, and each would export the whole fleet. So of the agents
// whose view is not reliable, only witnesses stand in for an unheard machine.
std::vector<MachineId> exported_machines(const Status& status);

std::vector<WorkerFigures> worker_figures(Queries& queries, const Status& status);

}  // namespace hearsay::http
