// Promises 1 and 3: compares each answer with what the workers that it names wrote themselves.
//
// Knowledge only rises, so what a worker read in its own row after an answer was given is an upper
// bound on what it knew when the answer was given.
#include <algorithm>
#include <optional>

#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

// A time on one machine's clock.
struct Instant {
  Micros time;
  Word machine;
};

class KnowledgeCheck {
 public:
  KnowledgeCheck(const History& history, Findings& findings)
      : history_(history), findings_(findings) {}

  void run() {
    for (const auto& [worker, lives] : history_.workers()) {
      const Life* previous = nullptr;
      for (const Life* life : lives) {
        check_succession(std::exchange(previous, life), *life);
        for (const Knows& answer : life->knows) {
          check_reached(*life, answer.subject, answer.stamp, answer.answered);
        }
        for (const Claimed& claim : life->claimed) check_claim(*life, claim);
      }
    }
  }

 private:
  void check_succession(const Life* previous, const Life& life) {
    const LifeSummary& summary = life.summary;
    const Incarnation before = previous != nullptr ? previous->summary.incarnation : 0;
    findings_.expect(summary.incarnation > before, Rule::incarnations_rise,
                     "worker {}: incarnation {} follows {}", summary.worker, summary.incarnation,
                     before);
    // An incarnation that is not on record may have been the one that was told of a reboot.
    if (previous == nullptr || summary.earlier_outcomes_lost != 0 ||
        history_.killed_opening(summary.worker)) {
      return;
    }
    for (auto last = previous->knows.begin(); last != previous->knows.end(); ++last) {
      if (last + 1 != previous->knows.end() && last[1].subject == last->subject) continue;
      const Stamp first = reading_after(life, last->subject, 0).value_or(last->stamp);
      findings_.expect(first >= last->stamp, Rule::row_is_inherited,
                       "worker {}: {} knew {} of {}, and {} started with {}", summary.worker,
                       before, last->stamp, last->subject, summary.incarnation, first);
    }
  }

  // The latest that the clock of `life` can have read at `instant`.
  [[nodiscard]] Micros latest(const Life& life, Instant instant) const {
    return history_.clocks().convert(instant.time, instant.machine, life.summary.machine).to;
  }

  // What `life` first read of `subject` from `time` on its own clock.
  [[nodiscard]] static std::optional<Stamp> reading_after(const Life& life, Word subject,
                                                          Micros time) {
    const auto next =
        std::ranges::lower_bound(life.knows, std::pair(subject, time), {},
                                 [](const Knows& k) { return std::pair(k.subject, k.asked); });
    if (next == life.knows.end() || next->subject != subject) return std::nullopt;
    return next->stamp;
  }

  // Whether `subject` can have reached `stamp` by `instant`.
  [[nodiscard]] bool reached(Word subject, Stamp stamp, Instant instant) const {
    if (!stamp.known()) return true;
    const Life* life = history_.find(subject, stamp.incarnation);
    if (life == nullptr) {
      return history_.lost(subject, stamp.incarnation) ||
             (stamp.event == 1 && history_.killed_opening(subject));
    }
    const Micros time = latest(*life, instant);
    if (stamp.event == 0 || life->summary.opening_at > time) return false;
    if (const auto own = reading_after(*life, subject, time)) return stamp <= *own;
    const Call last = life->summary.unfinished.call;
    const bool died_in_event = last == Call::send || last == Call::receive || last == Call::tick;
    if (!died_in_event) return stamp.event <= life->summary.last_event;
    return stamp.event <= std::max(life->summary.last_event, life->last_version().event) + 1 +
                              life->summary.unfinished.more_ticks;
  }

  void check_reached(const Life& asker, Word subject, Stamp stamp, Micros time) {
    findings_.expect(reached(subject, stamp, {time, asker.summary.machine}),
                     Rule::event_was_reached, "worker {} was told at {} that {} had reached {}",
                     asker.summary.worker, time, subject, stamp);
  }

  // The time by which `life` had certainly ended, if the record shows one.
  [[nodiscard]] std::optional<Instant> end_of(const Life& life) const {
    const auto lives = history_.lives_of(life.summary.worker);
    const auto successor = std::ranges::find(lives, &life) + 1;
    if (successor == lives.end()) return std::nullopt;
    return Instant{(*successor)->active.front().to, (*successor)->summary.machine};
  }

  [[nodiscard]] bool can_have_known(const Life& holder, const Claimed& claim,
                                    Instant answered) const {
    const Micros time = latest(holder, answered);
    if (holder.summary.opening_at > time) return false;
    if (const auto later = reading_after(holder, claim.subject, time)) {
      return claim.stamp <= *later;
    }
    // Its agent merges arrivals between its last reading and its end, but none after that.
    return reached(claim.subject, claim.stamp, end_of(holder).value_or(answered));
  }

  [[nodiscard]] bool knew(const Claimed& claim, Instant answered) const {
    if (claim.query == Query::known_by) {
      return history_.lost(claim.holder) || history_.killed_opening(claim.holder) ||
             std::ranges::any_of(history_.lives_of(claim.holder), [&](const Life* life) {
               return can_have_known(*life, claim, answered);
             });
    }
    if (const Life* holder = history_.find(claim.holder, claim.holder_incarnation)) {
      return can_have_known(*holder, claim, answered);
    }
    return history_.lost(claim.holder, claim.holder_incarnation) ||
           history_.killed_opening(claim.holder);
  }

  void check_claim(const Life& life, const Claimed& claim) {
    if (!claim.stamp.known() || claim.query == Query::best) return;
    const Word asker = life.summary.worker;
    check_reached(life, claim.subject, claim.stamp, claim.answered);
    if (claim.query == Query::unattributed) return;
    findings_.expect(knew(claim, {claim.answered, life.summary.machine}), Rule::holder_knew,
                     "worker {} was told at {} (query {}) that {} ({}) knew {} of {}", asker,
                     claim.answered, static_cast<Word>(claim.query), claim.holder,
                     claim.holder_incarnation, claim.stamp, claim.subject);
    if (claim.query == Query::reader) check_reader(asker, claim);
  }

  void check_reader(Word asker, const Claimed& claim) {
    const Life* reader = history_.find(claim.holder, claim.holder_incarnation);
    if (reader == nullptr || reader->summary.unfinished.call == Call::receive ||
        !history_.sample().has(claim.subject, claim.holder)) {
      return;
    }
    const auto runs = std::ranges::equal_range(reader->read, claim.subject, {}, &ReadRun::sender);
    const auto reaches = [&](const auto& one) {
      return one.sender == claim.subject && one.incarnation == claim.stamp.incarnation &&
             one.send_count >= claim.send_count;
    };
    const bool read =
        std::ranges::any_of(runs, reaches) || std::ranges::any_of(reader->requests_read, reaches);
    findings_.expect(read, Rule::reader_read,
                     "worker {} was told that {} ({}) read send {} of {} ({})", asker, claim.holder,
                     claim.holder_incarnation, claim.send_count, claim.subject,
                     claim.stamp.incarnation);
  }

  const History& history_;
  Findings& findings_;
};

}  // namespace

void check_knowledge(const History& history, Findings& findings) {
  KnowledgeCheck(history, findings).run();
}

}  // namespace hearsay::chaos
