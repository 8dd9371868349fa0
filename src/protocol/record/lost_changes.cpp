#include "protocol/record/lost_changes.hpp"

namespace hearsay::consensus {

std::vector<RecordChange> lost_changes(const FleetRecord& old, const FleetRecord& recovered) {
  std::vector<RecordChange> changes;
  for (const MachineEntry& machine : old.machines) {
    if (recovered.machines.find(machine.name) == nullptr) changes.emplace_back(AddMachine{machine});
  }
  for (const WorkerEntry& worker : old.workers) {
    const RecordedWorker* kept = recovered.workers.find(worker.name);
    if (kept == nullptr) {
      AddWorker addition{worker};
      const RecordedMachine* home = recovered.machines.find(worker.machine);
      addition.worker.retired |= home != nullptr && home->retired;
      changes.emplace_back(std::move(addition));
    } else if (!kept->retired && !worker.retired && worker.moves > kept->moves) {
      changes.emplace_back(EditWorker{kept->revision, worker});
    }
  }
  return changes;
}

}  // namespace hearsay::consensus
