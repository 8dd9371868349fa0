// What `silent` said, against when workers really called the library; and progress once healed.
#include <algorithm>
#include <hearsay/answers.hpp>

#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

// A worker's last call can come this long after its last `Alive` entry.
constexpr Micros kAliveResolution = 200 * kMillisecond;
// Each worker must have a message delivered that it sent this close to the end.
constexpr Micros kProgressWindow = 5 * kSecond;

bool may_have_shown_life(std::span<const Life* const> lives, Micros from, Micros to) {
  return std::ranges::any_of(lives, [&](const Life* life) {
    const Call last = life->summary.unfinished.call;
    // Nothing says how long it waited in the call in which it was killed.
    const bool open_ended = last == Call::open || last == Call::close;
    return (open_ended && life->summary.opening_at <= to) ||
           std::ranges::any_of(life->lively, [&](const Span& span) {
             return span.from <= to && span.to + kAliveResolution >= from;
           });
  });
}

bool showed_life_throughout(std::span<const Life* const> lives, Micros from, Micros to) {
  return std::ranges::any_of(lives, [&](const Life* life) {
    // Its first reading comes after `open` has returned, and its last before `close` is called.
    return !life->knows.empty() && life->knows.front().asked <= from &&
           life->knows.back().asked >= to &&
           std::ranges::any_of(
               life->lively, [&](const Span& span) { return span.from <= from && span.to >= to; });
  });
}

// A span of `other`'s clock that certainly covers `span` of the asker's.
Span on_clock_of(const Life& other, const History& history, const Life& asker, Span span) {
  const auto convert = [&](Micros time) {
    return history.clocks().convert(time, asker.summary.machine, other.summary.machine);
  };
  return {convert(span.from).from, convert(span.to).to};
}

void check_judgement(const History& history, const Life& life, const Judged& answer,
                     Findings& findings) {
  if (history.circumstances().exempt_workers.contains(answer.subject)) return;
  const Word asker = life.summary.worker;
  const auto lives = history.lives_of(answer.subject);
  if (lives.empty()) return;
  const auto [from, to] =
      on_clock_of(*lives.front(), history, life, {answer.as_of - kSilence, answer.answered});
  const auto cause = static_cast<Cause>(answer.cause);

  if (cause == Cause::none) {
    // A worker that never showed life has no silence to measure.
    if (history.lost(answer.subject) || !may_have_shown_life(lives, 0, to)) return;
    findings.expect(may_have_shown_life(lives, from, to) ||
                        may_have_shown_life(history.attempts_of(answer.subject), from, to),
                    Rule::silent_lists_the_silent, "worker {} did not list {} at {}", asker,
                    answer.subject, answer.answered);
    return;
  }
  const Life* named = history.find(answer.subject, answer.incarnation);
  const bool called_dead_too_soon = (cause == Cause::crashed || cause == Cause::closed) &&
                                    named != nullptr && !named->knows.empty() &&
                                    named->knows.back().asked > to + kSecond;
  const bool reachable = history.calm(answer.as_of, asker, answer.subject) ||
                         history.sound(answer.as_of, asker, answer.subject);
  // Only `machine_unheard` can be put down to trouble elsewhere.
  const bool flagged_for_nothing =
      (reachable && showed_life_throughout(lives, from, to)) ||
      (cause == Cause::stalled && named != nullptr &&
       showed_life_throughout({&named, 1}, from - kAliveResolution, to));
  findings.expect(!called_dead_too_soon && !flagged_for_nothing, Rule::silent_spares_the_living,
                  "worker {} listed {} ({}) as {} at {}", asker, answer.subject, answer.incarnation,
                  name(cause), answer.answered);
}

void check_named(const History& history, const Life& life, const Named& answer,
                 Findings& findings) {
  const Life* holder = history.find(answer.holder, answer.incarnation);
  if (holder == nullptr || history.circumstances().driven_workers.contains(answer.holder)) return;
  const Span span = on_clock_of(*holder, history, life, {answer.as_of - kSilence, answer.answered});
  findings.expect(may_have_shown_life({&holder, 1}, span.from, span.to),
                  Rule::freshest_names_the_living, "worker {} was offered {} ({}) at {}",
                  life.summary.worker, answer.holder, answer.incarnation, answer.answered);
}

void check_progress(const History& history, Findings& findings) {
  const Micros calm = history.circumstances().calm;
  if (calm == 0) return;
  const Micros too_early = calm - std::min(calm, kProgressWindow);
  for (const auto& [worker, lives] : history.workers()) {
    if (history.circumstances().exempt_workers.contains(worker)) continue;
    const LifeSummary& last = lives.back()->summary;
    findings.expect(last.closed_at != 0 && last.last_delivered_sent_at != 0 &&
                        history.calm(last.last_delivered_sent_at - too_early, worker, worker),
                    Rule::progress,
                    "worker {} ({}) closed at {}, and its last delivered message was sent at {}",
                    worker, last.incarnation, last.closed_at, last.last_delivered_sent_at);
  }
}

}  // namespace

void check_liveness(const History& history, Findings& findings) {
  for (const auto& [worker, lives] : history.workers()) {
    for (const Life* life : lives) {
      for (const Judged& answer : life->judged) check_judgement(history, *life, answer, findings);
      for (const Named& answer : life->named) check_named(history, *life, answer, findings);
    }
  }
  check_progress(history, findings);
}

}  // namespace hearsay::chaos
