// Promise 6: while only workers are being hurt, a channel whose two ends are running must move.
#include <algorithm>
#include <hearsay/worker.hpp>

#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

// Whether, for `kLongestHold` of `span`, the sender and one life of the receiver were both reading.
bool both_were_reading(const History& history, const Life& sender, Word receiver, Span span) {
  if (!history.sound(span.to, sender.summary.worker, receiver)) return false;
  span.from = std::max(span.from, history.sound_from());
  for (const Life* life : history.lives_of(receiver)) {
    const auto on_senders_clock = [&](Micros time) {
      return history.clocks().convert(time, life->summary.machine, sender.summary.machine);
    };
    for (const Span& theirs : life->reading) {
      const Micros from = std::max(span.from, on_senders_clock(theirs.from).to);
      const Micros to = std::min(span.to, on_senders_clock(theirs.to).from);
      if (from + kLongestHold > to) continue;
      if (std::ranges::any_of(sender.reading, [&](const Span& own) {
            return std::max(from, own.from) + kLongestHold <= std::min(to, own.to);
          })) {
        return true;
      }
    }
  }
  return false;
}

void check_sender(const History& history, const Life& life, Findings& findings) {
  const Word sender = life.summary.worker;
  for (const auto& [peer, span] : life.held) {
    if (!history.sound(span.to, sender, peer)) continue;
    findings.expect(!both_were_reading(history, life, peer, span), Rule::healthy_channels_move,
                    "{}->{}: held up from {} to {}, though both ends were running", sender, peer,
                    span.from, span.to);
  }
  for (const ToldRun& run : life.told) {
    const Told& told = run.told;
    Micros sent_at = run.last_sent_at;
    if (sent_at != 0 && rejecter_of_last(history, sender, told) != nullptr)
      sent_at =
          first_unrejected(history, sender, told) == told.first.number ? run.first_sent_at : 0;
    if (sent_at == 0 || !history.sound(sent_at, sender, told.peer) ||
        may_be_purged(history, life, told.peer, run))
      continue;
    findings.expect(!both_were_reading(history, life, told.peer, {sent_at, sent_at + kLongestHold}),
                    Rule::healthy_channels_move,
                    "{}->{}: {}, sent at {}, is {}, though both ends were running", sender,
                    told.peer, told.last, sent_at, name(static_cast<Fate>(told.fate)));
  }
}

}  // namespace

void check_isolation(const History& history, Findings& findings) {
  for (const auto& [worker, lives] : history.workers()) {
    for (const Life* life : lives) check_sender(history, *life, findings);
  }
}

}  // namespace hearsay::chaos
