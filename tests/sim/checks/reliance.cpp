#include "sim/checks/reliance.hpp"

namespace hearsay::sim {
namespace {

// Besides its `feed_age`.
constexpr Time kMostReliableLag = 2 * kSecond;
constexpr Time kNoteGap = 250 * kMillisecond;
constexpr Time kInterestLasts = 10 * kSecond;
constexpr std::size_t kMostMoments = 24;

Time lag_of(const Ranking& ranking) {
  return kMostReliableLag + std::min(ranking[0].feed_age.count(), kRecovery);
}

}  // namespace

std::string describe_standings(const Computer& computer, WorkerId q) {
  const View view = *computer.view();
  const auto age = [&](Time then) {
    return seconds(computer.now() - std::min(then, computer.now()));
  };
  Standings all;
  if (q >= view.column_count() || !view.read_standings(q, all)) return "no standings";
  const Canvassed& canvass = all.canvass;
  std::string text = fmt::format(
      "newest {:x} as of {:.2f} s ago; m{} canvassed {:.2f} s ago, trusted {}, omitting {:x} and "
      "{:x}",
      all.newest, age(all.newest_at), canvass.clerk, age(canvass.at),
      view.trusts(canvass, computer.now()), canvass.omissions.unsure_below,
      canvass.omissions.unplaced);
  for (const Generation& one : all.kept()) {
    text += fmt::format("; {:x}:", one.incarnation);
    for (const Proof* proof : {&one.events, &one.sends}) {
      text += fmt::format(" floor {}, ceilings", static_cast<std::int64_t>(proof->floor));
      for (const Ceiling& ceiling : proof->ceilings)
        text += fmt::format(" {} ({:.3g} s)", ceiling.value, age(ceiling.at));
    }
    for (const Holding& held : one.listed())
      text += fmt::format(" w{}:{}/{}", WorkerId(held.worker), held.event, held.send_count);
  }
  return text;
}

Reliance::Moment Reliance::present() const {
  Moment moment{timeline_.now(), {}};
  for (const WorkerId worker : lives_.ids()) {
    for (const Lifetime* life : lives_.of(worker)) {
      if (life->endpoint != nullptr) moment.notes.push_back({life, life->row, life->read});
    }
  }
  return moment;
}

void Reliance::take_notes() {
  if (!past_.empty() && timeline_.now() - past_.back().at < kNoteGap) return;
  if (past_.size() == kMostMoments) past_.pop_front();
  past_.push_back(present());
}

const Reliance::Moment* Reliance::before(const Ranking& ranking) const {
  const auto later =
      std::ranges::upper_bound(past_, timeline_.now() - lag_of(ranking), {}, &Moment::at);
  return later != past_.begin() ? &*std::prev(later) : nullptr;
}

std::vector<const Reliance::Note*> Reliance::nameable(const Questioner& asker,
                                                      const FreshestOptions& options,
                                                      const Freshest& answer, const Moment* then) {
  const WorkerId q = answer.subject;
  const auto is_dated = [](const Ranking& one) {
    return one.empty() || one[0].feed_age.count() < kRecovery;
  };
  // Trouble of the asker's own is then no excuse.
  const bool is_bound =
      answer.coverage.reliable && is_dated(answer.holders) && is_dated(answer.readers);
  std::vector<const Note*> notes;
  if (then == nullptr) return notes;
  const Moment& moment = *then;
  for (const Note& note : moment.notes) {
    const WorkerId p = note.life->worker;
    // Fleet files differ about one that is new only by lacking it, which excuses no answer.
    const bool has_stayed = note.life->stay == 0 && !health_.has_left(*note.life) &&
                            note.life->lively_since <= moment.at &&
                            health_.joined(*note.life->computer, asker.computer, moment.at);
    if (p != q && (asker.life == nullptr || p != asker.life->worker) &&
        std::ranges::count(options.exclude, p) == 0 &&
        (has_stayed || health_.in_view(*note.life, asker.computer, moment.at) ||
         (is_bound && health_.in_plain_sight(*note.life, moment.at)))) {
      notes.push_back(&note);
    }
  }
  return notes;
}

// `about` is 0 for a question about whichever incarnation is the newest that anyone can offer.
void Reliance::check_winner(const Questioner& asker, const FreshestOptions& options,
                            const Freshest& answer, Incarnation about, const Moment* then) {
  const WorkerId q = answer.subject;
  for (const Note* note : nameable(asker, options, answer, then)) {
    const Stamp known = note->row[q];
    if (!known.known() || (about != 0 && known.incarnation != about)) continue;
    ++(answer.coverage.reliable ? tally_.reliable_holders : tally_.holders_in_view);
    if (answer.holders[0].stamp >= known) continue;
    violate("wrong holder", "c{} reliably has w{} at {}, though {} has long known {}; {}",
            asker.computer.index(), q, answer.holders[0].stamp, note->life->label(), known,
            describe_standings(asker.computer, q));
  }
}

void Reliance::check_reader(const Questioner& asker, const FreshestOptions& options,
                            const Freshest& answer, Incarnation about, const Moment* then) {
  const Lifetime* subject = lives_.find(answer.subject, about);
  // Workers forget what they have read of one that is retired, and this machine has not been told.
  if (subject == nullptr ||
      (health_.has_left(*subject) && asker.computer.view()->is_member(answer.subject) &&
       health_.placement(answer.subject).since() > timeline_.now() - kRecovery)) {
    return;
  }
  for (const Note* note : nameable(asker, options, answer, then)) {
    const auto read = note->read.find(subject);
    if (read == note->read.end()) continue;
    ++tally_.reliable_readers;
    if (answer.readers[0].send_count >= read->second) continue;
    violate("wrong reader", "c{} reliably has send {} of {} read, though {} has long read {}; {}",
            asker.computer.index(), answer.readers[0].send_count, subject->label(),
            note->life->label(), read->second, describe_standings(asker.computer, answer.subject));
  }
}

// No machine has had a fault lately, and no worker has started, ended, stalled or woken.
bool Reliance::is_calm(const Computer& computer) {
  const Time since = timeline_.now() - kRecovery;
  const auto is_steady = [&](const Lifetime* life) {
    return life->ended_at <= since || life->lively_since <= since;
  };
  return (health_.joined_to_all(computer, timeline_.now()) ||
          health_.joined_to_survivors(computer, timeline_.now())) &&
         std::ranges::all_of(lives_.ids(), [&](WorkerId worker) {
           return health_.placement(worker).since() <= since &&
                  std::ranges::all_of(lives_.of(worker), is_steady);
         });
}

// A large fleet follows only what is asked about. Asking gets it within a second, and for ten.
void Reliance::note_asked(const Questioner& asker, AskId ask) {
  const Time now = timeline_.now();
  auto& [first, last] = wanted_.try_emplace({asker.computer.index(), ask}, now, now).first->second;
  if (std::exchange(last, now) < std::max(now - kInterestLasts, asker.computer.agent_started_at))
    first = now;
  const bool is_large =
      asker.computer.view()->column_count() > asker.computer.tuning.answers.most_columns_in_full ||
      asker.computer.fleet.machines.size() > 32;
  is_first_ |= is_large && now - first < kSecond;
}

// Saying that nothing is reliable would pass the other checks. Keepers have their own.
void Reliance::check_usable(const Questioner& asker, const FreshestOptions& options,
                            const Freshest& answer) {
  const View view = *asker.computer.view();
  const WorkerId q = answer.subject;
  const Coverage own = asker.queries.coverage(asker.computer.now());
  if (q >= view.column_count() || !view.is_member(q) || !is_calm(asker.computer) ||
      !own.reliable_in_view) {
    return;
  }
  const KeeperTable& keepers = view.keepers(q).peek();
  const auto is_unchecked = [](const Keeping& one) { return one.stamp.known() && !one.is_reached; };
  if (keepers.left_out.known() || keepers.left_out_before.known() ||
      std::ranges::any_of(keepers.ranked, is_unchecked)) {
    return;
  }
  const Doubt doubt = answer.coverage.doubt;
  const std::size_t left_out = options.exclude.size() + (asker.life != nullptr ? 1 : 0);
  if ((is_first_ && doubt == Doubt::awaited) || left_out > 3) return;
  // Tables have three incarnations, and who knew an earlier one is forgotten, once it is not among
  // its machine's four best.
  const bool is_of_newest =
      answer.holders[0].stamp.incarnation == view.lead(q).peek().best.incarnation;
  const auto is_lost = [&](WorkerId p) {
    return p != q && !lives_.of(p).empty() && lives_.of(p)[0]->ended_at != kEndOfTime;
  };
  const bool may_lack_knowers = left_out + std::ranges::count_if(lives_.ids(), is_lost) >= 4;
  if (!is_of_newest && (doubt == Doubt::forgotten ? may_lack_knowers || lives_.of(q).size() > 2
                                                  : may_lack_knowers && doubt == Doubt::excluded))
    return;
  ++tally_.calm_answers;
  tally_.calm_answers_in_view += own.reliable ? 0 : 1;
  if (answer.coverage.reliable_in_view && answer.coverage.reliable == own.reliable) return;
  violate("unreliable",
          "c{} has no reliable answer about w{} in a calm fleet, with {} left out: {}; {}",
          asker.computer.index(), q, left_out, name(doubt), describe_standings(asker.computer, q));
}

void Reliance::check(const Questioner& asker, const FreshestOptions& options,
                     const Freshest& answer) {
  take_notes();
  check_usable(asker, options, answer);
  is_first_ = false;
  if (!answer.coverage.reliable_in_view || answer.subject >= asker.computer.view()->column_count())
    return;
  const Incarnation named = answer.holders[0].stamp.incarnation;
  const Incarnation about =
      options.incarnation != 0 || !options.previous_incarnation ? options.incarnation : named;
  if (about != 0 || !options.previous_incarnation)
    check_winner(asker, options, answer, about, before(answer.holders));
  check_reader(asker, options, answer, about != 0 ? about : named, before(answer.readers));
}

void Reliance::ask_exactly(const Questioner& observer, WorkerId q) {
  const Computer& computer = observer.computer;
  const auto open = exact_.find(computer.index());
  if (open == exact_.end()) {
    // Most subjects get none, or these would hide what clerks fail to find.
    if ((q + computer.index()) % 8 != 0 || q >= computer.view()->column_count()) return;
    computer.asked_rows.insert(kAskedToCanvass + q);
    exact_[computer.index()] = {q, computer.now() + 1, present()};
    return;
  }
  const auto& [subject, asked_at, moment] = open->second;
  if (computer.agent_started_at < moment.at && timeline_.now() - moment.at < kRecovery) {
    const auto exact =
        observer.queries.freshest_exact(subject, {}, asked_at, false, computer.now());
    if (!exact) return;
    if (const Freshest& answer = exact->answer;
        exact->unanswered.empty() && answer.coverage.reliable) {
      ++tally_.exact_answers;
      check_winner(observer, {}, answer, 0, &moment);
      check_reader(observer, {}, answer, answer.holders[0].stamp.incarnation, &moment);
    }
  }
  exact_.erase(open);
}

}  // namespace hearsay::sim
