// Catches a fleet that its agents would refuse, before the file is shipped.
#pragma once

#include <functional>
#include <map>

#include "base/error.hpp"
#include "cli/table.hpp"
#include "protocol/common/memory_plan.hpp"

namespace hearsay::cli {

// Fails with `bad_config`, naming the fullest machine for which `check(id, workers)` does.
inline Result<> check_each_machine(const Fleet& fleet,
                                   const std::function<Result<>(MachineId, std::size_t)>& check) {
  std::vector<std::size_t> workers_on(kMaxMachines);
  for (const WorkerEntry& worker : fleet.workers) workers_on[worker.machine] += !worker.retired;
  std::multimap<std::size_t, const MachineEntry*, std::greater<>> fullest_first;
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.retired) fullest_first.emplace(workers_on[machine.id], &machine);
  }
  for (const auto& [workers, machine] : fullest_first) {
    if (const Result<> fits = check(machine->id, workers); !fits) {
      return fail(Errc::bad_config, "with " + counted(workers, "worker") + " on " + machine->name +
                                        ", " + fits.error().detail);
    }
  }
  return {};
}

// Whether every machine fits the memory bounds.
inline Result<> check_capacity(const Fleet& fleet) {
  return check_each_machine(fleet, [&](MachineId machine, std::size_t workers) {
    return check_memory(fleet, machine, workers, Mailboxes::lean);
  });
}

// The least with which every machine would run.
inline LeastBounds least_bounds_of(const Fleet& fleet, bool with_side_tracks) {
  LeastBounds most;
  std::ignore = check_each_machine(fleet, [&](MachineId machine, std::size_t workers) {
    const LeastBounds own = least_bounds(fleet, machine, workers, with_side_tracks);
    most = {std::max(most.worker, own.worker), std::max(most.agent, own.agent)};
    return Result<>();
  });
  return most;
}

// The same as `check_capacity` for the machines that already run `before`, whose mailboxes cannot
// shrink.
inline Result<> check_capacity_after(const Fleet& before, const Fleet& fleet) {
  for (const MachineEntry& machine : fleet.machines) {
    const MachineEntry* running = before.machine(machine.id);
    if (running == nullptr || running->retired) continue;
    if (const Result<> fits = check_memory_after(before, fleet, machine.id); !fits) {
      return fail(Errc::bad_config, "while " + machine.name + " runs, " + fits.error().detail);
    }
  }
  return {};
}

}  // namespace hearsay::cli
