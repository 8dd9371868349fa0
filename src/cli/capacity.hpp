// Catches a fleet that its agents would refuse, before the file is shipped.
#pragma once

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "cli/table.hpp"
#include "protocol/common/memory_plan.hpp"

namespace hearsay::cli {

// Whether the machine with the most workers fits the memory bounds. Fails with `bad_config`.
inline Result<> check_capacity(const Fleet& fleet) {
  std::map<MachineId, std::size_t> workers_on{{fleet.machines.front().id, 0}};
  for (const WorkerEntry& worker : fleet.workers) {
    if (!worker.retired) ++workers_on[worker.machine];
  }
  const auto [fullest, workers] =
      *std::ranges::max_element(workers_on, {}, [](const auto& entry) { return entry.second; });
  const auto plan = plan_memory(fleet, fullest, nullptr);
  if (plan) return {};
  return fail(Errc::bad_config, "with " + counted(workers, "worker") + " on " +
                                    fleet.machine(fullest)->name + ", " + plan.error().detail);
}

}  // namespace hearsay::cli
