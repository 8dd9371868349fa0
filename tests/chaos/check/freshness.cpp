// While only workers are being hurt, answers about others' knowledge must keep up with it: their
// rows, the best of them, and how long it is since any of them learnt a new event of a worker.
#include <algorithm>
#include <map>
#include <set>

#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

constexpr Micros kStalestRow = 5 * kSecond;
// A row that is asked about has this long to become as fresh, and must then stay so.
constexpr Micros kStalestFollowedRow = kSecond;
// After a longer gap, a question counts as a first one.
constexpr Micros kLongestGapInAsking = 500 * kMillisecond;
// With more worker ids, a machine keeps a row fresh only for so long after a question about it.
constexpr Word kMostIdsKeptUnasked = 1024;
constexpr Micros kAskingLasts = 10 * kSecond;
// For the news that a worker has learnt something to reach every machine.
constexpr Micros kSpreadTime = kSecond;
// An age can be too long by its route's delay.
constexpr Micros kAgeError = 300 * kMillisecond;

class FreshnessCheck {
 public:
  FreshnessCheck(const History& history, Findings& findings)
      : history_(history), findings_(findings) {}

  void run() {
    list_questions();
    for (const auto& [worker, lives] : history_.workers()) {
      for (const Life* life : lives) {
        for (const Claimed& claim : life->claimed) {
          check_age(*life, claim);
          check_row(*life, claim);
          check_repeated(*life, claim);
          check_best(*life, claim);
        }
        check_followed(*life);
        for (const Unheard& answer : life->unheard) check_state(*life, answer);
      }
    }
    // Or a recorder that never asked again would pass with any rows at all.
    if (left_over_ != 0) {
      findings_.expect(repeated_ != 0, Rule::rows_keep_up,
                       "{} answers were left over, and no question was repeated", left_over_);
    }
  }

 private:
  // When `time` on the clock of `from` was, on that of `to`.
  [[nodiscard]] Span convert(Micros time, const Life& from, const Life& to) const {
    return history_.clocks().convert(time, from.summary.machine, to.summary.machine);
  }

  // Whatever is being hurt.
  void check_age(const Life& asker, const Claimed& claim) {
    const Life* holder = history_.find(claim.holder, claim.holder_incarnation);
    if (claim.query == Query::best || claim.age == 0 || holder == nullptr ||
        claim.age >= claim.asked)
      return;
    const Micros then = convert(claim.asked - claim.age, asker, *holder).from;
    const Stamp knew = holder->reading_by(claim.subject, then);
    findings_.expect(claim.stamp >= knew, Rule::row_has_its_age,
                     "worker {} was told at {} that {} knew {} of {} as of {} us ago, who knew {}",
                     asker.summary.worker, claim.answered, claim.holder, claim.stamp, claim.subject,
                     claim.age, knew);
  }

  void list_questions() {
    for (const auto& [worker, lives] : history_.workers()) {
      keeps_unasked_rows_ =
          keeps_unasked_rows_ && static_cast<std::uint16_t>(worker) < kMostIdsKeptUnasked;
      for (const Life* life : lives) {
        for (const Claimed& claim : life->claimed) {
          if (claim.query == Query::knows || claim.query == Query::known_by ||
              claim.query == Query::followed || claim.query == Query::repeated)
            questions_[{life->summary.machine, claim.holder}].insert(claim.answered);
        }
      }
    }
  }

  // Whether the answer is what earlier questions have left behind, and says how old that is.
  [[nodiscard]] bool is_left_over(const Life& asker, const Claimed& claim) const {
    if (keeps_unasked_rows_ || claim.query != Query::knows || claim.age <= kStalestFollowedRow)
      return false;
    const std::set<Micros>& times = questions_.at({asker.summary.machine, claim.holder});
    const Micros first =
        *times.lower_bound(claim.answered - std::min(claim.answered, kAskingLasts));
    return claim.answered - first < kStalestFollowedRow;
  }

  void check_row(const Life& asker, const Claimed& claim) {
    const Micros then = claim.answered - kStalestRow;
    const Life* holder = history_.find(claim.holder, claim.holder_incarnation);
    if ((claim.query != Query::knows && claim.query != Query::repeated) || holder == nullptr ||
        history_.circumstances().rows_overflow ||
        !history_.sound(then, asker.summary.worker, claim.holder) ||
        holder->active.back().to < convert(claim.answered, asker, *holder).to) {
      return;
    }
    const Stamp knew = holder->reading_by(claim.subject, convert(then, asker, *holder).from);
    if (claim.stamp < knew && is_left_over(asker, claim)) {
      ++left_over_;
      return;
    }
    findings_.expect(claim.stamp >= knew, Rule::rows_keep_up,
                     "worker {} was told at {} that {} knew {} of {}, who knew {} 5 s before",
                     asker.summary.worker, claim.answered, claim.holder, claim.stamp, claim.subject,
                     knew);
  }

