#include "protocol/state/set_upkeep.hpp"

namespace hearsay {
namespace {

bool is_among(std::span<const MachineId> machines, MachineId machine) {
  return std::ranges::count(machines, machine) != 0;
}

}  // namespace

SetUpkeep::SetUpkeep(Context& context, RecordService& record, Residents& residents,
                     const Store& store, Placement& placement, StateQuestions& questions,
                     Saving& saving, const Intake& intake, const LogGate& gate)
    : context_(context),
      tuning_(context.tuning.state),
      record_(record),
      residents_(residents),
      store_(store),
      placement_(placement),
      saving_(saving),
      intake_(intake),
      gate_(gate),
      changes_(context, record, placement, questions, saving,
               std::bind_front(&SetUpkeep::on_end, this)) {}

void SetUpkeep::follow_record(const RecordNews& news) {
  changes_.review();
  const auto follow = [&](WorkerId subject) {
    const CopySet set = placement_.set_of(subject);
    scattered_.erase(subject);
    if (set.is_scattered() && record_.current().includes(set, context_.self))
      scattered_.insert(subject);
    const RecordedWorker* worker = record_.current().workers.find(subject);
    if (worker != nullptr && has_part_in(*worker)) cares_.try_emplace(subject);
    if (cares_.contains(subject)) look_at(subject);
  };
  if (news.is_all_new) {
    scattered_.clear();
    for (const RecordedWorker& worker : record_.current().workers) follow(worker.id);
  }
  std::ranges::for_each(news.workers, follow);
  std::ranges::for_each(news.sets, follow);
  // Most entries only change another's set, and a dense machine has hundreds to care for.
  const bool may_touch_all =
      news.is_all_new || news.has_new_witnesses || !news.machines.empty() || !news.lives.empty();
  for (const auto& [subject, care] : cares_) {
    saving_.review(subject);
    if (may_touch_all || care.need != Need::none) look_at(subject);
  }
}

// A scattered set has too many members for each to look after it.
Placement::Machines SetUpkeep::guardians(const RecordedWorker& worker) const {
  if (worker.set.is_scattered())
    return placement_.around(worker.machine, [](MachineId) { return true; });
  return {worker.set.size, worker.set.places};
}

bool SetUpkeep::has_part_in(const RecordedWorker& worker) const {
  return !worker.retired && (worker.machine == context_.self || saving_.is_left_behind(worker.id) ||
                             is_among(guardians(worker).span(), context_.self));
}

bool SetUpkeep::leads(const RecordedWorker& worker) const {
  if (placement_.is_present(worker.machine)) return worker.machine == context_.self;
  const Placement::Machines machines = guardians(worker);
  return *std::ranges::find_if(machines.span(), [&](MachineId one) {
    return placement_.is_present(one);
  }) == context_.self;
}

bool SetUpkeep::is_usable(const RecordedWorker& worker, MachineId machine,
                          bool even_if_slow) const {
  if (store_.has_log(worker.id) && is_among(worker.set.members(), machine) &&
      (machine == context_.self
           ? store_.is_closing() && !store_.is_failing() && placement_.can_keep(machine)
           : placement_.may_be_restarting(machine)))
    return true;
  if (!placement_.can_keep(machine) || (machine == context_.self && !store_.takes_copies()))
    return false;
  const std::optional<Placement::Fault> fault = placement_.fault_of(machine, worker.id);
  if (fault && !(even_if_slow && fault == Placement::Fault::is_slow)) return false;
  // A member whose agent is only restarting keeps its place, unless a publisher may be waiting.
  return placement_.has_route(machine) ||
         (is_among(worker.set.members(), machine) &&
          (placement_.may_find_routes(kLongAgo) ||
           (!saving_.is_waiting(worker.id) && store_.takes_copies())));
}

Placement::Machines SetUpkeep::choose(const RecordedWorker& worker) const {
  Placement::Machines best{};
  for (const bool even_if_slow : {false, true}) {
    best = placement_.around(worker.machine,
                             [&](MachineId one) { return is_usable(worker, one, even_if_slow); });
    if (best.count == placement_.wanted()) break;
  }
  return best;
}

// Saves wait during a repair, so it copies no more than it must. The set moves later, while they go
// on.
Placement::Machines SetUpkeep::keep_usable_members(const RecordedWorker& worker,
                                                   const Placement::Machines& best) const {
  Placement::Machines members{};
  for (const MachineId member : worker.set.members()) {
    if (members.count < best.count && is_usable(worker, member, false)) members.push(member);
  }
  const auto add = [&](MachineId machine) {
    if (members.count < best.count && !is_among(members.span(), machine)) members.push(machine);
  };
  const auto lasts = [&](MachineId one) {
    return !record_.current().machines.find(one)->short_lived;
  };
  const auto anchor = std::ranges::find_if(best.span(), lasts);
  if (anchor != best.span().end() && std::ranges::none_of(members.span(), lasts)) add(*anchor);
  std::ranges::for_each(best.span(), add);
  return members;
}

bool SetUpkeep::has_lost_some(const RecordedWorker& worker) const {
  return is_among(worker.set.members(), context_.self) &&
         placement_.is_named(worker.set, context_.self) &&
         (store_.marks().of(worker.id).is_whole == 0 || store_.misses_any(worker.id));
}

bool SetUpkeep::has_surplus(const RecordedWorker& worker) const {
  return saving_.is_left_behind(worker.id) ||
         (intake_.has_surplus(worker.id) && is_among(worker.set.members(), context_.self));
}

// Without the witnesses no worker is released either.
bool SetUpkeep::is_handing_over(WorkerId subject) const {
  if (!saving_.is_left_behind(subject)) return false;
  const auto found = cares_.find(subject);
  if (found == cares_.end() || store_.is_only_slow()) return true;
  const Care& care = found->second;
  const Impasse impasse = care.impasse ? care.impasse : care.hindrance;
  return !impasse || impasse.obstacle == StateObstacle::too_few_witnesses ||
         context_.now - care.need_since < tuning_.slow_after;
}

// The newest that the worker has published in its stay on this machine, unless it is known as
// saved.
const Store::Version* SetUpkeep::unsaved_version(const RecordedWorker& worker) const {
  const Resident* resident = worker.machine == context_.self ? residents_.find(worker.id) : nullptr;
  const Store::Version* newest = resident != nullptr ? store_.find(worker.id, 0) : nullptr;
  if (newest == nullptr) return nullptr;
  const Binding first = resident->permit().first_binding;
  const bool is_own = first != 0 && newest->stamp.incarnation >= first;
  return is_own && newest->stamp > resident->mailbox.header->state.copied.live() ? newest : nullptr;
}

// The recoveries before that version, if there is one.
std::uint16_t SetUpkeep::published_after(const RecordedWorker& worker) const {
  return unsaved_version(worker) != nullptr ? residents_.find(worker.id)->seen.published_after : 0;
}

// After a recovery, only once it has published since. A disk that returns can so tell whether its
// own copies are still the latest.
bool SetUpkeep::needs_writer(const RecordedWorker& worker) const {
  return std::max(worker.written_after, published_after(worker)) >=
         short_count_of_recoveries(record_.current().entry);
}

// A version from before the recovery may be older than a stay that it lost. So that gets no writer,
// and is kept by a change of set.
bool SetUpkeep::needs_carrying(const RecordedWorker& worker) const {
  const Store::Version* version = needs_writer(worker) ? nullptr : unsaved_version(worker);
  return version != nullptr && store_.is_available(*version) &&
         (!saving_.is_carried(worker.id, version->stamp) ||
          published_after(worker) > worker.written_after);
}

// Whether it takes a new term to save again, even with the same members.
bool SetUpkeep::is_term_spent(const RecordedWorker& worker) const {
  const CopySet& set = worker.set;
  if (set.term == 0) return store_.find(worker.id, 0) != nullptr;
  const bool may_have_writer =
      record_.current().machines.find(worker.machine)->admitted != 0 && needs_writer(worker);
  return set.is_scattered() || saving_.is_term_over(worker.id) || needs_carrying(worker) ||
         (may_have_writer && !placement_.has_rightful_writer(worker.id)) ||
         std::ranges::any_of(set.members(), [&](MachineId one) {
           return !placement_.is_named(set, one) ||
                  (one == context_.self && !store_.marks().is_open(worker.id, set.term));
         });
}

SetUpkeep::Need SetUpkeep::need_of(const RecordedWorker& worker,
                                   const Placement::Machines& best) const {
  if (is_term_spent(worker)) return Need::repair;
  if (worker.set.term == 0) return Need::none;
  if (worker.set.size != placement_.wanted()) return Need::repair;
  // A copy that cannot be read stops no save.
  Need need = has_lost_some(worker) || has_surplus(worker) ? Need::improvement : Need::none;
  for (const MachineId member : worker.set.members()) {
    if (is_among(best.span(), member)) continue;
    if (!is_usable(worker, member, false)) return Need::repair;
    need = Need::improvement;
  }
  return need;
}

bool SetUpkeep::is_turn(const RecordedWorker& worker, const Care& care) const {
  const Time waited = context_.now - care.need_since;
  if (has_lost_some(worker) || has_surplus(worker)) return true;
  if (care.need == Need::improvement)
    return leads(worker) && waited >= care.hold_down && !store_.is_closing();
  return leads(worker) || waited >= 2 * care.hold_down || store_.is_closing();
}

// A change that cannot end is not begun, since its seal would stop saves that may yet go on.
Impasse SetUpkeep::impasse_of(const RecordedWorker& worker, const Placement::Machines& best) const {
  const FleetRecord& record = record_.current();
  if (!record_.hears_enough_witnesses() || !record_.is_named()) return lack_of_witnesses();
  std::vector<MachineId> awaited;
  if (best.count < placement_.wanted()) {
    for (const RecordedMachine& machine : record.machines) {
      if (!machine.retired && !is_among(best.span(), machine.id)) awaited.push_back(machine.id);
    }
    return Impasse::of(StateObstacle::too_few_machines, awaited);
  }
  for (const MachineId member : record.members_of(worker.set)) {
    const bool may_answer = placement_.may_answer(member, kLongAgo);
    if (may_answer && placement_.is_named(worker.set, member)) return {};
    if (!may_answer && !record.machines.find(member)->written_off) awaited.push_back(member);
  }
  return awaited.empty() ? Impasse{} : Impasse::of(StateObstacle::set_out_of_reach, awaited);
}

void SetUpkeep::review(WorkerId subject) {
  const RecordedWorker* worker = record_.current().workers.find(subject);
  if (worker == nullptr || !has_part_in(*worker)) {
    cares_.erase(subject);
    return;
  }
  Care& care = cares_[subject];
  if (care.term != worker->set.term) care = {worker->set.term};
  const bool has_log = store_.has_log(subject);
  if (changes_.is_changing(subject)) {
    // The member has come back.
    if (has_log && care.need == Need::repair && need_of(*worker, choose(*worker)) == Need::none)
      changes_.cancel_rehearsal(subject);
    return;
  }
  const Placement::Machines best = choose(*worker);
  if (const Need need = need_of(*worker, best); std::exchange(care.need, need) != need) {
    care.need_since = context_.now;
    care.hold_down = context_.jitter(tuning_.change_hold_down);
  }
  care.impasse = care.need != Need::none ? impasse_of(*worker, best) : Impasse{};
  if (care.need != Need::repair && !has_log && context_.now >= trial_at_ &&
      saving_.is_overdue(subject))
    return try_others(*worker);
  if (care.need == Need::none || care.impasse || context_.now < care.retry_at ||
      !is_turn(*worker, care) || !changes_.has_room_for(worker->set) || record_.has_regressed()) {
    return;
  }
  changes_.begin(
      {.subject = subject,
       .members = best,
       .members_for_log = care.need == Need::repair ? keep_usable_members(*worker, best) : best,
       .rehearses = care.need == Need::improvement || (has_log && !is_term_spent(*worker)),
       .asks_witnesses = !is_term_spent(*worker),
       .has_writer = needs_writer(*worker),
       .published_after = needs_carrying(*worker) ? published_after(*worker) : std::uint16_t{0},
       .patience = tuning_.slow_after << care.timeouts});
}

// Only another machine can show whether the members are slow, or this machine's link is.
void SetUpkeep::try_others(const RecordedWorker& worker) {
  const auto [least, most] = tuning_.slow_rest;
  const bool is_relapse = context_.now - trial_at_ < most;
  trial_rest_ = is_relapse ? std::clamp(4 * trial_rest_, least, most) : least;
  trial_at_ = context_.now + trial_rest_;
  const Placement::Machines others = placement_.around(worker.machine, [&](MachineId one) {
    return one != context_.self && !is_among(worker.set.members(), one) &&
           is_usable(worker, one, false);
  });
  if (others.count < kSetSize - 1 || !changes_.has_room_for(worker.set)) return;
  // It copies one worker's state, where each member has those of all.
  const auto workers = static_cast<Time>(std::min<std::size_t>(saving_.count_waiting(), 4));
  changes_.begin({.subject = worker.id,
                  .members = {1, others.items},
                  .rehearses = true,
                  .is_trial = true,
                  .patience = tuning_.slow_after / 2 / workers});
}

void SetUpkeep::on_end(WorkerId subject, SetChanges::End how, const SetReading& reading) {
  using enum SetChanges::End;
  constexpr std::uint8_t kMostDoublings = 7;
  // Another may have been waiting for room.
  for (const auto& [other, care] : cares_) {
    if (care.need != Need::none) look_at(other);
  }
  if (how == outrun) trial_at_ = trial_rest_ = 0;
  if (how == outrun || how == no_quicker) has_trial_failed_ = how == no_quicker;
  const auto found = cares_.find(subject);
  if (found == cares_.end() || how == superseded) return;
  Care& care = found->second;
  if (care.need == Need::none) return;
  care.hindrance = how == undecided ? lack_of_witnesses() : Impasse{};
  if (how == unreadable) {
    care.hindrance = Impasse::of(
        StateObstacle::set_out_of_reach,
        reading.unheard().empty() ? reading.set().members() : std::span(reading.unheard()));
  }
  if (how == timed_out && care.timeouts < kMostDoublings) ++care.timeouts;
  if (care.failures < kMostDoublings) ++care.failures;
  care.retry_at = context_.now + context_.jitter(4 * kMillisecond << care.failures);
  if (care.need == Need::improvement) care.need_since = context_.now;
}

void SetUpkeep::serve() {
  changes_.serve();
  if (due_.empty()) return;
  for (const WorkerId subject : std::exchange(due_, {})) review(subject);
}

void SetUpkeep::tick() {
  changes_.review();
  const bool reviews_all = context_.now >= review_at_;
  if (reviews_all) {
    review_at_ = context_.now + std::max(tuning_.set_review_gap,
                                         std::ssize(cares_) * tuning_.review_gap_for_each_set);
    placement_.review_anchors();
  }
  for (const auto& [subject, care] : cares_) {
    if (reviews_all || (care.need == Need::repair && !care.impasse)) look_at(subject);
  }
  serve();
  if (context_.now - reported_at_ >= std::ssize(cares_) * tuning_.report_gap_for_each_set)
    report_now();
}

void SetUpkeep::report_now() {
  if (std::exchange(reported_at_, context_.now) != context_.now) report();
}

bool SetUpkeep::leave() {
  for (const auto& [subject, care] : cares_) look_at(subject);
  serve();
  return changes_.is_idle() && std::ranges::none_of(cares_, [](const auto& entry) {
           return entry.second.need == Need::repair && !entry.second.impasse;
         });
}

}  // namespace hearsay
