#include "protocol/state/intake.hpp"

namespace hearsay {

void Intake::pull(WorkerId subject, const Sighting& goal) {
  const EntryNumber term = placement_.set_of(subject).term;
  const std::uint64_t number = questions_.begin(
      {.subject = subject, .incarnation = goal.stamp.incarnation},
      [=, this](MachineId, const StateAnswer* answer) { on_pulled(subject, term, goal, answer); });
  pulls_[{{subject, goal.stamp.incarnation}, goal.machine}] = {
      number, context_.now + context_.tuning.state.straggler_timeout};
  questions_.ask(number, goal.machine, context_.plan.geometry.state.max_state_bytes);
}

bool Intake::may_pull_from(MachineId machine) const {
  const auto is_in_the_way = [&](const auto& one) {
    return one.first.second == machine || context_.now <= one.second.due_by;
  };
  return std::cmp_less(std::ranges::count_if(pulls_, is_in_the_way), kMostPulls);
}

void Intake::on_pulled(WorkerId subject, EntryNumber term, const Sighting& goal,
                       const StateAnswer* answer) {
  const Source source{{subject, goal.stamp.incarnation}, goal.machine};
  questions_.end(pulls_.extract(source).mapped().question);
  bool is_taken = false;
  if (answer != nullptr && answer->stamp >= goal.stamp) {
    const auto admit = std::bind_front(&Intake::put, this, subject, term,
                                       Sighting{answer->stamp, 0, goal.machine}, answer->kind);
    if (!answer->kind.is_head) {
      is_taken = admit(answer->bytes) == Store::Verdict::kept;
    } else if (SharedHead head = share_head(answer->bytes)) {
      is_taken = gate_.hold(subject, answer->stamp, std::move(head), goal.machine, admit);
    }
  }
  if (!is_taken) failed_at_[source] = context_.now;
  on_progress_();
}

Store::Verdict Intake::put(WorkerId subject, EntryNumber term, const Sighting& pulled,
                           VersionKind kind, Bytes bytes) {
  const Store::Verdict verdict =
      store_.put(subject, pulled.stamp, kind, bytes, Store::Source::peer);
  if (verdict != Store::Verdict::kept) return verdict;
  if (store_.marks().is_promised_beyond(subject, placement_.marked_term(subject)) ||
      placement_.set_of(subject).term != term) {
    late_pulls_[subject] = term;
  } else {
    note_stray(subject, pulled.machine);
  }
  return verdict;
}

void Intake::note_stray(WorkerId subject, MachineId source) {
  const CopySet set = placement_.set_of(subject);
  if (std::ranges::count(set.members(), context_.self) != 0 &&
      !(placement_.has_rightful_writer(subject) && set.writer == source))
    strays_[subject] = {set.term, context_.now};
}

std::optional<Compliance> Intake::pursue(WorkerId subject, const Sighting& goal, Time came_at) {
  const Store::Key key{subject, goal.stamp.incarnation};
  const Store::Version* version = store_.find(key.first, key.second);
  if (version != nullptr ? version->synced() >= goal.stamp : store_.is_obsolete(key))
    return Compliance::done;
  if (store_.has(subject, goal.stamp)) return std::nullopt;
  // It is missing, and only a rehearsal leaves it in the way.
  if (version != nullptr && version->stamp > goal.stamp &&
      !(version->stand_in.known() && version->stand_in <= goal.stamp))
    return Compliance::done;
  if (gate_.failure(key) == LogGate::Failure::unable) return Compliance::unable;
  if (gate_.is_busy(key))
    return gate_.failure(key) ? std::optional(Compliance::outdated) : std::nullopt;
  const auto failure = failed_at_.find({key, goal.machine});
  if ((failure != failed_at_.end() && failure->second >= came_at) ||
      !placement_.may_answer(goal.machine, context_.now)) {
    return Compliance::outdated;
  }
  const auto pulled = pulls_.find({key, goal.machine});
  const bool is_pulled = pulled != pulls_.end();
  if (is_pulled ? context_.now > pulled->second.due_by : !may_pull_from(goal.machine))
    return std::nullopt;
  // Asking also keeps the room for one that is on its way.
  const Store::Verdict room =
      store_.ask_room(subject, goal.stamp, goal.length, Store::Source::peer);
  if (room == Store::Verdict::full) return Compliance::unable;
  if (room == Store::Verdict::kept && !is_pulled) pull(subject, goal);
  return std::nullopt;
}

// The goals cover all that was saved. A missing version beyond them could never be made good, but
// until they are synced it is this disk's only copy.
std::vector<Store::Key> Intake::unsaved_and_missing(const StateQuestion& question) const {
  std::vector<Store::Key> keys;
  for (const auto& [key, version] : store_.versions_of(question.subject)) {
    if (version.is_missing() && version.stamp > question.goals.of(key.second).stamp)
      keys.push_back(key);
  }
  return keys;
}

std::optional<Compliance> Intake::pursue(const StateQuestion& question, Time came_at,
                                         RecordService::Question& confirmation) {
  const WorkerId subject = question.subject;
  if (!store_.takes_copies() || subject >= context_.columns) return Compliance::unable;
  const EntryNumber term = placement_.set_of(subject).term;
  const EntryNumber marked_term = std::max(question.term, placement_.marked_term(subject));
  store_.marks().forget_between(subject, marked_term, record_.current().entry);
  if (term > question.term || store_.marks().of(subject).term > marked_term)
    return Compliance::outdated;
  if (term < question.term || !record_.is_named() || !store_.is_open() ||
      !store_.knows_owner(subject, term, question.owner)) {
    if (context_.now - came_at < context_.tuning.state.straggler_timeout) return std::nullopt;
    return Compliance::unable;
  }
  const bool is_binding = question.purpose == StateQuestion::Purpose::take;
  // This machine has lost part of what it promised, and may already be in the next set. If so, the
  // goals may have been read from members that had dropped their copies.
  const bool has_lost = store_.marks().of(subject).is_whole == 0 || store_.misses_any(subject);
  if (is_binding && has_lost && store_.marks().is_promised_beyond(subject, marked_term)) {
    const Time deadline = came_at + context_.tuning.state.answer_timeout;
    if (confirmation == 0) confirmation = record_.ask_if_latest(deadline);
    if (!record_.is_confirmed(confirmation))
      return context_.now < deadline ? std::nullopt : std::optional(Compliance::outdated);
  }
  const auto unsaved = is_binding ? unsaved_and_missing(question) : std::vector<Store::Key>();
  for (const Store::Key& key : unsaved) {
    if (const Stamp saved = question.goals.of(key.second).stamp; saved.known())
      store_.admit_stand_in(key, saved);
  }
  bool has_all = true;
  for (const Sighting& goal : question.goals.span()) {
    if (is_binding && !store_.has(subject, goal.stamp)) gate_.make_way_for(subject, goal.stamp);
    const std::optional<Compliance> result = pursue(subject, goal, came_at);
    if (result && result != Compliance::done) return result;
    has_all = has_all && result;
  }
  if (!has_all ||
      (is_binding && (store_.is_taking_over(subject) || store_.is_erasing_foreign(subject)))) {
    pursued_at_[subject] = context_.now;
    return std::nullopt;
  }
  for (const Store::Key& key : unsaved) store_.forget_missing(key);
  if (is_binding && has_surplus(subject)) late_pulls_.erase(subject);
  if (is_binding) store_.marks().promise(subject, marked_term);
  return Compliance::done;
}

bool Intake::has_surplus(WorkerId subject) const {
  const auto found = late_pulls_.find(subject);
  return found != late_pulls_.end() && found->second != placement_.set_of(subject).term &&
         !placement_.is_writer(subject);
}

void Intake::tick() {
  std::erase_if(strays_, [&](const auto& one) {
    const auto& [subject, stray] = one;
    if (stray.term != placement_.set_of(subject).term) return true;
    if (context_.now - stray.got_at < 2 * context_.tuning.state.slow_after || is_under_way(subject))
      return false;
    if (!placement_.is_writer(subject)) late_pulls_[subject] = 0;
    return true;
  });
  std::erase_if(late_pulls_, [&](const auto& one) {
    // The next term's writer spreads all that it has.
    return store_.find(one.first, 0) == nullptr ||
           (one.second != placement_.set_of(one.first).term && placement_.is_writer(one.first));
  });
  const auto is_old = [&](const auto& one) { return context_.now - one.second > kSecond; };
  std::erase_if(failed_at_, is_old);
  std::erase_if(pursued_at_, is_old);
}

}  // namespace hearsay