  // Whether it kept calling the library throughout that span of the asker's.
  [[nodiscard]] bool ran_throughout(const Life& life, const Life& asker, Span span) const {
    return std::ranges::any_of(life.active, [&](const Span& active) {
      return active.from <= convert(span.from, asker, life).from &&
             active.to >= convert(span.to, asker, life).to;
    });
  }

  [[nodiscard]] bool ran_throughout(Word worker, const Life& asker, Span span) const {
    return std::ranges::any_of(history_.lives_of(worker), [&](const Life* life) {
      return ran_throughout(*life, asker, span);
    });
  }

  // `check_row` passes an empty answer, and a row that has not changed.
  void check_repeated(const Life& asker, const Claimed& claim) {
    const Micros then = claim.answered - kStalestRow;
    if (claim.query != Query::repeated || history_.circumstances().rows_overflow ||
        !history_.sound(then, asker.summary.worker, claim.holder) ||
        !ran_throughout(claim.holder, asker, {then, claim.answered})) {
      return;
    }
    ++repeated_;
    findings_.expect(claim.age != 0 && claim.age <= kStalestRow, Rule::rows_keep_up,
                     "worker {} asked about {} again at {}, and its row had an age of {} us",
                     asker.summary.worker, claim.holder, claim.asked, claim.age);
  }

  void check_best(const Life& asker, const Claimed& claim) {
    if (claim.query != Query::best || claim.age >= claim.asked) return;
    const Micros then = claim.asked - claim.age;
    // One that has only just started or woken may still count as silent.
    const Micros alive_from = std::min(then, claim.asked - kSpreadTime);
    if (!history_.sound(alive_from, asker.summary.worker, claim.subject)) return;
    std::pair<Stamp, Word> best;
    for (const auto& [worker, lives] : history_.workers()) {
      if (worker == claim.subject || worker == asker.summary.worker ||
          !history_.sound(alive_from, worker, worker)) {
        continue;
      }
      for (const Life* life : lives) {
        const Stamp knew = life->reading_by(claim.subject, convert(then, asker, *life).from);
        if (knew > best.first && ran_throughout(*life, asker, {alive_from, claim.answered}))
          best = {knew, worker};
      }
    }
    findings_.expect(claim.stamp >= best.first, Rule::freshest_lacks_nothing,
                     "worker {} was offered {} of {} at {}, though {} knew {} {} us before",
                     asker.summary.worker, claim.stamp, claim.subject, claim.asked, best.second,
                     best.first, claim.age);
  }

  // This goes by the stated ages, which `check_age` holds to the truth.
  void check_followed(const Life& asker) {
    const bool takes_turns = history_.circumstances().rows_overflow;
    const Micros patience = takes_turns ? kStalestRow : kStalestFollowedRow;
    Micros asked_since = 0;
    Micros asked_at = 0;
    Micros fresh_at = 0;
    for (const Claimed& claim : asker.claimed) {
      if (claim.query != Query::followed) continue;
      if (claim.asked > std::exchange(asked_at, claim.asked) + kLongestGapInAsking)
        asked_since = claim.asked;
      if (claim.age != 0 && claim.age <= kStalestFollowedRow) fresh_at = claim.asked;
      const Micros then = claim.asked - patience;
      if (asked_since > then || !history_.sound(then, asker.summary.worker, claim.holder) ||
          !ran_throughout(claim.holder, asker, {then, claim.answered})) {
        continue;
      }
      findings_.expect(fresh_at >= (takes_turns ? then : claim.asked), Rule::rows_keep_up,
                       "worker {} kept asking about {}, and at {} last had a fresh row at {}",
                       asker.summary.worker, claim.holder, claim.asked, fresh_at);
    }
  }

  // Each stamp of `subject` that another worker read, and the latest that it can first have done so
  // on the subject's clock. Only workers that ran on long enough to tell of it count.
  const std::map<Stamp, Micros>& sightings(const Life& subject) {
    const auto [entry, is_new] = sightings_.try_emplace(&subject);
    if (!is_new) return entry->second;
    for (const auto& [worker, lives] : history_.workers()) {
      if (worker == subject.summary.worker) continue;
      for (const Life* life : lives) {
        for (const Knows& reading : life->readings_of(subject.summary.worker)) {
          if (reading.stamp.incarnation != subject.summary.incarnation) continue;
          const Micros seen = runs_on(*life, reading.answered)
                                  ? convert(reading.answered, *life, subject).to
                                  : kNeverTold;
          Micros& first = entry->second.try_emplace(reading.stamp, seen).first->second;
          first = std::min(first, seen);
        }
      }
    }
    return entry->second;
  }

