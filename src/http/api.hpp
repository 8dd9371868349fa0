// The dashboard's read-only JSON API. docs/reference/monitoring.md describes each answer.
#pragma once

#include <hearsay/observer.hpp>

#include "http/agent_watch.hpp"
#include "http/published.hpp"
#include "http/server.hpp"
#include "http/stamp_history.hpp"

namespace hearsay::http {

// The queries name only the workers that are not retired, and their machines. Called from any
// thread.
struct FleetNames {
  std::function<std::string(MachineId)> machine;
  std::function<std::string(WorkerId)> worker;
  // Whether the worker has been moved since the incarnation that the entry is about.
  std::function<bool(const Presence&)> has_moved_since;
};

// Answers a request for a path under /api/.
Reply answer_api(const Request& request, Queries& queries, const StampHistory& history,
                 const Published& published, const Agents& agents, const FleetNames& names);

}  // namespace hearsay::http
