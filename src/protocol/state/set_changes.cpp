#include "protocol/state/set_changes.hpp"

namespace hearsay {

void SetChanges::begin(const Plan& plan) {
  HEARSAY_ASSERT(!is_changing(plan.subject));
  Change& change =
      changes_[plan.subject] = {plan, record_.current().workers.find(plan.subject)->owner};
  change.reading = SetReading(record_.current(), placement_.set_of(plan.subject));
  read(change);
}

void SetChanges::cancel_rehearsal(WorkerId subject) {
  Change& change = changes_.at(subject);
  if (change.plan.rehearses && !change.plan.is_trial) end(change, End::superseded);
}

void SetChanges::end(Change& change, End how) {
  questions_.end(change.question);
  const auto ended = changes_.extract(change.plan.subject);
  on_end_(ended.key(), how, ended.mapped().reading);
}

void SetChanges::ask(Change& change, Step step, StateQuestion::Purpose purpose) {
  questions_.end(change.question);
  change.step = step;
  change.give_up_at = kEndOfTime;
  change.step_began_at = context_.now;
  const StateQuestion question{.subject = change.plan.subject,
                               .term = change.reading.set().term,
                               .purpose = purpose,
                               .incarnation = StateQuestion::kNoVersion,
                               .goals = change.goals};
  change.question = questions_.begin(question, [this, &change](MachineId one, const auto* answer) {
    change.step == Step::reading ? on_read(change, one, answer) : on_copied(change, one, answer);
  });
}

// This machine is asked too, since it may have versions that it has not yet been able to save.
void SetChanges::read(Change& change) {
  using Purpose = StateQuestion::Purpose;
  if (!change.plan.rehearses && std::exchange(change.plan.asks_witnesses, false)) {
    questions_.end(std::exchange(change.question, 0));
    change.step = Step::confirming;
    change.give_up_at = context_.now + context_.tuning.state.answer_timeout;
    change.confirmation = record_.ask_if_latest(change.give_up_at);
    return;
  }
  change.reading = SetReading(record_.current(), change.reading.set());
  change.goals = {};
  change.passed_over.reset();
  ask(change, Step::reading, change.plan.rehearses ? Purpose::read : Purpose::seal);
  questions_.ask(change.question, context_.self);
  questions_.ask_members(change.question, change.reading);
}

void SetChanges::on_read(Change& change, MachineId machine, const StateAnswer* answer) {
  answer != nullptr ? change.reading.note(record_.current(), machine, answer->stock)
                    : change.reading.note_silence(record_.current(), machine);
  if (answer != nullptr && machine != context_.self &&
      answer->stock.standing >= Stock::Standing::sealed &&
      record_.current().is_named(change.reading.set(), machine, answer->stock.life)) {
    change.has_other_told = true;
    for (const Stock::Version& one : answer->stock.versions.span())
      change.of_others.add({one.stamp});
  }
  judge_reading(change);
}

// Only one machine's, since what one lacks may be what another's unsaved rewrite has outlived.
void SetChanges::leave_lone_commit(Change& change) {
  for (const Sighting& goal : change.reading.available().span()) {
    const std::optional<MachineId> holder = change.reading.lone_holder(goal.stamp.incarnation);
    if (!holder || holder == context_.self) continue;
    change.passed_over = holder;
    change.goals = change.reading.available_without(*holder);
    return;
  }
}

void SetChanges::judge_reading(Change& change) {
  if (change.is_thrifty &&
      context_.now - change.step_began_at < context_.tuning.state.straggler_timeout &&
      questions_.awaits_any(change.question,
                            [&](MachineId one) { return placement_.has_route(one); }))
    return;
  if (questions_.awaits_any(change.question, [&](MachineId one) { return one == context_.self; }))
    return;
  // The set may have those already, even by a change of this machine's whose outcome it missed.
  const WorkerId subject = change.plan.subject;
  if (saving_.is_left_behind(subject) &&
      change.reading.set().moves == record_.current().workers.find(subject)->moves) {
    saving_.on_handed_over(subject, change.of_others);
    if (!saving_.is_left_behind(subject)) return end(change, End::superseded);
    if (change.plan.rehearses && !change.has_other_told &&
        questions_.awaits_any(change.question, [](MachineId) { return true; }))
      return;
  }
  if (change.reading.can_be_copied()) {
    change.goals = change.reading.available();
    if (change.is_thrifty) leave_lone_commit(change);
    if (change.reading.has_log()) change.plan.members = change.plan.members_for_log;
    copy(change);
  } else if (!questions_.awaits_any(change.question, [](MachineId) { return true; })) {
    end(change, End::unreadable);
  }
}

void SetChanges::copy(Change& change) {
  using Purpose = StateQuestion::Purpose;
  change.ready.clear();
  change.have_goals_risen = false;
  ask(change, Step::copying, change.plan.rehearses ? Purpose::rehearse : Purpose::take);
  for (const MachineId member : change.plan.members.span()) {
    if (!questions_.ask(change.question, member)) return end(change, End::passed_over);
  }
}

// Saves wait for one of the old members, though a newcomer has quickly got everything. That is as
// good as a trial. Only a first attempt goes by it, since there may be no other machine.
bool SetChanges::has_outrun_a_member(const Change& change) const {
  const Time slow_after = context_.tuning.state.slow_after;
  if (change.plan.rehearses || change.reading.has_log() || change.plan.patience > slow_after ||
      change.ready.size() + 1 != change.plan.members.count ||
      context_.now - change.step_began_at > slow_after / 16)
    return false;
  const auto is_new = [&](MachineId one) {
    return !record_.current().includes(change.reading.set(), one);
  };
  const auto newcomers = std::ranges::count_if(change.plan.members.span(), is_new);
  return newcomers != 0 && saving_.is_waiting(change.plan.subject) &&
         std::ranges::count_if(change.ready, is_new, &AdmittedMachine::id) == newcomers;
}

void SetChanges::on_copied(Change& change, MachineId machine, const StateAnswer* answer) {
  const WorkerId subject = change.plan.subject;
  const FleetRecord& record = record_.current();
  if (answer != nullptr && answer->compliance == Compliance::outdated)
    return end(change, End::failed);
  if (answer == nullptr || answer->compliance == Compliance::unable ||
      !record.is_named(machine, answer->stock.life)) {
    placement_.pass_over(machine, subject, Placement::Fault::refuses);
    return end(change, End::passed_over);
  }
  change.ready.push_back({machine, record.machines.find(machine)->admitted});
  // An unsaved version that only this member has would be fetched, yet have no writer to spread it.
  for (const Stock::Version& one : answer->stock.versions.span()) {
    if (one.is_available && machine != placement_.home_of(subject) && machine != change.passed_over)
      change.have_goals_risen |= change.goals.add({one.stamp, one.length, machine});
  }
  if (has_outrun_a_member(change))
    change.give_up_at = change.step_began_at + context_.tuning.state.slow_after / 2;
  if (change.ready.size() < change.plan.members.count) return;
  if (change.plan.is_trial) return end_trial(change);
  if (std::exchange(change.plan.rehearses, false)) {
    // From the seal on, saves wait.
    change.plan.patience = context_.tuning.state.slow_after;
    return read(change);
  }
  if (change.have_goals_risen && !std::exchange(change.has_copied_before, true))
    return copy(change);
  propose(change);
}

// The worker's machine is the writer even if it is away, so that it can save as soon as it is back.
void SetChanges::propose(Change& change) {
  const WorkerId subject = change.plan.subject;
  const RecordedWorker& worker = *record_.current().workers.find(subject);
  const RecordedMachine& home = *record_.current().machines.find(worker.machine);
  ReplaceSet replacement{subject, change.reading.set().term, {}, {}, worker.moves};
  for (const MachineId member : change.plan.members.span())
    replacement.members.push_back(*std::ranges::find(change.ready, member, &AdmittedMachine::id));
  if (change.plan.has_writer && home.admitted != 0) replacement.writer = {home.id, home.admitted};
  replacement.published_after = change.plan.published_after;
  change.step = Step::proposing;
  const Time deadline = context_.now + context_.tuning.state.answer_timeout;
  record_.propose(std::move(replacement), deadline,
                  [this, subject, deadline, question = change.question,
                   goals = change.goals](const ChangeOutcome& outcome) {
                    if (outcome.kind == ChangeOutcome::Kind::made) {
                      ++context_.metrics.sets_changed;
                      saving_.on_set_made(subject, goals);
                    }
                    const auto found = changes_.find(subject);
                    if (found != changes_.end() && found->second.question == question)
                      end(found->second,
                          outcome.kind == ChangeOutcome::Kind::unknown && context_.now >= deadline
                              ? End::undecided
                              : End::failed);
                  });
}

void SetChanges::end_trial(Change& change) {
  saving_.pass_over_late_members(change.plan.subject, context_.tuning.state.slow_after);
  end(change, End::outrun);
}

Time SetChanges::last_progress(const Change& change) const {
  Time last = change.step_began_at;
  for (const MachineId member : change.plan.members.span()) {
    if (change.step == Step::copying &&
        std::ranges::count(change.ready, member, &AdmittedMachine::id) == 0)
      last = std::max(last, placement_.pulling_at(member, change.plan.subject));
  }
  return last;
}

void SetChanges::time_out(Change& change) {
  if (change.plan.is_trial) return end(change, End::no_quicker);
  // If saves are slow too, and no other machine has finished, the slow link may be this one's.
  const bool is_own_fault =
      saving_.patience(change.plan.subject) > context_.tuning.state.slow_after &&
      std::ranges::all_of(change.ready,
                          [&](const AdmittedMachine& one) { return one.id == context_.self; });
  for (const MachineId member : change.plan.members.span()) {
    if (change.step == Step::copying && !is_own_fault &&
        std::ranges::count(change.ready, member, &AdmittedMachine::id) == 0)
      placement_.pass_over(member, change.plan.subject, Placement::Fault::is_slow);
  }
  end(change, End::timed_out);
}

void SetChanges::serve() {
  for (auto& [subject, change] : changes_) {
    if (change.step == Step::confirming && record_.is_confirmed(change.confirmation)) read(change);
  }
}

void SetChanges::review() {
  for (auto next = changes_.begin(); next != changes_.end();) {
    Change& change = (next++)->second;
    // A first term is 0 also for a worker that a recovery has lost, or that has taken its column.
    const RecordedWorker* worker = record_.current().workers.find(change.plan.subject);
    if (worker == nullptr || worker->owner != change.owner ||
        worker->set.term != change.reading.set().term) {
      end(change, End::superseded);
    } else if (change.step == Step::confirming) {
      if (context_.now > change.give_up_at) end(change, End::undecided);
    } else if (change.step == Step::copying && change.reading.has_log() && !change.is_thrifty &&
               !placement_.is_writer(change.plan.subject) &&
               context_.now - change.step_began_at > context_.tuning.state.slow_after / 2) {
      change.is_thrifty = true;
      read(change);
    } else if (change.step == Step::reading && change.is_thrifty &&
               change.reading.can_be_copied() &&
               !questions_.awaits_any(change.question,
                                      [&](MachineId one) { return one == context_.self; })) {
      judge_reading(change);
    } else if (change.step != Step::proposing) {
      const Time waited = context_.now - last_progress(change);
      if (context_.now > change.give_up_at ||
          (waited > change.plan.patience &&
           (change.plan.is_trial || waited > saving_.patience(change.plan.subject))))
        time_out(change);
    }
  }
}

}  // namespace hearsay