  static bool runs_on(const Life& life, Micros from) {
    return std::ranges::any_of(life.active, [&](const Span& span) {
      return span.from <= from && span.to >= from + kSpreadTime;
    });
  }

  void check_state(const Life& asker, const Unheard& answer) {
    for (const Life* subject : history_.lives_of(answer.subject)) {
      if (answer.listed_for != 0) check_not_newer(asker, answer, *subject);
      check_listed_once_ended(asker, answer, *subject);
    }
  }

  // An event that came well within the time listed must not have been learnt.
  void check_not_newer(const Life& asker, const Unheard& answer, const Life& subject) {
    // An unknown age has no beginning, so it is judged by when it was given.
    const bool is_unknown = answer.listed_for >= answer.as_of;
    if (!history_.sound(answer.as_of - (is_unknown ? 0 : answer.listed_for), asker.summary.worker,
                        answer.subject)) {
      return;
    }
    const Micros since =
        is_unknown ? 0
                   : convert(answer.answered - answer.listed_for, asker, subject).to + kAgeError;
    const Micros until = convert(answer.as_of, asker, subject).from - kSpreadTime;
    const std::span<const Knows> own = subject.readings_of(answer.subject);
    const auto before = std::ranges::lower_bound(own, since, {}, &Knows::asked);
    if (before == own.end() || before->asked > until) return;
    const std::map<Stamp, Micros>& seen = sightings(subject);
    const bool learnt = std::any_of(seen.upper_bound(before->stamp), seen.end(),
                                    [&](const auto& stamp) { return stamp.second <= until; });
    findings_.expect(!learnt, Rule::new_state_is_not_listed,
                     "worker {} listed {} at {} as unheard for {} ms", asker.summary.worker,
                     answer.subject, answer.answered, answer.listed_for / kMillisecond);
  }

  // However many workers learn an ended incarnation's last event later on, it is no news.
  void check_listed_once_ended(const Life& asker, const Unheard& answer, const Life& subject) {
    const Micros settled = convert(answer.as_of, asker, subject).from - kSilence - kSpreadTime;
    const Micros ended = subject.active.back().to;
    const auto lives = history_.lives_of(answer.subject);
    const auto successor = std::ranges::find(lives, &subject) + 1;
    if (ended > settled || successor == lives.end() || history_.killed_opening(answer.subject) ||
        (*successor)->summary.opening_at <
            convert(answer.answered, asker, **successor).to + kSecond ||
        !history_.sound(ended, asker.summary.worker, answer.subject)) {
      return;
    }
    const std::map<Stamp, Micros>& seen = sightings(subject);
    if (seen.empty() || seen.rbegin()->second > settled) return;
    if (has_late_reader(subject, {settled, convert(answer.answered, asker, subject).to})) return;
    findings_.expect(answer.listed_for != 0, Rule::old_state_is_listed,
                     "worker {} did not list {} at {}, whose last event was learnt by {}",
                     asker.summary.worker, answer.subject, answer.answered, seen.rbegin()->second);
  }

  // Whether a life that began within the span read its messages, or one that then went back to a
  // full queue. Those had waited for that start or that room, and to accept one is to hear of its
  // sender, which may only be paused.
  bool has_late_reader(const Life& subject, Span span) const {
    const auto is_from_it = [&](const ReadRun& run) {
      return run.sender == subject.summary.worker && run.incarnation == subject.summary.incarnation;
    };
    for (const auto& [worker, lives] : history_.workers()) {
      for (const Life* reader : lives) {
        if (reader->active.empty() || std::ranges::none_of(reader->read, is_from_it)) continue;
        const Span began{convert(reader->summary.opening_at, *reader, subject).from,
                         convert(reader->active.front().from, *reader, subject).to};
        if (began.to > span.from && began.from < span.to) return true;
        const auto made_room = [&](const Span& reading) {
          const auto [earliest, latest] = convert(reading.from, *reader, subject);
          return latest > span.from && earliest < span.to &&
                 std::ranges::any_of(reader->read, [&](const ReadRun& run) {
                   return is_from_it(run) && run.read_after >= reading.from;
                 });
        };
        if (history_.circumstances().queues_fill && std::ranges::any_of(reader->reading, made_room))
          return true;
      }
    }
    return false;
  }

  static constexpr Micros kNeverTold = ~Micros{};

  const History& history_;
  Findings& findings_;
  bool keeps_unasked_rows_ = true;
  std::size_t left_over_ = 0;
  std::size_t repeated_ = 0;
  std::map<std::pair<Word, Word>, std::set<Micros>> questions_;  // By machine and row.
  std::map<const Life*, std::map<Stamp, Micros>> sightings_;
};

}  // namespace

void check_freshness(const History& history, Findings& findings) {
  FreshnessCheck(history, findings).run();
}

}  // namespace hearsay::chaos
