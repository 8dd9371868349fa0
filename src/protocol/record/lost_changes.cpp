#include "protocol/record/lost_changes.hpp"

namespace hearsay::consensus {

namespace {

// Whether it had joined by itself, and is known to be gone.
bool is_outlived(const auto& entry, const auto& recovered) {
  const auto* heir = recovered.find(entry.id);
  return entry.joined &&
         (entry.name.empty() ||
          (heir != nullptr && (entry.retired || heir->reuses > entry.reuses ||
                               (heir->reuses == entry.reuses && heir->name.empty()))));
}

}  // namespace

std::vector<RecordChange> lost_changes(const FleetRecord& old, const FleetRecord& recovered) {
  std::vector<RecordChange> changes;
  std::vector<RecordChange> displaced;  // These come last, or they could take the others' ids.
  for (const MachineEntry& machine : old.machines) {
    if (!is_outlived(machine, recovered.machines) &&
        recovered.machines.find(machine.name) == nullptr)
      changes.emplace_back(AddMachine{machine});
  }
  for (const WorkerEntry& worker : old.workers) {
    if (is_outlived(worker, recovered.workers)) continue;
    // Its state goes by its public id, so it takes that back from the owner before it.
    if (const RecordedWorker* before = recovered.workers.find(worker.id);
        before != nullptr && before->joined && before->reuses < worker.reuses &&
        before->revision <= old.entry) {
      if (!before->retired)
        changes.emplace_back(RetireWorker{before->id, before->revision, std::nullopt});
      changes.emplace_back(AddWorker{worker});
      continue;
    }
    const RecordedWorker* kept = recovered.workers.find(worker.name);
    if (kept == nullptr) {
      AddWorker addition{worker, recovered.workers.find(worker.id) != nullptr};
      const RecordedMachine* home = recovered.machines.find(worker.machine);
      addition.worker.retired |= home != nullptr && home->retired;
      (addition.takes_any_id ? displaced : changes).emplace_back(std::move(addition));
    } else if (!kept->retired && !worker.retired && worker.moves > kept->moves) {
      changes.emplace_back(EditWorker{kept->revision, worker});
    }
  }
  std::ranges::move(displaced, std::back_inserter(changes));
  return changes;
}

bool has_gone_back(const FleetRecord& old, const FleetRecord& later) {
  const auto is_lost = [&](const MachineEntry& machine) {
    return later.machines.find(machine.id) == nullptr;
  };
  const auto has_fallen = [&](const WorkerEntry& worker) {
    const WorkerEntry* kept = later.workers.find(worker.id);
    return kept == nullptr || kept->moves < worker.moves;
  };
  return std::ranges::any_of(old.machines, is_lost) || std::ranges::any_of(old.workers, has_fallen);
}

}  // namespace hearsay::consensus
