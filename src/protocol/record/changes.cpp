#include "protocol/record/changes.hpp"

#include "protocol/record/first_format.hpp"

namespace hearsay {
namespace {

void scatter_sets(FleetRecord& record, EntryNumber term) {
  for (const RecordedWorker& worker : record.workers) {
    if (!worker.retired) record.workers.edit(worker.id).set = {.term = term};
  }
}

template <class Item>
void keep_among_latest(std::vector<Item>& items, const Item& item) {
  static_assert(kMostSeams == kMostAncestors);
  if (items.size() == kMostAncestors) items.erase(items.begin());
  items.push_back(item);
}

void follow_size(FleetRecord& record, std::size_t machines_before) {
  if (record.level < kLevel8 || machines_before == 0) return;
  const std::size_t machines = record.machines_in_service;
  std::size_t& planned = record.planned_machines;
  planned = std::clamp(planned != 0 ? planned : machines_before, machines - machines / 5,
                       machines + machines / 4);
  if (planned == machines) planned = 0;
}

// Makes the changes of the record's next entry.
class Editor {
 public:
  Editor(FleetRecord& record, RecordNews& news, const RecordEntry& entry)
      : record_(record),
        news_(news),
        entry_(entry.number),
        mark_(entry.mark),
        has_first_format_(entry.format == 1) {}

  std::optional<ChangeRefusal> take(const RecordChange& change) {
    std::optional<ChangeRefusal> refusal = refusal_of(record_, change);
    if (!refusal && has_first_format_) refusal = first_format::own_refusal_of(record_, change);
    if (!refusal) std::visit([this](const auto& one) { make(one); }, change);
    return refusal;
  }

 private:
  [[nodiscard]] bool is_any_set_scattered() const {
    return std::ranges::any_of(record_.workers, &CopySet::is_scattered, &RecordedWorker::set);
  }

  void scatter(WorkerId worker) {
    record_.workers.edit(worker).set = {.term = entry_};
    news_.sets.push_back(worker);
  }

  // No reading that began without it may count.
  void join_scattered_sets(MachineId machine) {
    if (std::exchange(record_.machines.edit(machine).may_keep_strays, true)) return;
    for (const RecordedWorker& worker : record_.workers) {
      if (worker.set.is_scattered() && worker.set.term != entry_) scatter(worker.id);
    }
  }

  // For a worker that the upgrade's file lacked. Unless another set needs the other machines, it
  // does not wait for those.
  void call_ownerless_keepers() {
    const bool needs_others = record_.entry > kLineageSpan || is_any_set_scattered();
    for (const RecordedMachine& machine : record_.machines) {
      record_.machines.edit(machine.id).may_keep_strays = machine.may_have_ownerless ||
                                                          machine.keeps_ownerless ||
                                                          (machine.may_keep_strays && needs_others);
    }
  }

  // No founder had a folder from before the record, but another machine has.
  void discover_upgrade() {
    if (std::exchange(record_.is_upgraded, true)) return;
    for (const RecordedMachine& listed : record_.machines) {
      RecordedMachine& machine = record_.machines.edit(listed.id);
      if (!machine.joined && !machine.retired)
        machine.may_keep_strays = machine.may_have_ownerless = true;
    }
    for (const RecordedWorker& worker : record_.workers) {
      if (!worker.joined && !worker.retired && worker.set.size == 0) scatter(worker.id);
    }
  }

  void make(const NoChange& /*change*/) {}

  void make(const FoundFleet& change) {
    record_.origin.lineage = record_.lineage = change.lineage;
    record_.machines.reserve(change.machines.size());
    record_.workers.reserve(change.workers.size());
    for (const MachineEntry& machine : change.machines) take(AddMachine{machine});
    for (const WorkerEntry& worker : change.workers) take(AddWorker{worker});
    for (const auto& [id, holder] : change.held) {
      if (record_.workers.find(id) != nullptr && record_.machines.find(holder) != nullptr)
        record_.workers.edit(id).held_by = holder;
    }
    for (const RecordedMachine& listed : record_.machines) {
      RecordedMachine& machine = record_.machines.edit(listed.id);
      if ((machine.witness || change.witnesses.contains(machine.id)) && !machine.retired)
        record_.witnesses.insert(machine.id);
      machine.may_keep_strays = machine.may_have_ownerless =
          change.stray_keepers.contains(machine.id);
    }
    record_.seated = entry_;
    record_.is_upgraded = !change.stray_keepers.empty();
    if (record_.is_upgraded) scatter_sets(record_, entry_);
    news_ = {.is_all_new = true};
  }

