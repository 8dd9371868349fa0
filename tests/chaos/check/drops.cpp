// Messages that fail with no fault: by expiry, a purge or a rejection.
#include <algorithm>
#include <hearsay/worker.hpp>

#include "check/history.hpp"

namespace hearsay::chaos {

void check_expiry(const History& history, Findings& findings) {
  for (const auto& [worker, lives] : history.workers()) {
    for (const Life* life : lives) {
      for (const TakenInTime& taken : life->taken_in_time) {
        const Life* sender = history.find(taken.sender, taken.position.incarnation);
        if (sender == nullptr) continue;
        const Span expires =
            history.clocks().convert(taken.expires, sender->summary.machine, life->summary.machine);
        findings.expect(taken.asked <= expires.to, Rule::expired_is_not_received,
                        "{}->{}: {} expired at {}, and a call that began at {} returned it",
                        taken.sender, worker, taken.position, expires.to, taken.asked);
      }
    }
  }
}

bool may_be_purged(const History& history, const Life& sender, Word receiver, const ToldRun& run) {
  if (static_cast<Fate>(run.told.fate) != Fate::not_delivered) return false;
  return std::ranges::any_of(history.lives_of(receiver), [&](const Life* life) {
    const Span sent =
        history.clocks().convert(run.last_sent_at, sender.summary.machine, life->summary.machine);
    return std::ranges::any_of(life->purges, [&](const Span& purge) {
      return sent.from <= purge.to && sent.to + kLongestPurged >= purge.from;
    });
  });
}

bool may_have_lost_queue(const History& history, const Life& sender, Word receiver,
                         const ToldRun& run) {
  // The grace starts with the `close`, and a sender hears late of a start.
  constexpr Micros kMargin = kSecond;
  const auto lives = history.lives_of(receiver);
  Micros left_at = 0;
  bool was_given_up = false;
  std::size_t idle = 0;
  Micros last_opening = 0;
  for (const Life* life : lives) {
    const LifeSummary& summary = life->summary;
    const auto convert = [&](Micros time) {
      return history.clocks().convert(time, sender.summary.machine, summary.machine);
    };
    if (left_at > convert(run.told_by).to) return false;
    const Micros opened_at = life->active.empty() ? summary.opening_at : life->active.front().from;
    // An `open` that failed or was killed may have been a reader too.
    idle += std::ranges::count_if(history.attempts_of(receiver), [&](const Life* attempt) {
      return attempt->summary.opening_at >= last_opening &&
             attempt->summary.opening_at <= summary.opening_at;
    });
    last_opening = summary.opening_at;
    const bool has_ended =
        was_given_up || idle >= 5 ||
        opened_at - left_at >= history.circumstances().delivery_timeout - kMargin;
    if (has_ended && opened_at + kMargin >= convert(run.last_sent_at).from) return true;
    was_given_up = summary.gave_up_queue_at != 0;
    left_at = was_given_up           ? summary.gave_up_queue_at
              : life->active.empty() ? opened_at
                                     : life->active.back().to;
    idle = summary.received == 0 ? idle + 1 : 0;
  }
  return lives.empty() ||
         left_at <= history.clocks()
                        .convert(run.told_by, sender.summary.machine, lives.back()->summary.machine)
                        .to;
}

const Life* rejecter_of_last(const History& history, Word sender, const Told& told) {
  if (static_cast<Fate>(told.fate) != Fate::unknown) return nullptr;
  for (const Life* life : history.lives_of(told.peer)) {
    if (std::ranges::binary_search(life->rejected, Rejecting{sender, told.last})) return life;
  }
  return nullptr;
}

Word first_unrejected(const History& history, Word sender, const Told& told) {
  Told part = told;
  for (part.last = told.first; part.last.number <= told.last.number; ++part.last.number) {
    if (rejecter_of_last(history, sender, part) == nullptr) return part.last.number;
  }
  return 0;
}

}  // namespace hearsay::chaos
