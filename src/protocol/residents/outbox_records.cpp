// The part of `Outbox` that puts fates where the worker reads them.
#include "protocol/residents/outbox.hpp"

namespace hearsay {
namespace {

constexpr Time kLookWhileMoving = 250 * kMicrosecond;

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
  const bool has_logged = log_.find(receiver) != nullptr;
  if (!has_logged) {
    if (record(receiver, state, state.settled, fate)) return true;
    // A new agent takes the channel's first entry to start where its stored state ends.
    publish(receiver, state);
  }
  if (log_.add(receiver, state.settled, last, fate, false)) return true;
  if (!is_abandoned_ && !channel.gives_way) return false;
  // Waiting would hold the channel for ever. One more run takes these in, or else the newest does.
  if (log_.add(receiver, state.settled, last, Fate::unknown, true)) return true;
  if (has_logged) return false;
  mailbox_.contact(receiver).runs.fates[(state.runs - 1) % kOutcomeRuns] = Fate::unknown;
  return record(receiver, state, state.settled, Fate::unknown);
}

// The worker sees only as much settled as the ring has.
void Outbox::publish(WorkerId receiver, SendState state) {
  if (const FateLog::Span* logged = log_.find(receiver)) state.settled = logged->recorded;
  state.is_far_behind = log_.is_far_behind(receiver) ? 1 : 0;
  mailbox_.contact(receiver).send.store(state);
  if (!std::exchange(settled_some_, false)) return;
  mailbox_.header->settled.mark(receiver);
  if (std::exchange(failed_some_, false)) mailbox_.header->failures_settled.fetch_add(1);
  wake_reasons_ |= kOutcomes;
}

// A worker does not ring when it reads its outcomes, so one that does is watched for a while.
Time Outbox::record_logged() {
  const Time now = context_.now;
  if (log_.empty()) return kEndOfTime;
  const auto drain = [&](WorkerId receiver) {
    SendState state = state_of(receiver);
    const auto add_run = [&](Mark after, Fate fate) {
      return record(receiver, state, after, fate);
    };
    if (!log_.drain(receiver, add_run)) return;
    if (places_[receiver] != 0) channel(receiver).state.runs = state.runs;
    publish(receiver, state);
    recorded_at_ = now;
  };
  const auto is_moving = [&] { return now - recorded_at_ < kTick; };
  if (now >= record_again_at_) {
    log_.for_each_channel(drain);
    record_again_at_ = now + (is_moving() ? kLookWhileMoving : kTick / 2);
  }
  return is_moving() ? record_again_at_ : kEndOfTime;
}

}  // namespace hearsay