  void give_id(RecordedMachine& machine) {
    const RecordedMachine* old = record_.machines.find(machine.name);
    machine.id =
        old != nullptr ? old->id : static_cast<MachineId>(record_.next_machine_id(machine.zone));
    old = record_.machines.find(machine.id);
    if (old == nullptr) return;
    machine.reuses = old->reuses + 1;
    machine.edits = old->edits + 1;
    machine.life = old->life;
    machine.workers = old->workers;
    // A write-off has ended those holds, and they must not come back.
    for (const RecordedWorker& worker : record_.workers) {
      if (worker.held_by == old->id && old->written_off)
        record_.workers.edit(worker.id).held_by.reset();
    }
  }

  // From whoever had them last.
  void take_name_and_id(RecordedWorker& worker) {
    if (const RecordedWorker* namesake = record_.workers.find(worker.name)) {
      news_.workers.push_back(namesake->id);
      record_.workers.rename(namesake->id, "");
    }
    const RecordedWorker* old = record_.workers.find(worker.id);
    if (old == nullptr) return;
    record_.spare_ids.erase({old->revision, old->id});
    worker.reuses = std::max<std::uint16_t>(worker.reuses, old->reuses + 1);
    worker.first_moves = old->next_moves();
    worker.moves = std::max(worker.moves, worker.first_moves);
    worker.predecessors_first_moves = old->first_moves;
    news_.sets.push_back(worker.id);
  }

  void make(const AddMachine& change) {
    RecordedMachine machine{change.machine, entry_};
    if (change.takes_any_id) give_id(machine);
    machine.is_uncounted = change.is_uncounted;
    if (!machine.retired) ++record_.machines_in_service;
    // A name that is new to the record may yet have run, and kept state.
    machine.may_have_past = change.is_lost || (!machine.retired && record_.awaits_lost_changes());
    machine.may_have_ownerless =
        record_.is_upgraded && !machine.joined && !machine.retired && !has_first_format_;
    machine.may_keep_strays = machine.may_have_past && !change.is_lost;
    const MachineId id = record_.machines.put(std::move(machine)).id;
    if (change.is_lost) join_scattered_sets(id);
    news_.machines.push_back(id);
  }

  void make(const AddWorker& change) {
    RecordedWorker worker{change.worker, entry_};
    if (change.takes_any_id) {
      worker.id = static_cast<WorkerId>(
          has_first_format_ ? first_format::next_worker_id(record_, change)
                            : record_.next_worker_id(change.worker, change.avoided));
    }
    take_name_and_id(worker);
    worker.is_restored = change.owner != kAnyOwner;
    worker.owner = worker.is_restored ? change.owner : owner_of(worker);
    // A lost namesake may have had this very id, and must not share its fate.
    if (!worker.is_restored && worker.joined && entry_ > kLineageSpan)
      worker.owner ^= record_.lineage << 1;
    worker.added = entry_;
    worker.born = worker.is_restored ? change.born : entry_;
    worker.has_had_set = change.has_had_set;
    worker.is_awaited = change.takes_any_id && worker.joined && record_.level >= kLevel9;
    if (worker.has_spare_id()) record_.spare_ids.emplace(entry_, worker.id);
    if (!worker.retired) ++record_.machines.edit(worker.machine).workers;
    const bool may_be_older =
        !worker.joined && !worker.retired && record_.may_have_ownerless(worker.id);
    if (may_be_older) call_ownerless_keepers();
    const bool may_have_state =
        may_be_older || (!worker.retired && (worker.is_restored || record_.awaits_lost_changes()));
    std::erase(record_.ownerless_ids, worker.id);
    const WorkerId id = record_.workers.put(std::move(worker)).id;
    if (may_have_state) scatter(id);
    news_.workers.push_back(id);
  }

  void make(const EditMachine& change) {
    RecordedMachine& machine = record_.machines.edit(change.machine.id);
    if (change.machine.retired && !machine.retired) --record_.machines_in_service;
    static_cast<MachineEntry&>(machine) = change.machine;
    // Had it run before the upgrade, the file that added it would have added its workers too.
    if (machine.may_have_ownerless && machine.retired && machine.life.epoch == 0)
      machine.may_have_ownerless = is_any_set_scattered();
    machine.may_claim_seat &= !machine.written_off;
    machine.is_dismissed |= change.dismisses && machine.retired;
    machine.revision = entry_;
    news_.machines.push_back(machine.id);
  }

