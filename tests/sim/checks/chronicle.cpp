#include "sim/checks/chronicle.hpp"

#include "protocol/record/record_file.hpp"

namespace hearsay::sim {

void Chronicle::add_disk(MachineId machine, const RecordFiles& disk) {
  if (std::ranges::count(disks_, machine, &WatchedDisk::machine) != 0) lost_.insert(machine);
  disks_.push_back({machine, &disk, disk.restores()});
}

MachineList Chronicle::lost() {
  for (WatchedDisk& disk : disks_) {
    if (std::exchange(disk.restores, disk.files->restores()) != disk.files->restores())
      lost_.insert(disk.machine);
  }
  lost_.insert(written_off_.begin(), written_off_.end());
  return lost_;
}

bool Chronicle::binds() {
  if (!is_void_ && lost().size() > tolerance_) {
    timeline_.trace("more disks are lost than the fleet record survives");
    is_void_ = true;
  }
  return !is_void_;
}

bool Chronicle::survives_loss_of(MachineId machine) {
  MachineList all = lost();
  all.insert(machine);
  return all.size() <= tolerance_;
}

void Chronicle::note_repaired() {
  if (binds()) lost_.clear();
}

EntryNumber Chronicle::synced_on(const RecordFiles& disk) const {
  const auto stored =
      consensus::load_record_file(disk.backups().back().fleet_record.bytes(), fleet_id_);
  return stored ? stored->record.entry : 0;
}

void Chronicle::require_synced(const FleetRecord& record, const Known& before) {
  MachineList having = lost();
  for (const WatchedDisk& disk : disks_) {
    if (!before.witnesses.contains(disk.machine)) continue;
    const auto stored =
        consensus::load_record_file(disk.files->backups().back().fleet_record.bytes(), fleet_id_);
    if (!stored) continue;
    const auto accepted = consensus::decode_entry(stored->pledge.value);
    if (stored->record.entry >= record.entry ||
        (accepted && accepted->mark == record.mark && stored->record.entry + 1 == record.entry))
      having.insert(disk.machine);
  }
  std::erase_if(having, [&](MachineId one) { return !before.witnesses.contains(one); });
  if (having.size() < before.disks) {
    violate("unsynced entry", "entry {} is in force, but only {} witnesses have synced it",
            record.entry, having.size());
  }
}

void Chronicle::trace_changes(const FleetRecord& record) const {
  for (const RecordedMachine& machine : record.machines) {
    if (machine.admitted == record.entry) timeline_.trace("it admits m{}", machine.id);
  }
  for (const RecordedWorker& worker : record.workers) {
    if (worker.set.term == record.entry)
      timeline_.trace("it gives w{} the set {}", worker.id, fmt::join(worker.set.members(), " "));
  }
}

void Chronicle::notice(const FleetRecord& record) {
  if (record.entry == 0) return;
  const std::size_t all = record.witnesses.size();
  const std::size_t disks = record.machines_in_service > 3
                                ? std::max(all / 2 + 1, std::min<std::size_t>(all, 3))
                                : all / 2 + 1;
  tolerance_ = std::min(tolerance_, disks - 1);
  const Known seen{record.mark, std::hash<std::string_view>()(as_text(consensus::encode(record))),
                   record.witnesses, disks};
  const auto [known, is_new] = known_.try_emplace(record.entry, seen);
  if (is_new) {
    if (consensus::decode_record(consensus::encode(record)) != record)
      violate("garbled record", "a snapshot at entry {} gives another record", record.entry);
    timeline_.trace("entry {} is decided, and leaves the witnesses {}", record.entry,
                    fmt::join(record.witnesses, " "));
    if (timeline_.tracing) trace_changes(record);
  }
  if (!binds()) return;
  if (known->second.mark != seen.mark)
    violate("forked record", "entry {} has two values", record.entry);
  if (known->second.digest != seen.digest)
    violate("garbled record", "entry {} has led to two different records", record.entry);
  if (!is_new) return;
  if (record.entry == 1) require_synced(record, {.witnesses = record.witnesses, .disks = all});
  if (const auto before = known_.find(record.entry - 1); before != known_.end()) {
    require_synced(record, before->second);
    MachineList changed;
    std::ranges::set_symmetric_difference(record.witnesses, before->second.witnesses,
                                          std::inserter(changed, changed.end()));
    if (changed.size() > 1) violate("witnesses", "entry {} changes several", record.entry);
  }
}

bool Chronicle::notice_answer(const RecordService& service, const Asked& asked) {
  if (!service.is_confirmed(asked.question)) return false;
  const EntryNumber entry = service.current().entry;
  // A recovery states that the lineage before has no witnesses left to ask.
  if (entry < asked.latest && entry / kLineageSpan == asked.latest / kLineageSpan && binds())
    violate("stale record", "entry {} passed for the latest after entry {}", entry, asked.latest);
  return true;
}

}  // namespace hearsay::sim
