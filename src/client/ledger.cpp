#include "client/ledger.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/error.hpp"

namespace hearsay {
namespace {

// With delivered runs before, between and after them, this many failures still fit the ring.
constexpr unsigned kMaxUnreadFailures = 3;
// Each run may be split at every jump, and around them.
constexpr std::size_t kMostOutcomesAtOnce =
    kOutcomeRuns * (std::tuple_size_v<decltype(NumberJumps::newest)> + 3);
// More than the agent's table holds.
constexpr std::size_t kMostUntaken = 36'000;
constexpr std::size_t kMostTargetBytes = 1 << 20;

std::size_t bytes_of(const Ledger::Target& target) {
  constexpr std::size_t kNodeBytes = 96;
  return kNodeBytes + target.last_sent.capacity() * sizeof(MessageId);
}

// Leaves the last of each channel, in order.
void keep_last(std::vector<MessageId>& ids) {
  std::ranges::sort(ids, std::greater());
  ids.erase(std::ranges::unique(ids, {}, &MessageId::receiver).begin(), ids.end());
  std::ranges::reverse(ids);
}

std::string describe(const MessageId& first, const MessageId& last) {
  return "messages " + std::to_string(first.number) + " to " + std::to_string(last.number) +
         " for worker " + std::to_string(last.receiver);
}

}  // namespace

Ledger::Ledger(const Mailbox& mailbox, const SendBuffer& inherited, const Permit& permit,
               WorkerId public_id, std::size_t columns, ReadUnmapped read)
    : mailbox_(mailbox),
      read_(std::move(read)),
      self_(public_id),
      incarnation_(permit.incarnation),
      first_recorded_(permit.first_binding),
      jumps_(mailbox.header->jumps.load()),
      failures_(mailbox, permit, columns) {
  channels_.reserve(columns);
  unreported_.reserve(columns);
  inherited_.reserve(columns);
  // Nothing was ever sent from a new mailbox, and looking would only make its pages resident.
  if (mailbox.header->submitted.load() == 0) return;
  for (std::size_t index = 0; index < columns; ++index) {
    const auto peer = static_cast<WorkerId>(index);
    const SendState state = mailbox.contact(peer).send.load();
    const Mark newest = std::max({inherited.newest(peer), state.left, state.accepted});
    if (newest == Mark{}) continue;
    channels_.resize(index + 1);
    inherited_.resize(index + 1);
    inherited_[peer] = newest;
    channels_[peer].reuses = mailbox.addressed(peer).load();
    update(peer, false);
    // So that a successor's ranges do not reach back over incarnations that sent nothing.
    if (const auto reported = mailbox.reported(peer); reported.live() >= newest)
      reported.store({incarnation_, 0});
  }
}

// A clone of this machine may have used the numbers that this mailbox passed over, and its messages
// have fates of their own. Where the jumps are forgotten, only `unknown` is sure to be true.
template <class Emit>
void Ledger::split_inherited(Mark after, Mark last, Fate fate, Emit emit) const {
  const Mark listed_from{jumps_.listed_from, 0};
  emit(after, std::min(last, listed_from), Fate::unknown);
  after = std::max(after, listed_from);
  for (const auto [from, to] : jumps_.newest) {
    if (to <= after.incarnation) continue;
    emit(after, std::min(last, Mark{from + 1, 0}), fate);
    after = {to, 0};
  }
  emit(after, last, fate);
}

// Turns a span of marks into outcomes: inherited failures, then this incarnation's part.
template <class Visit>
void Ledger::split(WorkerId peer, Mark after, Mark last, Fate fate, Visit visit) const {
  const auto emit = [&](Mark from, Mark to, Fate its_fate) {
    if (to <= from) return;
    const WorkerId receiver = public_id(peer, channels_[peer].reuses);
    visit(Outcome{{self_, receiver, from.incarnation, from.number + 1},
                  {self_, receiver, to.incarnation, to.number},
                  its_fate});
  };
  // What was sent before this mailbox's records begin may have had any fate.
  after = std::max(after, Mark{first_recorded_, 0});
  if (fate != Fate::delivered && peer < inherited_.size())
    split_inherited(after, std::min(last, inherited_[peer]), fate, emit);
  emit(std::max(after, Mark{incarnation_, 0}), last, fate);
}

// Reads the channel's runs after the `reported` mark. The agent reuses a run's place only once all
// of that run is reported, so these hold still. To `report`, call `reserve_for_report` first.
void Ledger::update(WorkerId peer, bool report) {
  if (peer >= channels_.size()) channels_.resize(peer + std::size_t{1});
  Channel& channel = channels_[peer];
  const Contact contact = mailbox_.contact(peer);
  const SendState state = contact.send.load();
  const Mark reported = mailbox_.reported(peer).live();
  // Past the ring, it has taken what waited, though the agent may not have seen that yet.
  channel.is_far_behind = state.is_far_behind != 0 && reported <= state.settled;
  if (state.settled <= reported) return;

  // Runs are counted back from the newest. Before the first failure there is one, not recorded.
  const auto place = [&](unsigned back) { return (state.runs - 1U - back) % kOutcomeRuns; };
  const auto after = [&](unsigned back) {
    return state.runs == 0 ? Mark{} : contact.runs.after[place(back)];
  };
  unsigned count = 1;
  while (count < kOutcomeRuns && after(count - 1) > reported) ++count;
  bool any = false;
  channel.full = !report && count == kOutcomeRuns;
  channel.unread_failures = 0;
  for (unsigned back = count; back-- > 0;) {
    const Mark last = back == 0 ? state.settled : after(back - 1);
    const Fate fate = state.runs == 0 ? Fate::delivered : contact.runs.fates[place(back)];
    split(peer, std::max(reported, after(back)), last, fate, [&](const Outcome& outcome) {
      any = true;
      if (report) this->report(outcome);
      if (outcome.fate == Fate::delivered) return;
      if (!report && channel.unread_failures < kMaxUnreadFailures) ++channel.unread_failures;
      count_failure(outcome);
    });
  }
  if (state.settled.incarnation == incarnation_) channel.settled = state.settled.number;
  if (report || !any) {
    mailbox_.reported(peer).store(state.settled);
    channel.full = false;
  } else if (!channel.listed) {
    channel.listed = true;
    unreported_.push_back(peer);
  }
}

// Call before the channel's `settled` passes it, so that each counts once.
void Ledger::count_failure(const Outcome& failure) {
  const MessageId& last = failure.last;
  if (last.incarnation != incarnation_ ||
      last.number <= channels_[column_of(last.receiver)].settled)
    return;
  if (failures_seen_++ == failures_flushed_) failure_ = failure;
}

// Carries on from the rings into the agent's table. The agent drops what is `reported`. Returns
// whether there may be more.
bool Ledger::report_waiting() {
  const std::vector<FateRange> ranges =
      read_waiting_outcomes(mailbox_, read_, [this](const FateRange& range) {
        return range.peer < channels_.size() &&
               range.through > mailbox_.reported(range.peer).live();
      });
  bool any = false;
  for (const FateRange& range : ranges) {
    const auto reported = mailbox_.reported(range.peer);
    if (range.after > reported.live() || range.through <= reported.live()) continue;
    if (untaken() >= kMostUntaken) return false;
    any = true;
    reserve_for_report();
    split(range.peer, reported.live(), range.through, range.fate, [&](const Outcome& outcome) {
      report(outcome);
      if (outcome.fate != Fate::delivered) count_failure(outcome);
    });
    if (range.through.incarnation == incarnation_)
      channels_[range.peer].settled = range.through.number;
    reported.store(range.through);
  }
  return any && ranges.size() == kMostWaitingAtOnce;
}

void Ledger::collect(bool report) {
  if (!mailbox_.header->settled.any()) return;
  // Each is a few cache misses, which are made to overlap.
  std::array<WorkerId, 2 * kMostExpected> peers;
  std::size_t count = 0;
  const auto look = [&] {
    const std::span batch(peers.data(), std::exchange(count, 0));
    for (const WorkerId peer : batch) prefetch(&mailbox_.sendings[mailbox_.slot(peer)]);
    for (const WorkerId peer : batch) {
      update(peer, report && can_report());
      make_room(peer);
    }
  };
  mailbox_.header->settled.drain([&](std::size_t peer) {
    const IdGroup& group = mailbox_.groups[peer / kBlockCells];
    prefetch(&group.slots[peer % kBlockCells]);
    prefetch(&group.reported[peer % kBlockCells]);
    if (peer < channels_.size()) prefetch(&channels_[peer]);
    peers[count++] = static_cast<WorkerId>(peer);
    if (count == peers.size()) look();
  });
  look();
}

// A reader that rejects messages, or is slow with ones that expire, can make a failure with each
// that it takes. So the ring would fill between any two calls of `outcomes`.
void Ledger::make_room(WorkerId peer) {
  const Channel& channel = channels_[peer];
  const bool is_due = (closing_ && channel.full && untaken() < kMostUntaken) ||
                      (channel.unread_failures >= kMaxUnreadFailures && !failures_.has_plenty());
  if (is_due && can_report()) update(peer, true);
}

void Ledger::begin_close() {
  closing_ = true;
  for (const WorkerId peer : unreported_) make_room(peer);
}

// A channel's outcomes name one receiver at a time, so what is still open with the id's last owner
// ends here.
[[gnu::noinline]] void Ledger::turn_to(WorkerId receiver) {
  const WorkerId peer = column_of(receiver);
  Channel& channel = channels_[peer];
  const Mark last = channel.sent != 0          ? Mark{incarnation_, channel.sent}
                    : peer < inherited_.size() ? inherited_[peer]
                                               : Mark{};
  if (last > mailbox_.reported(peer).live()) give_up(peer, last);
  mailbox_.addressed(peer).store(reuses_of(receiver));
  channel = {.sent = channel.sent,
             .reuses = reuses_of(receiver),
             .settled = channel.sent,
             .listed = channel.listed};
}

// Reports the channel's outcomes up to there, with `unknown` for those that have none.
void Ledger::give_up(WorkerId peer, Mark last) {
  const auto reported = mailbox_.reported(peer);
  reserve_for_report();
  update(peer, true);
  reserve_for_report();
  split(peer, reported.load(), last, Fate::unknown, [&](const Outcome& outcome) {
    report(outcome);
    count_failure(outcome);
  });
  reported.store(last);
}

std::uint64_t Ledger::next_number(WorkerId receiver) {
  const WorkerId peer = column_of(receiver);
  if (const std::uint64_t failures = mailbox_.header->failures_settled.load();
      failures != failures_settled_) {
    failures_settled_ = failures;
    collect();
  }
  if (peer >= channels_.size()) channels_.resize(peer + std::size_t{1});
  Channel& channel = channels_[peer];
  if (channel.reuses != reuses_of(receiver)) turn_to(receiver);
  if (channel.is_far_behind) update(peer, false);
  make_room(peer);
  const bool is_refused = channel.unread_failures >= kMaxUnreadFailures || channel.is_far_behind;
  return is_refused ? 0 : channel.sent + 1;
}

void Ledger::note_sent(WorkerId peer) {
  ++channels_[peer].sent;
  ++sent_;
}

bool Ledger::has_outcomes() {
  collect();
  return !unreported_.empty() || untaken() != 0;
}

// A report that failed half way would be made again, and the channels after it not at all.
void Ledger::reserve_for_report() {
  delivered_.reserve(kOutcomeRuns);
  failures_.reserve(kMostOutcomesAtOnce);
}

bool Ledger::can_report() {
  try {
    reserve_for_report();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

void Ledger::report(const Outcome& outcome) {
  outcome.fate == Fate::delivered ? delivered_.add(outcome) : failures_.add(outcome);
}

void Ledger::report_listed() {
  collect(true);
  for (; !unreported_.empty(); unreported_.pop_back()) {
    reserve_for_report();
    update(unreported_.back(), true);
    channels_[unreported_.back()].listed = false;
  }
  while (read_ && report_waiting()) {
  }
  mailbox_.clear_refused();
}

void Ledger::set_aside_retired(const View& view) {
  collect();
  std::erase_if(unreported_, [&](WorkerId peer) {
    if (view.is_member(peer) || !can_report()) return false;
    update(peer, true);
    channels_[peer].listed = false;
    return true;
  });
}

std::vector<Outcome> Ledger::outcomes() {
  if (!closed_) report_listed();
  const bool has_failures = failures_.untaken() != 0;
  std::vector<Outcome> found;
  found.reserve(untaken());
  if (has_failures) failures_.take(found);
  delivered_.move_to(found);
  if (has_failures) std::ranges::sort(found, {}, &Outcome::first);
  return found;
}

void Ledger::close() {
  report_listed();
  for (const MessageId& id : flush_target().last_sent)
    give_up(id.receiver, {incarnation_, id.number});
  // That may have found more outcomes.
  report_listed();
  closed_ = true;
}

Ledger::Target Ledger::flush_target() {
  collect();
  Target target{{}, failures_flushed_};
  for (std::size_t peer = 0; peer < channels_.size(); ++peer) {
    const Channel& channel = channels_[peer];
    if (channel.settled < channel.sent) {
      target.last_sent.push_back({self_, static_cast<WorkerId>(peer), incarnation_, channel.sent});
    }
  }
  return target;
}

bool Ledger::reached(Target& target) {
  collect();
  std::vector<MessageId>& ids = target.last_sent;
  while (!ids.empty() && channels_[ids.back().receiver].settled >= ids.back().number) {
    ids.pop_back();
  }
  return ids.empty() || channels_[ids.back().receiver].full;
}

Result<> Ledger::verdict(const Target& target) {
  const auto is_open = [&](const MessageId& id) {
    return channels_[id.receiver].settled < id.number;
  };
  for (const MessageId& id : target.last_sent) {
    if (!is_open(id) || !channels_[id.receiver].full) continue;
    return fail(Errc::outcomes_unread,
                "the channel to worker " + std::to_string(id.receiver) +
                    " has too many unread failures; read the outcomes first");
  }
  if (const auto open = std::ranges::find_if(target.last_sent, is_open);
      open != target.last_sent.end()) {
    MessageId first = *open;
    first.number = channels_[first.receiver].settled + 1;
    std::string detail = "the deadline passed with no outcome for " + describe(first, *open);
    if (const auto more = std::ranges::count_if(target.last_sent, is_open) - 1; more != 0)
      detail += ", and on " + std::to_string(more) + " more channels";
    return fail(Errc::timed_out, std::move(detail));
  }
  if (failures_seen_ == target.failures_flushed) return {};
  if (std::exchange(failures_flushed_, failures_seen_) != failures_seen_)
    failed_count_ = tried_count_;
  return undelivered();
}

Result<> Ledger::undelivered() const {
  return fail(Errc::undelivered, describe(failure_.first, failure_.last) + " ended as " +
                                     std::string(name(failure_.fate)));
}

// A later target covers an earlier one. So when there are too many, the newest gives way to a newer
// still, and the oldest is sure to stay until it is reached.
void Ledger::keep_target() {
  Target whole = flush_target();
  std::vector<MessageId> added;
  std::ranges::set_difference(whole.last_sent, newest_target_, std::back_inserter(added));
  const bool replaces = target_bytes_ >= kMostTargetBytes && targets_.size() > 1;
  if (replaces) {
    const std::vector<MessageId>& last = targets_.rbegin()->second.last_sent;
    added.insert(added.end(), last.begin(), last.end());
    keep_last(added);
  }
  const auto kept = targets_.emplace(sent_, Target{added}).first;
  target_bytes_ += bytes_of(kept->second);
  if (replaces) target_bytes_ -= bytes_of(targets_.extract(std::prev(kept)).mapped());
  newest_target_ = std::move(whole.last_sent);
}

Ledger::Target Ledger::target_for_first(std::uint64_t count) {
  count = std::min(count, sent_);
  tried_count_ = std::max(tried_count_, count);
  Target target{{}, failures_flushed_};
  if (count <= flushed_count_) return target;
  if (targets_.lower_bound(count) == targets_.end()) keep_target();
  const auto end = std::next(targets_.lower_bound(count));
  if (end == targets_.end()) return {newest_target_, failures_flushed_};
  for (auto part = targets_.begin(); part != end; ++part)
    std::ranges::copy(part->second.last_sent, std::back_inserter(target.last_sent));
  keep_last(target.last_sent);
  return target;
}

// A repeat cannot be told from a new flush of the same messages. So once a flush has failed, all
// counts fail that had been tried by then.
Result<> Ledger::verdict_for_first(std::uint64_t count, Result<> verdict) const {
  count = std::min(count, sent_);
  return verdict && count != 0 && count <= failed_count_ ? undelivered() : std::move(verdict);
}

bool Ledger::has_reached_target() { return !targets_.empty() && reached(targets_.begin()->second); }

void Ledger::drop_reached_targets() {
  while (has_reached_target() && targets_.begin()->second.last_sent.empty()) {
    const auto reached = targets_.extract(targets_.begin());
    flushed_count_ = reached.key();
    target_bytes_ -= bytes_of(reached.mapped());
  }
}

}  // namespace hearsay
