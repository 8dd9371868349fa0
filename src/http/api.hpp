// The dashboard's read-only JSON API. docs/monitoring.md describes each answer.
#pragma once

#include <hearsay/observer.hpp>

#include "http/published.hpp"
#include "http/server.hpp"
#include "http/stamp_history.hpp"

namespace hearsay::http {

// The queries name only the machines that have workers. Called from any thread.
using MachineNames = std::function<std::string(MachineId)>;

// Answers a request for a path under /api/.
Reply answer_api(const Request& request, Queries& queries, const StampHistory& history,
                 const Published& published, const MachineNames& names);

}  // namespace hearsay::http
