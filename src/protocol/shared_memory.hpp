#pragma once

#include "protocol/common/memory_plan.hpp"
#include "protocol/epochs/floors.hpp"
#include "protocol/node.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay {

struct SharedMemory {
  View view;
  MemoryPlan plan;
  Fleet fleet;  // The one to start with, which the plan is for.
};

// Takes over the view that an earlier agent left in this boot, or makes a new one.
Result<SharedMemory> open_shared_memory(Host& host, const NodeOptions& options,
                                        const Floors& floors, const FleetRecord& record);

// Reads the names that the view's digest stands for.
using LastNames = std::function<std::optional<Fleet>()>;

// What that would give, once the agent that has this view has gone. It changes nothing. Fails as
// `Node::start` would, and with `bad_config` where that would make a new view.
Result<SharedMemory> rehearse_take_over(ViewHeader& header, const NodeOptions& options,
                                        const LastNames& last_names);

}  // namespace hearsay
