#include "protocol/membership/hand_edits.hpp"

#include <xxhash.h>

namespace hearsay {

HandEdits::Traits HandEdits::traits_of(const Fleet& file) {
  Traits traits;
  for (const WorkerEntry& worker : file.workers) {
    if (!worker.optional && worker.group.empty()) continue;
    const std::string_view group = worker.group.text();
    const std::uint64_t hash =
        XXH3_64bits_withSeed(group.data(), group.size(), worker.optional ? 1 : 0);
    traits.emplace_back(worker.id, static_cast<std::uint32_t>(hash));
  }
  return traits;
}

void HandEdits::follow(const Fleet& before, const Fleet& file, const FleetRecord& record) {
  for (const MachineEntry& machine : file.machines) {
    const MachineEntry* old = before.machine(machine.id);
    if (old == nullptr) continue;
    // `fleet show` marks those that have seats.
    const bool shows_seat = machine.witness && record.witnesses.contains(machine.id);
    if ((old->witness != machine.witness && !shows_seat) || old->zone != machine.zone ||
        old->short_lived != machine.short_lived)
      lines_.insert(kMaxWorkers + machine.id);
  }
  Traits changed;
  const Traits old = std::exchange(traits_, traits_of(file));
  std::ranges::set_symmetric_difference(old, traits_, std::back_inserter(changed));
  for (const auto& [id, hash] : changed) {
    const WorkerEntry* listed = file.worker(id);
    const WorkerEntry* recorded = record.workers.find(id);
    // The first entry may yet come from the file before.
    if (record.entry == 0 ||
        (listed != nullptr && recorded != nullptr &&
         (listed->optional != recorded->optional || listed->group != recorded->group)))
      lines_.insert(id);
  }
}

HandEdits::Line HandEdits::line_of(const RecordChange& change) {
  if (const auto* edit = std::get_if<EditMachine>(&change)) return kMaxWorkers + edit->machine.id;
  if (const auto* edit = std::get_if<EditWorker>(&change)) return edit->worker.id;
  return SIZE_MAX;
}

}  // namespace hearsay
