// What must hold for a run's figures to mean anything. Each returns a line for each fault.
#pragma once

#include "bench/lone_agent/scene.hpp"

namespace hearsay::lone {

using Faults = std::vector<std::string>;

// The record has admitted the agent, its workers are open, and it hears every machine.
Faults check_start(const Options& options, const Scene& scene);
// The agent has a recent report on every scripted worker.
Faults check_hearing(const Options& options, const Scene& scene);
// Once the load has ended: every message has arrived or was overtaken, and the agent has relayed
// what it was given. It is excused the segments that it says it had dropped by the end of the
// warm-up.
Faults check_messages(const Options& options, const Reading& warm, const Reading& reading);
// Likewise: it knows each scripted worker's incarnation, best holder and row.
Faults check_answers(const Options& options, const Scene& scene);
// The agent has never passed `agent_memory`.
Faults check_bound(const Scene& scene);

}  // namespace hearsay::lone
