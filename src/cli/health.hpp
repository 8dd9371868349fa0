// The words and JSON forms of backlogs, crash loops and incidents.
#pragma once

#include "cli/json.hpp"

namespace hearsay::cli {

// "growing by 120 a second".
std::string describe_trend(const Backlog& backlog);
// "w1 (3000), w2 (600) and 2 more".
std::string describe_feeders(const Names& names, const Backlog& backlog);
// "2030-01-02T03:04:05.678Z w1 crashed".
std::string describe(const Names& names, const Slowness& slow);
std::string describe(const Names& names, const Incident& incident);

Json slowness_json(const Names& names, const Slowness& slow);
Json saving_json(const Names& names, const SavingTrouble& trouble);
Json backlog_json(const Names& names, const Backlog& backlog);
Json crash_loop_json(const Names& names, const CrashLoop& loop);
Json incident_json(const Names& names, const Incident& incident);

}  // namespace hearsay::cli
