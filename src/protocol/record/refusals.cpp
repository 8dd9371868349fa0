// What each change expects of the record.
#include <fmt/format.h>

#include "ipc/view.hpp"
#include "protocol/record/changes.hpp"
#include "protocol/record/write_offs.hpp"

namespace hearsay {
namespace {

using enum ChangeRefusal::Cause;
using Verdict = std::optional<ChangeRefusal>;

template <class... Arguments>
Verdict refuse(ChangeRefusal::Cause cause, fmt::format_string<Arguments...> text,
               Arguments&&... arguments) {
  return ChangeRefusal{cause, fmt::format(text, std::forward<Arguments>(arguments)...)};
}

constexpr std::string_view kind_of(const Roll<RecordedMachine>& /*roll*/) { return "machine"; }
constexpr std::string_view kind_of(const Roll<RecordedWorker>& /*roll*/) { return "worker"; }

Verdict check_known(const auto& roll, std::uint16_t id) {
  if (roll.find(id) != nullptr) return {};
  return refuse(unknown, "the fleet has no {} with id {}", kind_of(roll), id);
}

Verdict check_in_service(const auto& roll, std::uint16_t id) {
  if (Verdict refusal = check_known(roll, id)) return refusal;
  if (!roll.find(id)->retired) return {};
  return refuse(retired, "{} {} is retired", kind_of(roll), roll.find(id)->name);
}

bool is_name_free(const MachineEntry& last) {
  return last.joined && last.removed && last.reuses != UINT16_MAX;
}
bool is_name_free(const WorkerEntry& last) { return last.joined && last.retired; }

// `any_id` is the one that it would get, if any will do.
Verdict check_new(const auto& roll, const auto& item, std::optional<std::size_t> any_id,
                  std::size_t id_limit) {
  if (const Result<> named = check_name(item.name); !named)
    return ChangeRefusal{invalid, named.error().detail};
  if (const auto* other = roll.find(item.name);
      other != nullptr && !(any_id && is_name_free(*other))) {
    if (other->retired) return check_in_service(roll, other->id);
    return refuse(taken, "the fleet has a {} named {} already", kind_of(roll), item.name);
  }
  if (any_id.value_or(item.id) >= id_limit)
    return refuse(full, "the ids of {}s end at {}", kind_of(roll), id_limit - 1);
  if (any_id || roll.find(item.id) == nullptr) return {};
  return refuse(taken, "{} {} cannot have id {}, which {} has", kind_of(roll), item.name, item.id,
                roll.find(item.id)->name);
}

Verdict check_edit(const FleetRecord& record, const auto& roll, const auto& item,
                   EntryNumber revision) {
  if (Verdict refusal = check_known(roll, item.id)) return refusal;
  const auto& old = *roll.find(item.id);
  if (old.name != item.name || old.reuses != item.reuses)
    return refuse(taken, "id {} belongs to {} {}", item.id, kind_of(roll), old.name);
  if (old.revision != revision || revision > record.entry)
    return refuse(outdated, "{} {} was changed meanwhile", kind_of(roll), old.name);
  return item.retired ? Verdict() : check_in_service(roll, item.id);
}

Verdict check_fields(const MachineEntry& machine) {
  if (machine.retired || !machine.written_off) return {};
  return refuse(invalid, "machine {} must be retired to be written off", machine.name);
}

// Only a fleet file can bring them near their end.
Verdict refuse_moves(const WorkerEntry& worker) {
  return refuse(full, "the moves of worker {} must stay below {}", worker.name, kMovesLimit);
}

Verdict check_place(const FleetRecord& record, const WorkerEntry& worker, bool is_lost = false) {
  if (const Result<> named = worker.group.empty() ? Result<>() : check_name(worker.group.text());
      !named)
    return ChangeRefusal{invalid, named.error().detail};
  if (worker.moves >= kMovesLimit) return refuse_moves(worker);
  if (worker.retired) return check_known(record.machines, worker.machine);
  const RecordedWorker* old = record.workers.find(worker.name);
  if (old != nullptr && !old->retired && old->machine == worker.machine) return {};
  // The file that founds a fleet may be what an earlier one had come to.
  if (const MachineEntry* home = record.machines.find(worker.machine);
      (record.entry == 0 || is_lost) && home != nullptr && home->retired &&
      may_outlast(worker, *home))
    return {};
  if (Verdict refusal = check_in_service(record.machines, worker.machine)) return refusal;
  const RecordedMachine& machine = *record.machines.find(worker.machine);
  if (machine.workers < kMaxResidents) return {};
  return refuse(full, "machine {} has {} workers already", machine.name, machine.workers);
}

Verdict check_life(const FleetRecord& record, const AdmittedMachine& stated) {
  if (Verdict refusal = check_known(record.machines, stated.id)) return refusal;
  const RecordedMachine& machine = *record.machines.find(stated.id);
  if (machine.admitted == stated.admitted && stated.admitted != 0 &&
      stated.admitted <= record.entry)
    return {};
  return refuse(outdated, "machine {} has begun another life", machine.name);
}

Verdict check(const FleetRecord& /*record*/, const NoChange& /*change*/) { return {}; }

Verdict check(const FleetRecord& record, const FoundFleet& /*change*/) {
  if (record.entry == 0 && record.machines.size() == 0) return {};
  return refuse(outdated, "the fleet has a record already");
}

Verdict check(const FleetRecord& record, const AddMachine& change) {
  const Verdict refusal =
      check_new(record.machines, change.machine,
                change.takes_any_id ? std::optional(record.next_machine_id(change.machine.zone))
                                    : std::nullopt,
                kMaxMachines);
  return refusal ? refusal : check_fields(change.machine);
}

Verdict check(const FleetRecord& record, const AddWorker& change) {
  const bool is_lost = change.owner != kAnyOwner;
  const RecordedWorker* last = record.workers.find(change.worker.id);
  std::optional<std::size_t> any_id;
  if (change.takes_any_id) {
    any_id = record.next_worker_id(change.worker, change.avoided);
  } else if (last == nullptr ? is_lost
                             : last->has_spare_id() && last->reuses < change.worker.reuses &&
                                   last->moves < change.worker.moves) {
    // After a recovery, a lost reuse of a name or an id is made again.
    any_id = change.worker.id;
  }
  const Verdict refusal = check_new(record.workers, change.worker, any_id, kMaxWorkers);
  return refusal ? refusal : check_place(record, change.worker, is_lost);
}

Verdict check(const FleetRecord& record, const EditMachine& change) {
  const MachineEntry& machine = change.machine;
  if (Verdict refusal = check_edit(record, record.machines, machine, change.revision))
    return refusal;
  const RecordedMachine& old = *record.machines.find(machine.id);
  if (old.written_off && !machine.written_off)
    return refuse(retired, "machine {} is written off", old.name);
  const auto needs_it = [&](const WorkerEntry& worker) {
    return worker.machine == old.id && !worker.retired && !may_outlast(worker, old);
  };
  if (machine.retired && old.workers != 0 && std::ranges::any_of(record.workers, needs_it))
    return refuse(invalid, "machine {} still has workers: move or retire them first", old.name);
  if (machine.retired && !old.retired && record.machines_in_service == 1)
    return refuse(invalid, "machine {} is the fleet's last", old.name);
  // Each agent holds such a write-off back, but two that wait at once may each leave a copy.
  if (machine.written_off && !old.written_off && !change.loses_state && record.level >= kLevel9) {
    if (std::optional<std::string> loss = loss_by_write_off(record, old.id))
      return ChangeRefusal{outdated, std::move(*loss)};
  }
  return check_fields(machine);
}

Verdict check(const FleetRecord& record, const EditWorker& change) {
  const WorkerEntry& worker = change.worker;
  if (Verdict refusal = check_edit(record, record.workers, worker, change.revision)) return refusal;
  const RecordedWorker& old = *record.workers.find(worker.id);
  if (const auto least = old.moves + (worker.machine != old.machine ? 1 : 0); worker.moves < least)
    return refuse(invalid, "worker {} needs moves = {} or more", old.name, least);
  if (worker.moves > old.moves && old.next_moves() >= kMovesLimit) return refuse_moves(worker);
  return check_place(record, worker);
}

Verdict check(const FleetRecord& record, const RetireWorker& change) {
  if (Verdict refusal = check_in_service(record.workers, change.worker)) return refusal;
  const RecordedWorker& worker = *record.workers.find(change.worker);
  if (change.term && *change.term != worker.set.term)
    return refuse(outdated, "worker {} may have saved state meanwhile", worker.name);
  return check_edit(record, record.workers, worker, change.revision);
}

Verdict check(const FleetRecord& record, const RemoveMachine& change) {
  if (Verdict refusal = check_known(record.machines, change.machine)) return refusal;
  const RecordedMachine& machine = *record.machines.find(change.machine);
  if (machine.removed) return refuse(retired, "machine {} has been removed", machine.name);
  if (!machine.retired || record.witnesses.contains(machine.id) || machine.may_claim_seat ||
      record.is_in_any_set(machine.id))
    return refuse(outdated, "the fleet still counts on machine {}", machine.name);
  return check_edit(record, record.machines, machine, change.revision);
}

Verdict check(const FleetRecord& record, const HandBackWorker& change) {
  if (Verdict refusal = check_in_service(record.workers, change.worker)) return refusal;
  if (Verdict refusal = check_known(record.machines, change.machine)) return refusal;
  const EditWorker move = move_of(record, change);
  const RecordedMachine& home = *record.machines.find(change.machine);
  if (!home.written_off || !may_outlast(move.worker, home))
    return refuse(invalid, "worker {} cannot be left with machine {}", move.worker.name, home.name);
  // It must be able to come back, and late moves leap.
  if (is_late(move.worker.moves + 1)) return refuse_moves(move.worker);
  return check_edit(record, record.workers, move.worker, change.revision);
}

Verdict check(const FleetRecord& record, const ExpectAbsence& change) {
  return check_life(record, change.machine);
}

Verdict check(const FleetRecord& record, const CountMachine& change) {
  return check_life(record, change.machine);
}

Verdict check(const FleetRecord& record, const RestIds& change) {
  if (change.through > record.rested && change.through <= record.entry) return {};
  return refuse(outdated, "those ids have rested already, or are not yet free");
}

Verdict check(const FleetRecord& /*record*/, const AskLevels& /*change*/) { return {}; }

Verdict check(const FleetRecord& record, const DeclareLevel& change) {
  if (change.asked != record.levels_asked)
    return refuse(outdated, "the levels were asked for meanwhile");
  return check_known(record.machines, change.machine);
}

Verdict check(const FleetRecord& record, const RaiseLevel& change) {
  if (change.level != record.level + 1)
    return refuse(outdated, "the fleet is at level {}", record.level);
  std::vector<std::string_view> behind;
  for (const RecordedMachine& machine : record.machines) {
    if (machine.owes_level && !machine.retired)
      return refuse(outdated,
                    "machine {} has not said which release it has: start it, or retire it",
                    machine.name);
    if (machine.newest_level < change.level && !machine.written_off && !machine.removed &&
        (!machine.retired || record.witnesses.contains(machine.id) ||
         record.is_in_any_set(machine.id)))
      behind.push_back(machine.name);
  }
  if (behind.empty()) return {};
  return refuse(invalid,
                "level {} is unknown to {} of the machines, or a standby waits there, so first "
                "upgrade or retire {}",
                change.level, behind.size(),
                fmt::join(std::span(behind).first(std::min<std::size_t>(behind.size(), 5)), ", "));
}

Verdict check(const FleetRecord& record, const ReleaseWorker& change) {
  if (Verdict refusal = check_known(record.workers, change.worker)) return refusal;
  const RecordedWorker& worker = *record.workers.find(change.worker);
  if (worker.moves != change.moves || worker.held_by != change.holder.id)
    return refuse(outdated, "worker {} was moved or released meanwhile", worker.name);
  return check_life(record, change.holder);
}

Verdict check(const FleetRecord& record, const AbandonStay& change) {
  if (Verdict refusal = check_in_service(record.workers, change.worker)) return refusal;
  const RecordedWorker& worker = *record.workers.find(change.worker);
  if (worker.moves == change.moves) return {};
  return refuse(outdated, "worker {} has moved", worker.name);
}

Verdict check(const FleetRecord& record, const MarkSeam& /*change*/) {
  if (record.level >= kLevel9) return {};
  return refuse(invalid, "the fleet is at level {}", record.level);
}

Verdict check(const FleetRecord& record, const ExtendStay& change) {
  if (Verdict refusal = check_in_service(record.workers, change.worker)) return refusal;
  const RecordedWorker& worker = *record.workers.find(change.worker);
  if (worker.moves == change.moves && is_late(worker.moves)) return {};
  return refuse(outdated, "worker {} has moved", worker.name);
}

Verdict check(const FleetRecord& record, const AdmitLife& change) {
  if (Verdict refusal = check_known(record.machines, change.machine)) return refusal;
  const RecordedMachine& machine = *record.machines.find(change.machine);
  // A new lineage admits again the lives that the last one had.
  if (change.life > machine.life || (change.life == machine.life && machine.admitted == 0))
    return {};
  return refuse(outdated, "machine {} has that life already, or a later one", machine.name);
}

Verdict check(const FleetRecord& record, const ReportDisk& change) {
  return check_life(record, change.machine);
}

Verdict check(const FleetRecord& record, const Absorb& change) {
  const auto found = std::ranges::find(record.ancestors, change.lineage, &Ancestor::lineage);
  if (found != record.ancestors.end() && change.through > std::max(found->last, found->absorbed))
    return {};
  return refuse(outdated, "the record has that already, or is of another history");
}

Verdict check(const FleetRecord& record, const Settle& change) {
  if (Verdict refusal = check_life(record, change.machine)) return refusal;
  const RecordedMachine& machine = *record.machines.find(change.machine.id);
  return machine.removed ? refuse(retired, "machine {} has been removed", machine.name) : Verdict();
}

Verdict check(const FleetRecord& record, const ReplaceSet& change) {
  if (Verdict refusal = check_in_service(record.workers, change.worker)) return refusal;
  const RecordedWorker& worker = *record.workers.find(change.worker);
  if (worker.set.term != change.term || change.term > record.entry)
    return refuse(outdated, "the set of worker {} was changed meanwhile", worker.name);
  if (change.writer) {
    if (change.writer->id != worker.machine || change.moves != worker.moves)
      return refuse(outdated, "worker {} has moved", worker.name);
    if (Verdict refusal = check_life(record, *change.writer)) return refusal;
  }
  MachineList members;
  for (const AdmittedMachine& member : change.members) {
    if (Verdict refusal = check_life(record, member)) return refusal;
    if (Verdict refusal = check_in_service(record.machines, member.id)) return refusal;
    members.insert(member.id);
  }
  const std::size_t size = std::clamp<std::size_t>(record.machines_in_service, 1, kSetSize);
  if (members.size() == size && change.members.size() == size) return {};
  return refuse(invalid, "a set needs {} different machines", size);
}

Verdict check(const FleetRecord& record, const RereadSet& change) {
  if (Verdict refusal = check_in_service(record.workers, change.worker)) return refusal;
  const RecordedMachine* keeper = record.machines.find(change.keeper);
  if (keeper == nullptr || keeper->removed || keeper->written_off)
    return refuse(retired, "the fleet has given up that machine's disk");
  const CopySet& set = record.workers.find(change.worker)->set;
  if (set.term == change.term && set.size != 0 && !set.has_writer) return {};
  return refuse(outdated, "the set was changed meanwhile");
}

Verdict check(const FleetRecord& record, const ChangeWitness& change) {
  if (record.seated != change.seated || change.seated > record.entry ||
      record.witnesses.contains(change.machine) == change.sits)
    return refuse(outdated, "the witnesses were changed meanwhile");
  if (change.sits) return check_in_service(record.machines, change.machine);
  return record.witnesses.size() > 1 ? Verdict() : refuse(invalid, "a fleet needs a witness");
}

Verdict check(const FleetRecord& record, const YieldSeat& change) {
  return check_life(record, change.machine);
}

Verdict check(const FleetRecord& record, const Sideline& change) {
  if (record.witnesses.contains(change.machine)) return {};
  return refuse(outdated, "the witnesses were changed meanwhile");
}

}  // namespace

std::optional<ChangeRefusal> refusal_of(const FleetRecord& record, const RecordChange& change) {
  return std::visit([&](const auto& one) { return check(record, one); }, change);
}

}  // namespace hearsay
