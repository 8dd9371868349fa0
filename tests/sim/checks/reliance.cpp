#include "sim/checks/reliance.hpp"

namespace hearsay::sim {
namespace {

// Besides its `feed_age`.
constexpr Time kMostReliableLag = 2 * kSecond;
constexpr Time kNoteGap = 250 * kMillisecond;
// While a worker is new, a question with three left out need not be reliable.
constexpr Time kNewFor = 12 * kSecond;
constexpr Time kInterestLasts = 10 * kSecond;
constexpr std::size_t kMostMoments = 24;

Time lag_of(const Ranking& ranking) {
  return kMostReliableLag + std::min(ranking[0].feed_age.count(), kRecovery);
}

}  // namespace

void Reliance::take_notes() {
  if (!past_.empty() && timeline_.now() - past_.back().at < kNoteGap) return;
  if (past_.size() == kMostMoments) past_.pop_front();
  Moment& moment = past_.emplace_back();
  moment.at = timeline_.now();
  for (const WorkerId worker : lives_.ids()) {
    for (const Lifetime* life : lives_.of(worker)) {
      if (life->endpoint != nullptr) moment.notes.push_back({life, life->row, life->read});
    }
  }
}

std::vector<const Reliance::Note*> Reliance::nameable(const Questioner& asker,
                                                      const FreshestOptions& options, WorkerId q,
                                                      Time ago) {
  const auto later = std::ranges::upper_bound(past_, timeline_.now() - ago, {}, &Moment::at);
  std::vector<const Note*> notes;
  if (later == past_.begin()) return notes;
  const Moment& moment = *std::prev(later);
  for (const Note& note : moment.notes) {
    const WorkerId p = note.life->worker;
    // Fleet files differ about one that is new only by lacking it, which excuses no answer.
    const bool has_stayed = note.life->incarnation >> kMovesShift == 0 &&
                            !health_.has_left(*note.life) && note.life->lively_since <= moment.at &&
                            health_.joined(*note.life->computer, asker.computer, moment.at);
    if (p != q && (asker.life == nullptr || p != asker.life->worker) &&
        std::ranges::count(options.exclude, p) == 0 &&
        (has_stayed || health_.in_view(*note.life, asker.computer, moment.at))) {
      notes.push_back(&note);
    }
  }
  return notes;
}

// `about` is 0 for a question about whichever incarnation is the newest that anyone can offer.
void Reliance::check_winner(const Questioner& asker, const FreshestOptions& options,
                            const Freshest& answer, Incarnation about) {
  const WorkerId q = answer.subject;
  for (const Note* note : nameable(asker, options, q, lag_of(answer.holders))) {
    const Stamp known = note->row[q];
    if (!known.known() || (about != 0 && known.incarnation != about)) continue;
    ++(answer.coverage.reliable ? tally_.reliable_holders : tally_.holders_in_view);
    if (answer.holders[0].stamp >= known) continue;
    violate("wrong holder", "c{} reliably has w{} at {}, though {} has long known {}",
            asker.computer.index(), q, answer.holders[0].stamp, note->life->label(), known);
  }
}

void Reliance::check_reader(const Questioner& asker, const FreshestOptions& options,
                            const Freshest& answer, Incarnation about) {
  const Lifetime* subject = lives_.find(answer.subject, about);
  // Workers forget what they have read of one that is retired, and this machine has not been told.
  if (subject == nullptr ||
      (health_.has_left(*subject) && asker.computer.view()->is_member(answer.subject) &&
       health_.placement(answer.subject).since() > timeline_.now() - kRecovery)) {
    return;
  }
  for (const Note* note : nameable(asker, options, answer.subject, lag_of(answer.readers))) {
    const auto read = note->read.find(subject);
    if (read == note->read.end()) continue;
    ++tally_.reliable_readers;
    if (answer.readers[0].send_count >= read->second) continue;
    violate("wrong reader", "c{} reliably has send {} of {} read, though {} has long read {}",
            asker.computer.index(), answer.readers[0].send_count, subject->label(),
            note->life->label(), read->second);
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

// Rows that nobody has asked about may be old. Asking gets them within a second, and for ten.
void Reliance::note_wanted(const Questioner& asker, std::span<const AskId> rows, WorkerId q) {
  const Time now = timeline_.now();
  const View view = *asker.computer.view();
  for (const WorkerId p : rows) {
    if (p >= view.column_count()) continue;
    auto& [first, last] = wanted_.try_emplace({asker.computer.index(), p}, now, now).first->second;
    if (now - std::exchange(last, now) > kInterestLasts) first = now;
    awaits_rows_ |= now - first < kSecond &&
                    view.matrix_cell(p, q, asker.computer.now()).age.count() >= kMostReliableLag;
  }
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
  // Tables have four places, and three incarnations. Past the second place only rows may tell, and
  // they have one incarnation and need room.
  const std::size_t left_out = options.exclude.size() + (asker.life != nullptr ? 1 : 0);
  const bool has_rows =
      lives_.of(q).size() == 1 && asker.computer.tuning.answers.most_arena_bytes == 0;
  const bool has_new_workers = std::ranges::any_of(lives_.ids(), [&](WorkerId worker) {
    return health_.placement(worker).since() > std::max<Time>(timeline_.now() - kNewFor, 0);
  });
  const std::size_t most_left_out = !has_rows || awaits_rows_ ? 1 : has_new_workers ? 2 : 3;
  const bool is_of_newest =
      answer.holders[0].stamp.incarnation == view.lead(q).peek().best.incarnation;
  if (left_out > most_left_out || (lives_.of(q).size() > 2 && !is_of_newest)) return;
  // Who knew an earlier incarnation is forgotten, once it is not among the best.
  const auto has_forgotten = [](const Generation& one) { return one.lost_floor != 0; };
  const auto earlier = std::span(view.column(q).standings.peek()).subspan(1);
  if (!is_of_newest && std::ranges::any_of(earlier, has_forgotten)) return;
  // Pages as small as some seeds have can fall behind a busy feed for good.
  if (answer.machines_behind != 0 && asker.computer.tuning.answers.repair_page_bytes < 1024) return;
  ++tally_.calm_answers;
  tally_.calm_answers_in_view += own.reliable ? 0 : 1;
  if (answer.coverage.reliable_in_view && answer.coverage.reliable == own.reliable) return;
  violate("unreliable", "c{} has no reliable answer about w{} in a calm fleet, with {} left out",
          asker.computer.index(), q, left_out);
}

void Reliance::check(const Questioner& asker, const FreshestOptions& options,
                     const Freshest& answer) {
  take_notes();
  check_usable(asker, options, answer);
  awaits_rows_ = false;
  if (!answer.coverage.reliable_in_view || answer.subject >= asker.computer.view()->column_count())
    return;
  const Incarnation named = answer.holders[0].stamp.incarnation;
  const Incarnation about =
      options.incarnation != 0 || !options.previous_incarnation ? options.incarnation : named;
  if (about != 0 || !options.previous_incarnation) check_winner(asker, options, answer, about);
  check_reader(asker, options, answer, about != 0 ? about : named);
}

}  // namespace hearsay::sim
