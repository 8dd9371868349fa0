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

}  // namespace hearsay