  void make(const EditWorker& change) {
    RecordedWorker& worker = record_.workers.edit(change.worker.id);
    record_.spare_ids.erase({worker.revision, worker.id});
    // While one machine holds it, it cannot have opened on the next.
    if (!record_.is_held(worker)) worker.held_by = worker.machine;
    if (change.takes_over || worker.held_by == change.worker.machine) worker.held_by.reset();
    if (!worker.retired) --record_.machines.edit(worker.machine).workers;
    const Moves least = change.worker.moves > worker.moves ? worker.next_moves() : 0;
    if (change.worker.moves > worker.moves) worker.is_awaited = change.is_awaited;
    static_cast<WorkerEntry&>(worker) = change.worker;
    worker.moves = std::max(worker.moves, least);
    worker.revision = entry_;
    news_.workers.push_back(worker.id);
    if (worker.retired) {
      worker.set = {};
      if (worker.has_spare_id()) record_.spare_ids.emplace(entry_, worker.id);
      news_.sets.push_back(worker.id);
    } else {
      ++record_.machines.edit(worker.machine).workers;
    }
  }

  void make(const RetireWorker& change) {
    EditWorker edit{change.revision, record_.workers.find(change.worker)->as_listed()};
    edit.worker.retired = true;
    make(edit);
  }

  void make(const RemoveMachine& change) {
    EditMachine edit{change.revision, record_.machines.find(change.machine)->as_listed()};
    edit.machine.removed = true;
    edit.machine.written_off |= change.is_own_word;
    make(edit);
    RecordedMachine& machine = record_.machines.edit(change.machine);
    machine.may_keep_strays = machine.may_have_past = false;
    machine.may_have_ownerless = machine.keeps_ownerless = false;
  }

  void make(const HandBackWorker& change) { make(move_of(record_, change)); }

  void make(const ExpectAbsence& change) {
    record_.machines.edit(change.machine.id).may_stay_away = change.may_stay_away;
  }

  void make(const CountMachine& change) {
    record_.machines.edit(change.machine.id).is_uncounted = false;
  }

  void make(const RestIds& change) { record_.rested = change.through; }

  void make(const AskLevels& /*change*/) {
    record_.levels_asked = entry_;
    for (const RecordedMachine& machine : record_.machines)
      record_.machines.edit(machine.id).owes_level = true;
  }

  void make(const DeclareLevel& change) {
    RecordedMachine& machine = record_.machines.edit(change.machine);
    machine.newest_level = change.newest;
    machine.owes_level = false;
  }

  void make(const RaiseLevel& change) {
    record_.level = change.level;
    // It stands for the seams that went unmarked before it.
    if (change.level == kLevel9 && entry_ != 1) make(MarkSeam());
  }

  void make(const MarkSeam& /*change*/) {
    if (record_.seams.empty() || record_.seams.back().entry != entry_)
      keep_among_latest(record_.seams, {entry_, mark_});
  }

  void make(const AbandonStay& change) { record_.workers.edit(change.worker).is_awaited = false; }

  void make(const ReleaseWorker& change) {
    record_.workers.edit(change.worker).held_by.reset();
    news_.workers.push_back(change.worker);
  }

  void make(const ExtendStay& change) {
    RecordedWorker& worker = record_.workers.edit(change.worker);
    worker.last_era = std::max(worker.last_era, change.era);
    news_.workers.push_back(worker.id);
  }

  void take_disk(RecordedMachine& machine, std::uint64_t disk) const {
    const std::uint64_t before = std::exchange(machine.disk, disk);
    if (before != 0 && before != disk && record_.level >= kLevel9) machine.emptied = entry_;
  }

  void make(const AdmitLife& change) {
    RecordedMachine& machine = record_.machines.edit(change.machine);
    machine.life = change.life;
    take_disk(machine, change.disk);
    machine.is_disk_failing = false;
    machine.admitted = entry_;
    machine.may_have_past &= !has_first_format_;
    news_.lives.push_back(machine.id);
  }

  void make(const ReportDisk& change) {
    RecordedMachine& machine = record_.machines.edit(change.machine.id);
    machine.is_disk_failing = change.disk == 0;
    if (change.disk != 0) take_disk(machine, change.disk);
    news_.lives.push_back(change.machine.id);
  }

  void make(const Absorb& change) {
    std::ranges::find(record_.ancestors, change.lineage, &Ancestor::lineage)->absorbed =
        change.through;
  }

  void make(const Settle& change) {
    RecordedMachine& machine = record_.machines.edit(change.machine.id);
    std::vector<WorkerId>& kept = record_.ownerless_ids;
    for (const WorkerId id : change.ownerless) {
      if (!record_.overlooks(machine, id)) continue;
      discover_upgrade();
      machine.keeps_ownerless = true;
      if (record_.workers.find(id) != nullptr) {
        join_scattered_sets(machine.id);
        scatter(id);
      } else if (!std::ranges::binary_search(kept, id)) {
        kept.insert(std::ranges::lower_bound(kept, id), id);
      }
    }
    machine.may_have_past = false;
    machine.may_have_ownerless &= !change.has_told_all;
  }

