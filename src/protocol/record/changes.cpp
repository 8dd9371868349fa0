#include "protocol/record/changes.hpp"

namespace hearsay {
namespace {

void scatter_sets(FleetRecord& record, EntryNumber term) {
  for (const RecordedWorker& worker : record.workers) {
    if (!worker.retired) record.workers.edit(worker.id).set = {.term = term};
  }
}

// Makes the changes of the record's next entry.
class Editor {
 public:
  Editor(FleetRecord& record, RecordNews& news)
      : record_(record), news_(news), entry_(record.entry + 1) {}

  std::optional<ChangeRefusal> take(const RecordChange& change) {
    std::optional<ChangeRefusal> refusal = refusal_of(record_, change);
    if (!refusal) std::visit([this](const auto& one) { make(one); }, change);
    return refusal;
  }

 private:
  // Whether a name that is new to the record may yet have run, and saved or kept state.
  [[nodiscard]] bool may_have_a_past() const { return record_.awaits_lost_changes(); }

  void make(const NoChange& /*change*/) {}

  void make(const FoundFleet& change) {
    const auto add = [this](const auto& addition) {
      if (!refusal_of(record_, addition)) make(addition);
    };
    record_.lineage = change.lineage;
    record_.machines.reserve(change.machines.size());
    record_.workers.reserve(change.workers.size());
    for (const MachineEntry& machine : change.machines) add(AddMachine{machine});
    for (const WorkerEntry& worker : change.workers) add(AddWorker{worker});
    for (const auto& [id, holder] : change.held) {
      if (record_.workers.find(id) != nullptr && record_.machines.find(holder) != nullptr)
        record_.workers.edit(id).held_by = holder;
    }
    for (const RecordedMachine& machine : record_.machines) {
      if ((machine.witness || change.witnesses.contains(machine.id)) && !machine.retired)
        record_.witnesses.insert(machine.id);
      record_.machines.edit(machine.id).may_keep_strays = change.stray_keepers.contains(machine.id);
    }
    record_.seated = entry_;
    if (!change.stray_keepers.empty()) scatter_sets(record_, entry_);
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
    worker.first_moves = static_cast<std::uint16_t>(old->moves + 1);
    worker.moves = std::max<std::uint32_t>(worker.moves, worker.first_moves);
    worker.predecessors_first_moves = old->first_moves;
    news_.sets.push_back(worker.id);
  }

  void make(const AddMachine& change) {
    RecordedMachine machine{change.machine, entry_};
    if (change.takes_any_id) give_id(machine);
    if (!machine.retired) ++record_.machines_in_service;
    machine.may_keep_strays = !machine.retired && may_have_a_past();
    news_.machines.push_back(record_.machines.put(std::move(machine)).id);
  }

  void make(const AddWorker& change) {
    RecordedWorker worker{change.worker, entry_};
    if (change.takes_any_id)
      worker.id = static_cast<WorkerId>(record_.next_worker_id(change.worker, change.avoided));
    take_name_and_id(worker);
    if (worker.has_spare_id()) record_.spare_ids.emplace(entry_, worker.id);
    if (!worker.retired) ++record_.machines.edit(worker.machine).workers;
    if (!worker.retired && may_have_a_past()) {
      worker.set = {.term = entry_};
      news_.sets.push_back(worker.id);
    }
    news_.workers.push_back(record_.workers.put(std::move(worker)).id);
  }

  void make(const EditMachine& change) {
    RecordedMachine& machine = record_.machines.edit(change.machine.id);
    if (change.machine.retired && !machine.retired) --record_.machines_in_service;
    static_cast<MachineEntry&>(machine) = change.machine;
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
    static_cast<WorkerEntry&>(worker) = change.worker;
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
    record_.machines.edit(change.machine).may_keep_strays = false;
  }

  void make(const RestIds& change) { record_.rested = change.through; }

  void make(const DeclareLevel& change) {
    record_.machines.edit(change.machine).newest_level = change.newest;
  }

  void make(const RaiseLevel& change) { record_.level = change.level; }

  void make(const ReleaseWorker& change) {
    record_.workers.edit(change.worker).held_by.reset();
    news_.workers.push_back(change.worker);
  }

  void make(const AdmitLife& change) {
    RecordedMachine& machine = record_.machines.edit(change.machine);
    machine.life = change.life;
    machine.disk = change.disk;
    machine.admitted = entry_;
    news_.lives.push_back(machine.id);
  }

  void make(const ReplaceSet& change) {
    CopySet set{.term = entry_,
                .has_writer = change.writer.has_value(),
                .writer = change.writer.value_or(AdmittedMachine()).id,
                .moves = record_.workers.find(change.worker)->moves};
    for (const AdmittedMachine& member : change.members) set.places[set.size++] = member.id;
    record_.workers.edit(change.worker).set = set;
    news_.sets.push_back(change.worker);
  }

  void make(const ChangeWitness& change) {
    if (change.sits) {
      record_.witnesses.insert(change.machine);
    } else {
      record_.witnesses.erase(change.machine);
    }
    record_.seated = entry_;
    news_.has_new_witnesses = true;
  }

  FleetRecord& record_;
  RecordNews& news_;
  EntryNumber entry_;
};

}  // namespace

AppliedEntry apply_entry(FleetRecord& record, const RecordEntry& entry) {
  HEARSAY_ASSERT(entry.number == record.entry + 1 && entry.follows == record.mark);
  AppliedEntry applied;
  Editor editor(record, applied.news);
  for (const Proposal& proposal : entry.proposals)
    applied.refusals.push_back(editor.take(proposal.change));
  record.entry = entry.number;
  record.mark = entry.mark;
  return applied;
}

void begin_lineage(FleetRecord& record, std::uint64_t lineage, const MachineList& witnesses) {
  record.entry = (record.entry / kLineageSpan + 1) * kLineageSpan + 1;
  record.mark = record.lineage = lineage;
  record.witnesses = witnesses;
  record.seated = record.entry;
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
  }
  scatter_sets(record, record.entry);
}

}  // namespace hearsay
