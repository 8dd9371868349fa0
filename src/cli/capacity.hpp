// Catches a fleet that its agents would refuse, before the file is shipped.
#pragma once

#include <map>

#include "base/error.hpp"
#include "cli/table.hpp"
#include "protocol/common/memory_plan.hpp"

namespace hearsay::cli {

// Whether every machine fits the memory bounds. Fails with `bad_config`, naming the fullest that
// does not.
inline Result<> check_capacity(const Fleet& fleet) {
  std::vector<std::size_t> workers_on(kMaxMachines);
  for (const WorkerEntry& worker : fleet.workers) workers_on[worker.machine] += !worker.retired;
  std::multimap<std::size_t, const MachineEntry*, std::greater<>> fullest_first;
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.retired) fullest_first.emplace(workers_on[machine.id], &machine);
  }
  for (const auto& [workers, machine] : fullest_first) {
    if (const Result<> fits = check_memory(fleet, machine->id, workers, Mailboxes::lean); !fits) {
      return fail(Errc::bad_config, "with " + counted(workers, "worker") + " on " + machine->name +
                                        ", " + fits.error().detail);
    }
  }
  return {};
}

// The same for the machines that already run `before`, whose mailboxes cannot shrink.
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
