// Which workers an agent exports the liveness of. Each worker should be in one agent's metrics,
// also when its own machine is gone.
#pragma once

#include <functional>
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
// Many machines may be cut off at once, and each would export the whole fleet. So only witnesses,
// and agents that hear a tenth of the fleet, stand in for an unheard machine.
std::vector<MachineId> exported_machines(const Status& status);

// Those of them whose workers it exports too. When most of a large fleet is lost, that would be
// tens of thousands of series, so of the unheard machines it takes only the nearest few.
std::vector<MachineId> machines_in_detail(const Status& status);

struct MachineFigures {
  std::size_t excused = 0;           // In the whole fleet.
  std::vector<std::string> unheard;  // Of the others, those that this agent stands in for.
};
MachineFigures machine_figures(Queries& queries, const Status& status,
                               const std::function<std::string(MachineId)>& name_of);

// These give a few workers at a time, in order from an id on, and none only at the end. One agent
// may export the whole fleet, whose figures would not fit its memory bound.
using MemberPages = std::function<std::vector<Member>(WorkerId first, std::size_t most)>;
using FigurePages = std::function<std::vector<WorkerFigures>(WorkerId first)>;

FigurePages worker_figures(Queries& queries, const Status& status, MemberPages members);

}  // namespace hearsay::http
