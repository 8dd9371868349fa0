#include "protocol/state/lookups.hpp"

namespace hearsay {

void Lookups::begin(LookupUser& user, std::uint64_t number, WorkerId subject,
                    Incarnation incarnation, std::size_t most_bytes) {
  begin_round(lookups_[number] = {&user, number, subject, incarnation, most_bytes});
}

void Lookups::cancel(std::uint64_t number) {
  if (const auto lookup = lookups_.extract(number)) questions_.end(lookup.mapped().round.question);
}

// The one that most likely has the best version, and is nearest.
std::optional<MachineId> Lookups::first_giver(const Lookup& lookup, const CopySet& set) const {
  // The stocks then show which.
  if (lookup.passed_over) return std::nullopt;
  if (placement_.may_answer(lookup.round.home, context_.now)) return lookup.round.home;
  if (record_.current().includes(set, context_.self)) return context_.self;
  for (const MachineId member : set.members()) {
    if (placement_.is_present(member) && placement_.has_route(member)) return member;
  }
  return std::nullopt;
}

// After a restart, the agent's record can lack the move by which the worker runs here.
bool Lookups::has_earlier_writer(WorkerId subject, const CopySet& set) const {
  if (!set.has_writer) return false;
  const Latch<Permit>* place = context_.view.permit(subject);
  const Permit permit = place != nullptr ? place->load() : Permit();
  return !placement_.has_rightful_writer(subject) ||
         (permit.phase == Phase::running && permit.stay > set.moves);
}

void Lookups::begin_round(Lookup& lookup) {
  const CopySet set = placement_.set_of(lookup.subject);
  if (!questions_.has_room_for(set)) return;
  // The worker may resume from this answer, so its earlier machine must save nothing after it.
  const bool seals = has_earlier_writer(lookup.subject, set);
  const StateQuestion question{
      .subject = lookup.subject,
      .term = set.term,
      .purpose = seals ? StateQuestion::Purpose::seal : StateQuestion::Purpose::read,
      .incarnation = lookup.incarnation};
  Round& round = lookup.round;
  round.question = questions_.begin(question, [this, &lookup](MachineId one, const auto* answer) {
    on_answer(lookup, one, answer);
  });
  round.began_at = context_.now;
  round.owner = placement_.owner_of(lookup.subject);
  round.home = placement_.home_of(lookup.subject);
  round.reading = SetReading(record_.current(), set);
  if (lookup.subject != kRecordSubject) round.giver = first_giver(lookup, set);
  if (round.giver) questions_.ask(round.question, *round.giver, lookup.most_bytes);
  questions_.ask_members(round.question, round.reading);
  round.earlier_homes = placement_.earlier_homes(lookup.subject);
  for (const MachineId one : round.earlier_homes.span()) questions_.ask(round.question, one);
  watched_.insert(lookup.number);
}

void Lookups::start_again(Lookup& lookup, Time delay) {
  questions_.end(lookup.round.question);
  lookup.round = {.began_at = context_.now + delay};
  if (delay == 0) begin_round(lookup);
}

void Lookups::take_answer(Lookup& lookup, MachineId machine, const StateAnswer& answer) {
  Round& round = lookup.round;
  Found& found = lookup.found;
  if (machine == lookup.passed_over)
    return round.reading.note_standing(record_.current(), machine, answer.stock);
  round.reading.note(record_.current(), machine, answer.stock);
  found.newer =
      std::max({found.newer, answer.newer, round.reading.known().of(lookup.incarnation).stamp});
  if (answer.last.incarnation == lookup.incarnation) found.last = std::max(found.last, answer.last);
  for (const Stock::Version& version : answer.stock.versions.span()) {
    if (!version.has_synced || version.stamp.incarnation != answer.stamp.incarnation) continue;
    const Synced synced{machine, {version.stamp.incarnation, version.synced_event}};
    const auto all = std::span(round.synced.items).first(round.synced.count);
    auto place = std::ranges::find(all, machine, &Synced::machine);
    if (place == all.end() && all.size() == round.synced.items.size())
      place = std::ranges::min_element(all, {}, &Synced::stamp);
    if (place == all.end()) {
      round.synced.push(synced);
    } else if (place->stamp < synced.stamp) {
      *place = synced;
    }
  }
  const bool fits = answer.length <= lookup.most_bytes;
  const bool is_better =
      answer.stamp > found.stamp || (answer.stamp == found.stamp && machine == round.home);
  if (!answer.stamp.known() || !is_better || (fits && answer.bytes.size() != answer.length)) return;
  found.stamp = answer.stamp;
  found.source = machine;
  found.length = answer.length;
  found.kind = answer.kind;
  if (fits) lookup.user->on_bytes(lookup.number, answer.bytes);
}

void Lookups::on_answer(Lookup& lookup, MachineId machine, const StateAnswer* answer) {
  Round& round = lookup.round;
  answer != nullptr ? take_answer(lookup, machine, *answer)
                    : round.reading.note_silence(record_.current(), machine);
  if (round.giver == machine) round.giver.reset();
  advance(lookup);
}

std::optional<Impasse> Lookups::judge(Lookup& lookup) {
  Round& round = lookup.round;
  const SetReading& reading = round.reading;
  const Time waited = context_.now - round.began_at;
  if (waited < tuning_.answer_timeout && questions_.awaits_any(round.question, [&](MachineId one) {
        return std::ranges::count(round.earlier_homes.span(), one) != 0;
      }))
    return std::nullopt;
  if (reading.are_all_open()) return Impasse{};
  if (!reading.is_enough()) {
    if (waited < tuning_.answer_timeout &&
        questions_.awaits_any(round.question, [](MachineId) { return true; }))
      return std::nullopt;
    return Impasse::of(StateObstacle::set_out_of_reach, reading.unheard());
  }
  // The rest may spare the witnesses a question, and they count as copies.
  const bool awaits_more = questions_.awaits_any(
      round.question, [&](MachineId one) { return placement_.has_route(one); });
  if (awaits_more && waited < tuning_.straggler_timeout / 2) return std::nullopt;
  if (!lookup.user->must_be_sure()) return Impasse{};
  const bool has_record = record_.current().entry != 0;
  if (round.confirm_by == 0) round.confirm_by = context_.now + tuning_.answer_timeout;
  // Only now: members that a later set has replaced may have dropped their copies.
  if (round.confirmation == 0 && has_record)
    round.confirmation = record_.ask_if_latest(round.confirm_by);
  if (round.confirmation != 0 && record_.is_confirmed(round.confirmation)) {
    if (awaits_more && waited < tuning_.straggler_timeout) return std::nullopt;
    return Impasse{};
  }
  if (context_.now < round.confirm_by &&
      (record_.hears_enough_witnesses() || placement_.may_find_routes(round.began_at))) {
    watched_.insert(lookup.number);
    return std::nullopt;
  }
  return Impasse::of(has_record ? StateObstacle::too_few_witnesses : StateObstacle::no_record,
                     record_.witnesses_in_the_way());
}

void Lookups::advance(Lookup& lookup) {
  Round& round = lookup.round;
  if (round.question == 0) {
    if (context_.now >= round.began_at) begin_round(lookup);
    return;
  }
  // Bytes that are on their way are waited for, or over a slow link none might ever arrive.
  const bool is_outdated = !round.reading.are_all_open() &&
                           (placement_.set_of(lookup.subject).term != round.reading.set().term ||
                            placement_.owner_of(lookup.subject) != round.owner ||
                            placement_.home_of(lookup.subject) != round.home);
  const std::optional<Impasse> verdict = is_outdated ? std::nullopt : judge(lookup);
  if (round.giver) return;
  if (is_outdated) return start_again(lookup);
  if (const Sighting best = round.reading.available().of(lookup.incarnation);
      best.stamp > lookup.found.stamp && lookup.setbacks <= kSetSize) {
    if (round.expected <= lookup.found.stamp &&
        questions_.ask(round.question, best.machine, lookup.most_bytes)) {
      round.giver = best.machine;
      round.expected = best.stamp;
      return;
    }
    ++lookup.setbacks;
    return start_again(lookup);
  }
  if (!verdict) return;
  if (lookup.subject == kRecordSubject) {
    lookup.found.stamp = {record_.current().lineage, record_.current().entry};
    return finish(lookup, *verdict);
  }
  if (verdict->obstacle == StateObstacle::set_out_of_reach && round.reading.awaits_scan())
    return start_again(lookup, tuning_.set_review_gap);
  // A copy can reach the disk before the entry that names its set, so a new agent may have one that
  // its record knows nothing of. The answer stays unsure.
  if (*verdict && !lookup.found.stamp.known() && lookup.passed_over != context_.self &&
      !std::exchange(round.has_looked_here, true) &&
      questions_.ask(round.question, context_.self, lookup.most_bytes)) {
    round.giver = context_.self;
    return;
  }
  if (*verdict || !awaits_lone_commit(lookup)) finish(lookup, *verdict);
}

// If the members soon have what was newest at first, its pages come at a useful pace. Otherwise the
// lookup starts again without that machine. This machine's own is given up only with its disk.
bool Lookups::awaits_lone_commit(Lookup& lookup) {
  const SetReading& reading = lookup.round.reading;
  const std::optional<MachineId> holder = reading.lone_holder(lookup.incarnation);
  if (!holder || lookup.passed_over || !lookup.user->needs_pages()) return false;
  const Stamp newest = reading.known().of(lookup.incarnation).stamp;
  if (!lookup.lone_commit.known()) {
    lookup.lone_commit = newest;
    lookup.lone_since = context_.now;
  }
  const bool is_here = holder == context_.self;
  if (reading.available().of(lookup.incarnation).stamp == newest &&
      (is_here ||
       reading.available_without(*holder).of(lookup.incarnation).stamp >= lookup.lone_commit))
    return false;
  const Time waited = context_.now - lookup.lone_since;
  if (waited >= (is_here ? tuning_.disk_patience : tuning_.slow_after)) {
    // A fetch would still find the log, and its reader the published state, so neither would do.
    const Stamp instead = reading.available_without(*holder).of(lookup.incarnation).stamp;
    if (instead.known() && !reading.is_of_log(instead.incarnation)) return false;
    lookup.passed_over = holder;
  }
  lookup.found = {};
  start_again(lookup, lookup.passed_over ? 0 : waited / 4 + 1);
  return true;
}

void Lookups::note_seen(WorkerId subject, Stamp stamp) {
  if (!stamp.known() || subject >= context_.columns) return;
  if (subject >= last_seen_.size()) {
    if (!context_.plan.has_subject_notes) return;
    last_seen_.reserve(context_.columns);
    last_seen_.resize(context_.columns);
  }
  Stamp& seen = last_seen_[subject];
  if (stamp.incarnation != seen.incarnation || stamp > seen) seen = stamp;
}

void Lookups::finish(Lookup& lookup, Impasse impasse) {
  const Round& round = lookup.round;
  Found found = lookup.found;
  note_seen(lookup.subject, std::max({found.stamp, found.last, found.newer}));
  // Until the worker has saved since a recovery, the later versions may be of a stay that was lost.
  const RecordedWorker* worker = record_.current().workers.find(lookup.subject);
  const bool is_one_history =
      worker == nullptr ||
      worker->written_after >= short_count_of_recoveries(record_.current().entry);
  if (lookup.incarnation != 0 && round.reading.is_outlived(lookup.incarnation)) {
    if (is_one_history) found = {.stamp = {}, .newer = {}, .last = found.last};
    if (found.stamp.known() && !impasse) impasse = {StateObstacle::set_out_of_reach};
  }
  if (found.newer <= found.stamp ||
      context_.view.is_bygone(lookup.subject, found.newer.incarnation))
    found.newer = {};
  found.impasse = impasse;
  found.is_log_damaged = !impasse && found.newer.known() && round.reading.is_log_damaged();
  if (!impasse && !found.stamp.known() && found.newer.known())
    found.impasse = Impasse::of(StateObstacle::set_out_of_reach, round.reading.set().members());
  const auto add_copy = [&](MachineId machine) {
    const auto has_it = [&](const Synced& one) {
      return one.machine == machine && one.stamp.incarnation == found.stamp.incarnation &&
             one.stamp >= found.stamp;
    };
    if (std::ranges::any_of(round.synced.span(), has_it) &&
        std::ranges::count(found.copies.span(), machine) == 0)
      found.copies.push(machine);
  };
  // In the set's order, and not in that of the answers.
  std::ranges::for_each(round.reading.set().members(), add_copy);
  std::ranges::for_each(round.synced.span(), add_copy, &Synced::machine);
  for (const Sighting& one : round.reading.known().span()) {
    if (!is_one_history || !round.reading.is_outlived(one.stamp.incarnation))
      found.incarnations.add(one.stamp.incarnation);
  }
  const std::uint64_t number = lookup.number;
  LookupUser& user = *lookup.user;
  cancel(number);
  user.on_found(number, found);
}

void Lookups::serve() {
  for (const std::uint64_t number : std::exchange(watched_, {})) {
    if (const auto found = lookups_.find(number); found != lookups_.end()) advance(found->second);
  }
}

void Lookups::tick() {
  for (const auto& [number, lookup] : lookups_) watched_.insert(number);
}

}  // namespace hearsay