  void make(const ReplaceSet& change) {
    CopySet set{.term = entry_,
                .has_writer = change.writer.has_value(),
                .writer = change.writer.value_or(AdmittedMachine()).id,
                .moves = record_.workers.find(change.worker)->moves};
    for (const AdmittedMachine& member : change.members) set.places[set.size++] = member.id;
    RecordedWorker& worker = record_.workers.edit(change.worker);
    worker.set = set;
    const std::uint16_t recoveries = short_count_of_recoveries(entry_);
    const std::uint16_t after =
        set.has_writer ? recoveries : std::min(change.published_after, recoveries);
    worker.has_had_set |= after != 0 || recoveries == 0;
    worker.written_after = std::max(worker.written_after, after);
    news_.sets.push_back(change.worker);
  }

  void make(const RereadSet& change) {
    // One that has been read, and is in no set, may have been told that it is safe to stop.
    for (const RecordedMachine& machine : record_.machines) {
      if (machine.may_keep_strays && machine.retired && !machine.may_have_past &&
          !record_.is_in_any_set(machine.id))
        record_.machines.edit(machine.id).may_keep_strays = false;
    }
    const CopySet set = record_.workers.find(change.worker)->set;
    for (const MachineId member : set.members()) join_scattered_sets(member);
    join_scattered_sets(change.keeper);
    scatter(change.worker);
  }

  void make(const ChangeWitness& change) {
    if (change.sits) {
      record_.witnesses.insert(change.machine);
    } else {
      record_.witnesses.erase(change.machine);
      RecordedMachine& machine = record_.machines.edit(change.machine);
      machine.may_claim_seat =
          record_.witnesses.size() + 1 == kSetSize && !machine.written_off && !has_first_format_;
    }
    record_.seated = entry_;
    record_.sidelined.reset();
    news_.has_new_witnesses = true;
  }

  void make(const YieldSeat& change) {
    record_.machines.edit(change.machine.id).may_claim_seat = false;
  }

  void make(const Sideline& change) { record_.sidelined = change.machine; }

  FleetRecord& record_;
  RecordNews& news_;
  EntryNumber entry_;
  std::uint64_t mark_;
  bool has_first_format_;
};

}  // namespace

AppliedEntry apply_entry(FleetRecord& record, const RecordEntry& entry) {
  HEARSAY_ASSERT(entry.number == record.entry + 1 && entry.follows == record.mark);
  AppliedEntry applied;
  const std::size_t machines_before = record.machines_in_service;
  Editor editor(record, applied.news, entry);
  for (const Proposal& proposal : entry.proposals)
    applied.refusals.push_back(editor.take(proposal.change));
  follow_size(record, machines_before);
  record.entry = entry.number;
  record.mark = entry.mark;
  if (entry.format == 1) first_format::complete(record, applied.news);
  return applied;
}

void begin_lineage(FleetRecord& record, std::uint64_t lineage, const MachineList& witnesses,
                   const Rivals& rivals) {
  keep_among_latest(record.ancestors, {record.lineage, record.entry});
  for (const auto& [origin, entry] : rivals) {
    if (origin != record.origin && std::ranges::count(record.overruled, origin) == 0)
      keep_among_latest(record.overruled, origin);
    record.entry = std::max(record.entry, entry);
  }
  record.entry = (record.entry / kLineageSpan + 1) * kLineageSpan + 1;
  record.mark = record.lineage = lineage;
  if (record.level >= kLevel9) keep_among_latest(record.seams, {record.entry, record.mark});
  record.witnesses = witnesses;
  record.seated = record.entry;
  record.sidelined.reset();
  // No entry that was lost can have put a retired machine into a set, but it may still be in one.
  MachineList in_sets;
  bool is_any_scattered = false;
  for (const RecordedWorker& worker : record.workers) {
    in_sets.insert(worker.set.members().begin(), worker.set.members().end());
    is_any_scattered |= worker.set.is_scattered();
  }
  for (const RecordedMachine& listed : record.machines) {
    RecordedMachine& machine = record.machines.edit(listed.id);
    machine.admitted = 0;
    machine.disk = 0;
    machine.may_keep_strays = !machine.retired || in_sets.contains(machine.id) ||
                              (machine.may_keep_strays && is_any_scattered);
    machine.may_have_past = machine.may_keep_strays;
  }
  scatter_sets(record, record.entry);
}

}  // namespace hearsay
