// What operators and publishers are told of the sets.
#include "protocol/state/set_upkeep.hpp"

namespace hearsay {

// Whether the set would still have two named members in reach without this machine.
bool SetUpkeep::is_sound(const RecordedWorker& worker) const {
  const CopySet& set = worker.set;
  return !is_term_spent(worker) && !saving_.is_overdue(worker.id) &&
         !saving_.is_left_behind(worker.id) && (set.term == 0 || set.size >= placement_.wanted()) &&
         std::ranges::all_of(set.members(), [&](MachineId one) {
           return placement_.can_keep(one) && placement_.has_route(one) &&
                  !context_.lost_copies[one];
         });
}

// A stop of the machine would lose it. A busy writer's newest commit is always on its way.
bool SetUpkeep::has_only_in_mailbox(const Resident& resident) const {
  const Stamp untaken = resident.seen.untaken;
  const Store::Key key{resident.id, untaken.incarnation};
  return untaken.known() && (resident.permit().phase != Phase::running || gate_.is_overdue(key));
}

// A retired witness is still waited for, until the others have stored that it is none. Only the
// next entry shows that. The fleet cannot grow until it has yielded its seat, and a worker that has
// left it cannot open until it is released.
bool SetUpkeep::has_duties_left(const RecordedMachine& retired) const {
  const FleetRecord& record = record_.current();
  return record.witnesses.contains(retired.id) || retired.may_claim_seat ||
         (record.seated == record.entry && record.entry != 1) ||
         std::ranges::any_of(record.workers, [&](const RecordedWorker& worker) {
           return !worker.retired && record.is_held(worker) && worker.held_by == retired.id;
         });
}

// One whose disk fails is heard in its named life, which only an entry could end, and cannot vote.
Impasse SetUpkeep::lack_of_witnesses() const {
  MachineList awaited = record_.witnesses_in_the_way();
  for (const MachineId witness : record_.current().witnesses) {
    if ((context_.failing_disks[witness] || context_.voteless[witness]) &&
        placement_.is_present(witness))
      awaited.insert(witness);
  }
  return Impasse::of(StateObstacle::too_few_witnesses, awaited);
}

// Witnesses that are heard can still be of no use, with empty disks or another history.
bool SetUpkeep::may_record_be_stuck() const {
  const FleetRecord& record = record_.current();
  const auto in_doubt = std::ranges::count_if(record_.witnesses_in_doubt(), [&](MachineId one) {
    return record.witnesses.contains(one) && !record.machines.find(one)->written_off;
  });
  return context_.metrics.record_rivals != 0 || 2 * in_doubt > std::ssize(record.witnesses);
}

Impasse SetUpkeep::why_unsaved(const Resident& resident) const {
  const FleetRecord& record = record_.current();
  if (!resident.permit().hosted || store_.find(resident.id, 0) == nullptr) return {};
  if (record.entry == 0)
    return Impasse::of(StateObstacle::no_record, record_.witnesses_in_the_way());
  const RecordedWorker* worker = record.workers.find(resident.id);
  const auto care = cares_.find(resident.id);
  if (worker == nullptr || care == cares_.end() || worker->machine != context_.self ||
      worker->moves != resident.permit().moves) {
    return record_.hears_enough_witnesses()
               ? Impasse{.obstacle = StateObstacle::worker_not_recorded}
               : lack_of_witnesses();
  }
  if (!is_sound(*worker) && may_record_be_stuck()) return lack_of_witnesses();
  if (const Impasse impasse = care->second.in_the_way()) return impasse;
  if (saving_.are_all_late(resident.id)) {
    if (has_trial_failed_)
      return Impasse::of(StateObstacle::slow_machine, std::array{context_.self});
    // Too few for a trial to tell which.
    if (record.machines_in_service < 2 * kSetSize - 1)
      return Impasse::of(StateObstacle::slow_machine, worker->set.members());
  }
  std::vector<MachineId> slow = placement_.slow_machines();
  if (slow.empty()) return {};
  const Placement::Machines usual =
      placement_.around(context_.self, [&](MachineId one) { return placement_.can_keep(one); });
  std::erase_if(slow, [&](MachineId one) { return std::ranges::count(usual.span(), one) == 0; });
  return slow.empty() ? Impasse{} : Impasse::of(StateObstacle::slow_machine, slow);
}

void SetUpkeep::tell_operator(Impasse impasse) {
  if (context_.view.header->dealings.impasse.exchange(impasse) != impasse || warn_at_ == 0)
    warn_at_ = context_.now + tuning_.answer_timeout;
  // What it knows just after a pause may be long out of date.
  warn_at_ = std::max(warn_at_, context_.awake_since + tuning_.answer_timeout);
  if (!impasse || context_.now < warn_at_) return;
  warn_at_ = context_.now + 60 * kSecond;
  context_.warn("some published state cannot be saved or repaired, since " +
                impasse.describe([&](MachineId one) { return context_.machine_name(one); }));
}

void SetUpkeep::report() {
  std::uint64_t lacking = 0;
  std::uint64_t awaited = scattered_.size() + (record_.is_named() && store_.is_open() ? 0 : 1);
  if (const RecordedMachine* self = record_.current().machines.find(context_.self);
      self != nullptr && self->retired && has_duties_left(*self))
    ++awaited;
  for (const auto& resident : residents_) lacking += has_only_in_mailbox(*resident) ? 1 : 0;
  bool has_lost = false;
  Impasse impasse;
  if (record_.current().entry == 0)
    impasse = Impasse::of(StateObstacle::no_record, record_.witnesses_in_the_way());
  for (const auto& [subject, care] : cares_) {
    const RecordedWorker& worker = *record_.current().workers.find(subject);
    lacking += is_sound(worker) ? 0 : 1;
    if (const Impasse own = care.in_the_way();
        own && (!impasse || impasse.obstacle == own.obstacle)) {
      // So that the operator learns of them all at once.
      MachineList both;
      for (const Impasse one : {impasse, own}) {
        for (const MachineId machine : one.machines()) both.insert(machine);
      }
      impasse = Impasse::of(own.obstacle, both);
    }
    has_lost |= has_lost_some(worker);
    if (std::ranges::count(worker.set.members(), context_.self) != 0)
      awaited += has_lost_some(worker) || !placement_.is_named(worker.set, context_.self) ? 1 : 0;
  }
  context_.lost_copies[context_.self] = has_lost;
  context_.metrics.copies_lacking = lacking;
  context_.metrics.copies_awaited = awaited;
  MachineList failing;
  context_.metrics.peer_disks_failing = 0;
  for (const MachineEntry& one : context_.fleet.machines) {
    const bool fails = context_.failing_disks[one.id] || context_.voteless[one.id];
    if ((!fails && !context_.view.header->refusing_logs.has(one.id)) || one.retired ||
        one.id == context_.self || !placement_.is_present(one.id))
      continue;
    ++context_.metrics.peer_disks_failing;
    if (fails) failing.insert(one.id);
  }
  context_.metrics.witnesses_too_few = record_.hears_enough_other_witnesses(failing) ? 0 : 1;
  context_.metrics.slow_keepers = placement_.slow_machines().size();
  if (context_.now >= count_at_) {
    count_at_ = context_.now + kSecond;
    context_.metrics.sets_unanchored = placement_.count_unanchored();
  }
  for (Resident* resident : residents_.active()) {
    const Impasse own = why_unsaved(*resident);
    resident->mailbox.header->state.impasse.store(own, std::memory_order_relaxed);
    SeenState& seen = resident->seen;
    seen.troubled_since = own ? std::min(seen.troubled_since, context_.now) : kEndOfTime;
    seen.trouble = seen.troubled_since < context_.now - 2 * kSecond ? own : Impasse{};
    if (!impasse && own.obstacle != StateObstacle::slow_machine) impasse = own;
  }
  tell_operator(impasse);
}

}  // namespace hearsay
