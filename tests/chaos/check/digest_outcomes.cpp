// The part of the digest that follows how messages are settled, and what their senders are told.
#include <algorithm>
#include <hearsay/worker.hpp>

#include "check/digest.hpp"

namespace hearsay::chaos {

void Digester::on(const Confirming& entry) {
  std::vector<ReadRun>& runs = incoming_[entry.sender];
  for (auto run = runs.rbegin(); run != runs.rend() && run->confirmed != run->last; ++run) {
    if (Position{run->incarnation, run->first} > entry.position) continue;
    const Position upto = std::min(entry.position, Position{run->incarnation, run->last});
    run->confirmed = std::max(run->confirmed, upto.number);
  }
}

void Digester::on(const Told& entry) {
  failures_in_call_ += static_cast<Fate>(entry.fate) != Fate::delivered ? 1 : 0;
  if (static_cast<Fate>(entry.fate) != Fate::delivered &&
      summary_.sample.has(summary_.worker, entry.peer)) {
    life_.in_hand.push_back({entry, 1});
  }
  if (entry.last.incarnation == summary_.incarnation) return on_own_outcome(entry);
  const bool is_failure = static_cast<Fate>(entry.fate) != Fate::delivered;
  findings_.expect(
      is_failure && entry.first <= entry.last && entry.last.incarnation < summary_.incarnation,
      Rule::one_outcome, "{}->{}: {} to {} is no range for {} to inherit", summary_.worker,
      entry.peer, entry.first, entry.last, summary_.incarnation);
  outgoing_[entry.peer].told.push_back({entry});
}

void Digester::on(const Dismissing& entry) {
  const auto failure = std::ranges::find(life_.in_hand, entry.failure, &InHand::told);
  if (failure == life_.in_hand.end()) return;
  failure->surely = 0;
  if (entry.is_done != 0) life_.in_hand.erase(failure);
}

void Digester::on_own_outcome(const Told& entry) {
  Outgoing& channel = outgoing_[entry.peer];
  const Position next{summary_.incarnation, channel.sent - channel.awaited.size() + 1};
  const bool fits =
      entry.first == next && entry.first <= entry.last && entry.last.number <= channel.sent;
  findings_.expect(fits, Rule::one_outcome, "{}->{}: told of {} to {}, awaiting {} to {}",
                   summary_.worker, entry.peer, entry.first, entry.last, next, channel.sent);
  if (!fits) return;

  const Word count = entry.last.number - entry.first.number + 1;
  const auto fate = static_cast<Fate>(entry.fate);
  Micros sent_at = 0;
  for (Word index = count; index > 0 && sent_at == 0; --index) {
    const Sent& sent = channel.awaited[index - 1];
    if (fate != Fate::not_delivered || sent.expiring == 0) sent_at = sent.time;
  }
  const Micros first_sent_at = channel.awaited.front().time;
  note_wait(channel, first_sent_at);
  channel.awaited.erase(channel.awaited.begin(), channel.awaited.begin() + count);
  if (fate == Fate::delivered) {
    summary_.delivered += count;
    summary_.last_delivered_sent_at = std::max(summary_.last_delivered_sent_at, sent_at);
  } else {
    (fate == Fate::unknown ? summary_.unknown : summary_.not_delivered) += count;
  }

  const Position before{next.incarnation, next.number - 1};
  if (channel.told.empty() || channel.told.back().told.last != before ||
      channel.told.back().told.fate != entry.fate) {
    channel.told.push_back({.told = entry, .first_sent_at = first_sent_at});
  }
  channel.told.back().told.last = entry.last;
  if (fate == Fate::delivered || sent_at == 0) return;
  channel.told.back().last_sent_at = sent_at;
  channel.told.back().told_by = 0;
  just_failed_.emplace_back(&channel, channel.told.size() - 1);
}

Word Digester::unreported_failures() const {
  return summary_.not_delivered + summary_.unknown - reported_failures_;
}

void Digester::on(const Flushed& entry) {
  const bool all_told = std::ranges::all_of(
      outgoing_, [](const auto& channel) { return channel.second.awaited.empty(); });
  findings_.expect(all_told && (entry.error == 0) == (unreported_failures() == 0),
                   Rule::flush_tells_the_truth,
                   "worker {} ({}): flush gave error {} after {} failures, with {} outcome missing",
                   summary_.worker, summary_.incarnation, entry.error, unreported_failures(),
                   all_told ? "no" : "an");
  reported_failures_ += unreported_failures();
}

bool Digester::has_unsettled() const {
  for (const auto& [sender, runs] : incoming_) {
    for (const ReadRun& run : runs) {
      for (Word number = std::max(run.first, run.confirmed + 1); number <= run.last; ++number) {
        if (!rejected_.contains({sender, {run.incarnation, number}})) return true;
      }
    }
  }
  return false;
}

void Digester::on(const Closed& entry) {
  summary_.closed_at = entry.time;
  on(Alive{entry.time});
  for (const auto& [peer, channel] : outgoing_) {
    findings_.expect(channel.awaited.empty(), Rule::never_lost_in_silence,
                     "{}->{}: {} closed with no outcome for its last {} messages", summary_.worker,
                     peer, summary_.incarnation, channel.awaited.size());
  }
  const Word failed = unreported_failures();
  findings_.expect(entry.error != 0 || failed == 0, Rule::close_tells_the_truth,
                   "worker {} ({}): close succeeded, though {} messages failed", summary_.worker,
                   summary_.incarnation, failed);
  const auto error = static_cast<Errc>(entry.error);
  const bool is_unsettled = has_unsettled();
  findings_.expect(error == Errc::evicted || (error == Errc::unsettled) == is_unsettled,
                   Rule::close_tells_the_truth,
                   "worker {} ({}): close gave error {}, with {} unsettled", summary_.worker,
                   summary_.incarnation, entry.error, is_unsettled ? "a message" : "nothing");
}

}  // namespace hearsay::chaos
