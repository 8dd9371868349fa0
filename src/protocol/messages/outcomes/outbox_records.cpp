// The part of `Outbox` that puts fates where the worker reads them.
#include "protocol/residents/outbox.hpp"

namespace hearsay {
namespace {

constexpr Time kLookWhileMoving = 250 * kMicrosecond;
// Failures can come far faster than a worker reads them. Unless it stops sending once so many runs
// wait, the table fills, and the channel cannot move on to a successor until all have been read.
constexpr std::size_t kFarBehind = 1024;

}  // namespace

// Gives the fate to what follows `after`, where the channel's ring ends. False if that is full.
bool Outbox::record(WorkerId receiver, SendState& state, Mark after, Fate fate) {
  // The usual case, which need not bring the ring into the cache.
  if (state.runs == 0 && fate == Fate::delivered) return settled_some_ = true;
  OutcomeRuns& runs = mailbox_.contact(receiver).runs;
  const auto add = [&](Mark its_start, Fate its_fate) {
    runs.after[state.runs % kOutcomeRuns] = its_start;
    runs.fates[state.runs % kOutcomeRuns] = its_fate;
    if (++state.runs == 0) state.runs = kOutcomeRuns;
  };
  if (state.runs == 0 || fate != runs.fates[(state.runs - 1) % kOutcomeRuns]) {
    if (state.runs == 0 && after != Mark{}) add({}, Fate::delivered);
    // The oldest run ends where the next begins, and its place is free once that was reported.
    // An end past `after` was written, over a free place, by an agent that died before it could
    // publish it.
    const Mark end = runs.after[(state.runs + 1) % kOutcomeRuns];
    if (state.runs >= kOutcomeRuns && end > mailbox_.reported(receiver).load() && end <= after)
      return false;
    add(after, fate);
  }
  failed_some_ = failed_some_ || fate != Fate::delivered;
  return settled_some_ = true;
}

bool Outbox::keep_fate(WorkerId receiver, Mark last, Fate fate) {
  Channel& channel = this->channel(receiver);
  SendState& state = channel.state;
  const bool has_waiting = table_.count(receiver) != 0;
  if (!has_waiting) {
    if (record(receiver, state, state.settled, fate)) return true;
    // A new agent takes the ring to reach to where the channel's first range starts.
    publish(receiver, state);
  }
  // A worker that looks only when something fails must empty the ring for this one.
  if (fate != Fate::delivered) settled_some_ = failed_some_ = true;
  if (table_.add({state.settled, last, receiver, fate})) return true;
  if (!is_abandoned_ && !channel.gives_way) return false;
  // Waiting would hold the channel for ever, so the newest run takes these in.
  ++context_.metrics.outcomes_merged;
  if (has_waiting) {
    table_.blur(receiver, table_.of(receiver).back().after, last);
    return true;
  }
  mailbox_.contact(receiver).runs.fates[(state.runs - 1) % kOutcomeRuns] = Fate::unknown;
  return record(receiver, state, state.settled, Fate::unknown);
}

void Outbox::note_readers(WorkerId receiver, const Readership& readers) {
  // Past `left`, they are those of a successor of this sender on another machine.
  if (readers.last == 0 || readers.through > channel(receiver).state.left ||
      contacts_.slot(receiver) == 0)
    return;
  const auto stored = mailbox_.contact(receiver).readers;
  Readership all = stored.live();
  all.merge(readers);
  stored.store(all);
}

// The worker sees only as much settled as the ring has.
void Outbox::publish(WorkerId receiver, SendState state) {
  const std::size_t waiting = table_.count(receiver);
  if (waiting != 0) state.settled = table_.of(receiver).front().after;
  state.is_far_behind = waiting != 0 && waiting >= std::min(kFarBehind, table_.capacity() / 4 * 3);
  mailbox_.contact(receiver).send.store(state);
  if (!std::exchange(settled_some_, false)) return;
  mailbox_.port->settled.mark(receiver);
  wake_reasons_ |= kOutcomes;
  if (!std::exchange(failed_some_, false)) return;
  mailbox_.port->failures_settled.fetch_add(1);
  if (mailbox_.track == Track::urgent) wake_reasons_ |= kReplies;
}

// Returns whether the channel's ring had room for any of its ranges.
bool Outbox::record_waiting(WorkerId receiver) {
  SendState state = state_of(receiver);
  std::optional<Mark> recorded;
  for (const FateRange& range : table_.of(receiver)) {
    if (!record(receiver, state, range.after, range.fate)) break;
    recorded = range.through;
  }
  if (!recorded) return false;
  if (places_[receiver] != 0) channel(receiver).state.runs = state.runs;
  // The ring must show them before the table lets go of them.
  state.settled = *recorded;
  // That counted these too, and would refuse a worker that has read them all.
  state.is_far_behind = 0;
  mailbox_.contact(receiver).send.store(state);
  table_.remove_through(receiver, *recorded);
  publish(receiver, state);
  return true;
}

// A worker does not ring when it reads its outcomes, so one that does is watched for a while.
Time Outbox::record_waiting() {
  const Time now = context_.now;
  if (table_.size() == 0) return kEndOfTime;
  const auto is_moving = [&] { return now - recorded_at_ < kTick; };
  if (now >= record_again_at_) {
    for (const WorkerId receiver : table_.peers()) {
      if (record_waiting(receiver)) recorded_at_ = now;
    }
    record_again_at_ = now + (is_moving() ? kLookWhileMoving : kTick / 2);
  }
  return is_moving() ? record_again_at_ : kEndOfTime;
}

}  // namespace hearsay
