#pragma once

#include "protocol/common/memory_plan.hpp"
#include "protocol/epochs/floors.hpp"
#include "protocol/node.hpp"

namespace hearsay {

struct SharedMemory {
  View view;
  MemoryPlan plan;
};

// Takes over the view that an earlier agent left in this boot, or makes a new one.
Result<SharedMemory> open_shared_memory(Host& host, const NodeOptions& options,
                                        const Floors& floors);

}  // namespace hearsay
