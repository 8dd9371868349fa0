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

const Life* rejecter_of_last(const History& history, Word sender, const Told& told) {
  if (static_cast<Fate>(told.fate) != Fate::unknown) return nullptr;
  for (const Life* life : history.lives_of(told.peer)) {
    if (std::ranges::binary_search(life->rejected, Rejecting{sender, told.last})) return life;
  }
  return nullptr;
}

}  // namespace hearsay::chaos
