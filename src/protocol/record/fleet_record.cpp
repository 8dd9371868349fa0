#include "protocol/record/fleet_record.hpp"

#include <bitset>

namespace hearsay {

bool FleetRecord::may_lack_entries_of(const RecordedMachine& machine) const {
  const auto admitted = [&](MachineId id) { return machines.find(id)->admitted; };
  return machine.admitted != 0 && !machine.written_off && !machine.removed &&
         std::ranges::any_of(witnesses, [&](MachineId id) {
           return admitted(id) > machine.admitted &&
                  2 * std::ranges::count(witnesses, admitted(id), admitted) > std::ssize(witnesses);
         });
}

bool FleetRecord::is_named(MachineId machine, const MachineLife& life) const {
  const RecordedMachine* found = machines.find(machine);
  return found != nullptr && found->admitted != 0 && found->life == life;
}

bool FleetRecord::is_named(const CopySet& set, MachineId machine, const MachineLife& life) const {
  return !set.is_scattered() && includes(set, machine) && is_named(machine, life) &&
         machines.find(machine)->admitted < set.term;
}

bool FleetRecord::includes(const CopySet& set, MachineId machine) const {
  if (!set.is_scattered()) return std::ranges::count(set.members(), machine) != 0;
  const RecordedMachine* found = machines.find(machine);
  return found != nullptr && found->may_keep_strays;
}

std::vector<MachineId> FleetRecord::members_of(const CopySet& set) const {
  std::vector<MachineId> members(set.members().begin(), set.members().end());
  if (!set.is_scattered()) return members;
  for (const RecordedMachine& machine : machines) {
    if (machine.may_keep_strays) members.push_back(machine.id);
  }
  return members;
}

bool FleetRecord::is_in_any_set(MachineId machine) const {
  return std::ranges::any_of(
      workers, [&](const RecordedWorker& worker) { return includes(worker.set, machine); });
}

std::size_t FleetRecord::next_worker_id(const WorkerEntry& worker,
                                        std::span<const WorkerId> avoided) const {
  const bool awaits = awaits_lost_changes();
  for (const auto& [revision, id] : spare_ids) {
    if (revision > rested || !worker.joined) break;
    // Only that line keeps another machine from restoring it again.
    if (awaits && workers.find(id)->is_restored) continue;
    if (std::ranges::count(avoided, id) == 0) return id;
  }
  auto id = static_cast<WorkerId>(workers.lowest_free_id());
  while (workers.find(id) != nullptr || std::ranges::binary_search(ownerless_ids, id)) ++id;
  return id;
}

std::size_t FleetRecord::next_machine_id(std::string_view zone) const {
  std::bitset<kMaxMachines> holders;
  for (const RecordedWorker& worker : workers) {
    if (!worker.retired && is_held(worker)) holders[*worker.held_by] = true;
  }
  const auto rank = [&](const RecordedMachine& one) {
    return std::pair(one.zone != zone, one.revision);
  };
  const RecordedMachine* best = nullptr;
  for (const RecordedMachine& machine : machines) {
    if (machine.joined && machine.removed && machine.revision <= rested && machine.workers == 0 &&
        !holders[machine.id] && machine.reuses != UINT16_MAX &&
        (best == nullptr || rank(machine) < rank(*best)))
      best = &machine;
  }
  const std::size_t fresh = machines.lowest_free_id();
  return best != nullptr && (best->zone == zone || fresh >= kMaxMachines) ? best->id : fresh;
}

bool FleetRecord::is_held(const RecordedWorker& worker) const {
  return worker.held_by && !machines.find(*worker.held_by)->written_off;
}

bool FleetRecord::awaits_lost_changes() const {
  return entry > kLineageSpan && std::ranges::any_of(machines, [](const RecordedMachine& machine) {
           return machine.may_have_past && !machine.written_off;
         });
}

bool FleetRecord::may_have_ownerless(WorkerId id) const {
  return is_upgraded && (std::ranges::binary_search(ownerless_ids, id) ||
                         std::ranges::any_of(machines, [](const RecordedMachine& machine) {
                           return machine.may_have_ownerless && !machine.written_off;
                         }));
}

bool FleetRecord::overlooks(const RecordedMachine& keeper, WorkerId id) const {
  const RecordedWorker* worker = workers.find(id);
  if (worker == nullptr)
    return !keeper.keeps_ownerless || !std::ranges::binary_search(ownerless_ids, id);
  return worker->may_be_upgraded() && !worker->retired &&
         (worker->set.term == 0 || (worker->set.is_scattered() && !keeper.may_keep_strays));
}

void put_machine_life(Buffer& out, const MachineLife& life) {
  out.varint(life.epoch);
  out.fixed(life.copy);
  out.varint(life.renewals);
}

MachineLife take_machine_life(Reader& in) {
  return {in.below(kEpochLimit), in.fixed<std::uint64_t>(), in.varint()};
}

}  // namespace hearsay
