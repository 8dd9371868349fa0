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
// A run ends at an urgent message that is no request, and stays until its outcome is reported.
constexpr std::size_t kMostRequestRuns = 4096;
constexpr std::size_t kMostTargetBytes = 1 << 20;

std::size_t bytes_of(const Ledger::Target& target) {
  constexpr std::size_t kNodeBytes = 96;
  return kNodeBytes + target.last_sent.capacity() * sizeof(MessageId);
}

// Leaves the last of each channel, in order.
void keep_last(std::vector<MessageId>& ids) {
  std::ranges::sort(ids, std::greater());
  const auto channel = [](const MessageId& id) { return std::pair(id.receiver, id.track); };
  ids.erase(std::ranges::unique(ids, {}, channel).begin(), ids.end());
  std::ranges::reverse(ids);
}

std::string describe(const MessageId& first, const MessageId& last) {
  return (last.track == Track::urgent ? "urgent messages " : "messages ") +
         std::to_string(first.number) + " to " + std::to_string(last.number) + " for worker " +
         std::to_string(last.receiver);
}

tl::unexpected<Error> too_many_unread(WorkerId receiver) {
  return fail(Errc::outcomes_unread, "the channel to worker " + std::to_string(receiver) +
                                         " has too many unread failures; read the outcomes first");
}

}  // namespace

Ledger::Ledger(const Mailbox& mailbox, const Inherited& inherited, const Permit& permit,
               WorkerId public_id, std::size_t columns, ReadUnmapped read, OpenRequests& requests)
    : requests_(requests),
      read_(std::move(read)),
      self_(public_id),
      incarnation_(permit.incarnation),
      first_recorded_(permit.first_binding),
      jumps_(mailbox.header->jumps.load()),
      failures_(mailbox, permit, columns) {
  for (const Track track : mailbox.geometry.tracks()) books_.push_back({mailbox.on(track)});
  for (Book& book : books_) inherit(book, inherited, columns);
}

void Ledger::inherit(Book& book, const Inherited& inherited, std::size_t columns) {
  const Mailbox& mailbox = book.mailbox;
  book.channels.reserve(columns);
  book.unreported.reserve(columns);
  book.inherited.reserve(columns);
  // Nothing was ever sent from a new mailbox, and looking would only make its pages resident.
  if (mailbox.port->submitted.load() == 0) return;
  for (std::size_t index = 0; index < columns; ++index) {
    const auto peer = static_cast<WorkerId>(index);
    const SendState state = mailbox.contact(peer).send.load();
    const Mark newest = std::max({inherited(mailbox.track, peer), state.left, state.accepted});
    if (newest == Mark{}) continue;
    book.channels.resize(index + 1);
    book.inherited.resize(index + 1);
    book.inherited[peer] = newest;
    book.channels[peer].reuses = mailbox.addressed(peer).load();
    update(book, peer, false);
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

// Calls `emit(after, last, are_requests)` for each part of this incarnation's span.
template <class Emit>
void Ledger::split_around_requests(WorkerId peer, Mark after, Mark last, Emit emit) const {
  for (auto run = request_runs_.upper_bound({peer, after.number});
       after < last && run != request_runs_.end() && run->first.first == peer; ++run) {
    const Mark start = std::clamp(Mark{incarnation_, run->second - 1}, after, last);
    emit(after, start, false);
    after = std::min(Mark{incarnation_, run->first.second}, last);
    emit(start, after, true);
  }
  emit(after, last, false);
}

// Turns a span of marks into outcomes: inherited failures, then this incarnation's part.
template <class Visit>
void Ledger::split(const Book& book, WorkerId peer, Mark after, Mark last, Fate fate, Visit visit) {
  const Track track = book.mailbox.track;
  if (track == Track::reply)
    return replies_.note_fate(peer, last.incarnation == incarnation_ ? last.number : 0, fate);
  const auto range = [&](Mark from, Mark to, Fate its_fate) {
    const WorkerId receiver = public_id(peer, book.channels[peer].reuses);
    return Outcome{{self_, receiver, from.incarnation, from.number + 1, track},
                   {self_, receiver, to.incarnation, to.number, track},
                   its_fate};
  };
  const auto emit = [&](Mark from, Mark to, Fate its_fate) {
    if (from < to) visit(range(from, to, its_fate));
  };
  // What was sent before this mailbox's records begin may have had any fate.
  after = std::max(after, Mark{first_recorded_, 0});
  if (fate != Fate::delivered && peer < book.inherited.size())
    split_inherited(after, std::min(last, book.inherited[peer]), fate, emit);
  after = std::max(after, Mark{incarnation_, 0});
  if (track == Track::ordinary) return emit(after, last, fate);
  split_around_requests(peer, after, last, [&](Mark from, Mark to, bool are_requests) {
    if (!are_requests) return emit(from, to, fate);
    if (from >= to || fate == Fate::delivered) return;
    const Outcome failure = range(from, to, fate);
    end_growing_range(failure.last.receiver);
    requests_.note_failure(failure);
    recent_failures_.add(failure, book.channels[peer].settled);
  });
}

void Ledger::note_reported(Book& book, WorkerId peer, Mark last) {
  book.mailbox.reported(peer).store(last);
  if (book.mailbox.track != Track::urgent || last.incarnation != incarnation_) return;
  request_runs_.erase(request_runs_.lower_bound({peer, 0}),
                      request_runs_.upper_bound({peer, last.number}));
}

bool Ledger::make_room_for_request(WorkerId peer) {
  Book& book = books_[index_of(Track::urgent)];
  const auto has_room = [&] {
    return request_runs_.size() < kMostRequestRuns ||
           request_runs_.contains({peer, std::uint64_t{book.channels[peer].sent}}) ||
           request_runs_.lower_bound({peer, 0}) == request_runs_.lower_bound({peer + 1, 0});
  };
  if (!has_room()) report_unasked(book);
  return has_room();
}

void Ledger::note_request(WorkerId peer, std::uint64_t number) {
  auto run = request_runs_.extract({peer, number - 1});
  if (run.empty()) {
    request_runs_[{peer, number}] = number;
    return;
  }
  run.key().second = number;
  request_runs_.insert(std::move(run));
}

// Reads the channel's runs after the `reported` mark. The agent reuses a run's place only once all
// of that run is reported, so these hold still. To `report`, call `reserve_for_report` first.
void Ledger::update(Book& book, WorkerId peer, bool report) {
  if (peer >= book.channels.size()) book.channels.resize(peer + std::size_t{1});
  has_news_for_watches_ = true;
  Channel& channel = book.channels[peer];
  const Contact contact = book.mailbox.contact(peer);
  const SendState state = contact.send.load();
  const Mark reported = book.mailbox.reported(peer).live();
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
    split(book, peer, std::max(reported, after(back)), last, fate, [&](const Outcome& outcome) {
      any = true;
      if (report) this->report(outcome);
      if (outcome.fate == Fate::delivered) return;
      if (!report && channel.unread_failures < kMaxUnreadFailures) ++channel.unread_failures;
      count_failure(outcome);
    });
  }
  if (state.settled.incarnation == incarnation_) channel.settled = state.settled.number;
  if (report || !any) {
    note_reported(book, peer, state.settled);
    channel.full = false;
  } else if (!channel.listed) {
    channel.listed = true;
    book.unreported.push_back(peer);
  }
}

// Call before the channel's `settled` passes it, so that each counts once.
void Ledger::count_failure(const Outcome& failure) {
  const MessageId& last = failure.last;
  if (last.incarnation != incarnation_ || last.number <= channel_of(last).settled) return;
  recent_failures_.add(failure, channel_of(last).settled);
  if (failures_seen_++ == failures_flushed_) failure_ = failure;
}

// Carries on from the rings into the agent's table. The agent drops what is `reported`. Returns
// whether there may be more.
bool Ledger::report_waiting(Book& book, std::optional<WorkerId> only) {
  const std::vector<FateRange> ranges =
      read_waiting_outcomes(book.mailbox, read_, [&](const FateRange& range) {
        return range.peer < book.channels.size() && range.peer == only.value_or(range.peer) &&
               range.through > book.mailbox.reported(range.peer).live();
      });
  bool any = false;
  for (const FateRange& range : ranges) {
    const auto reported = book.mailbox.reported(range.peer);
    if (range.after > reported.live() || range.through <= reported.live()) continue;
    if (untaken() >= kMostUntaken) return false;
    any = has_news_for_watches_ = true;
    reserve_for_report();
    split(book, range.peer, reported.live(), range.through, range.fate,
          [&](const Outcome& outcome) {
            report(outcome);
            if (outcome.fate != Fate::delivered) count_failure(outcome);
          });
    if (range.through.incarnation == incarnation_)
      book.channels[range.peer].settled = range.through.number;
    note_reported(book, range.peer, range.through);
  }
  return any && ranges.size() == kMostWaitingAtOnce;
}

void Ledger::collect() {
  for (Book& book : books()) collect(book, false);
}

void Ledger::collect(Book& book, bool report) {
  if (!book.mailbox.port->settled.any()) return;
  // Each is a few cache misses, which are made to overlap.
  std::array<WorkerId, 2 * kMostExpected> peers;
  std::size_t count = 0;
  const auto look = [&] {
    const std::span batch(peers.data(), std::exchange(count, 0));
    for (const WorkerId peer : batch) prefetch(&book.mailbox.sendings[book.mailbox.slot(peer)]);
    for (const WorkerId peer : batch) {
      update(book, peer, report && can_report());
      make_room(book, peer);
    }
  };
  book.mailbox.port->settled.drain([&](std::size_t peer) {
    const PeerGroup& group = book.mailbox.peers(peer);
    prefetch(&group.slots[peer % kBlockCells]);
    prefetch(&group.reported[peer % kBlockCells]);
    if (peer < book.channels.size()) prefetch(&book.channels[peer]);
    peers[count++] = static_cast<WorkerId>(peer);
    if (count == peers.size()) look();
  });
  look();
}

// A reader that rejects messages, or is slow with ones that expire, can make a failure with each
// that it takes. So the ring would fill between any two calls of `outcomes`.
void Ledger::make_room(Book& book, WorkerId peer) {
  const Channel& channel = book.channels[peer];
  // A request's failure must not wait for the program to read the outcomes before it.
  const bool is_unasked = closing_ || book.mailbox.track != Track::ordinary;
  const bool is_due = (is_unasked && channel.full && untaken() < kMostUntaken) ||
                      (channel.unread_failures >= kMaxUnreadFailures && !failures_.has_plenty());
  if (is_due && can_report()) update(book, peer, true);
}

void Ledger::begin_close() {
  closing_ = true;
  for (Book& book : books()) {
    for (const WorkerId peer : book.unreported) make_room(book, peer);
  }
}

void Ledger::look_for_failures(Track track) {
  Book& book = books_[index_of(track)];
  const std::uint64_t failures = book.mailbox.port->failures_settled.load();
  if (std::exchange(book.failures_settled, failures) != failures) collect(book, false);
}

std::uint64_t Ledger::settled_through(Track track, WorkerId peer) {
  Book& book = books_[index_of(track)];
  collect(book, false);
  return book.channels[peer].settled;
}

// A channel's outcomes name one receiver at a time, so what is still open with the id's last owner
// ends here.
[[gnu::noinline]] void Ledger::turn_to(Book& book, WorkerId receiver) {
  const WorkerId peer = column_of(receiver);
  Channel& channel = book.channels[peer];
  const Mark last = channel.sent != 0              ? Mark{incarnation_, channel.sent}
                    : peer < book.inherited.size() ? book.inherited[peer]
                                                   : Mark{};
  if (last > book.mailbox.reported(peer).live()) give_up(book, peer, last);
  book.mailbox.addressed(peer).store(reuses_of(receiver));
  channel = {.sent = channel.sent,
             .reuses = reuses_of(receiver),
             .settled = channel.sent,
             .listed = channel.listed};
}

// Reports every fate that the agent has for the channel. The agent moves them from its table to the
// ring meanwhile, so none is left only if the table has nothing new, and then the ring has not.
void Ledger::report_known(Book& book, WorkerId peer) {
  const auto reported = book.mailbox.reported(peer);
  Mark before;
  do {
    before = reported.live();
    if (read_ && book.mailbox.contact(peer).send.load().runs >= kOutcomeRuns)
      report_waiting(book, peer);
    reserve_for_report();
    update(book, peer, true);
  } while (reported.live() != before);
}

// Reports the channel's outcomes up to there, with `unknown` for those that have none.
void Ledger::give_up(Book& book, WorkerId peer, Mark last) {
  const auto reported = book.mailbox.reported(peer);
  report_known(book, peer);
  reserve_for_report();
  split(book, peer, reported.load(), last, Fate::unknown, [&](const Outcome& outcome) {
    report(outcome);
    count_failure(outcome);
  });
  note_reported(book, peer, std::max(last, reported.load()));
}

std::uint64_t Ledger::next_number(Track track, WorkerId receiver) {
  const WorkerId peer = column_of(receiver);
  look_for_failures(track);
  Book& book = books_[index_of(track)];
  if (peer >= book.channels.size()) book.channels.resize(peer + std::size_t{1});
  Channel& channel = book.channels[peer];
  if (channel.reuses != reuses_of(receiver)) turn_to(book, receiver);
  if (channel.is_far_behind) update(book, peer, false);
  make_room(book, peer);
  // The agent runs meanwhile, so after taking all in, another look could find it far behind again.
  if (channel.is_far_behind && (track == Track::ordinary || !report_unasked(book))) return 0;
  return channel.unread_failures >= kMaxUnreadFailures ? 0 : channel.sent + 1;
}

void Ledger::note_sent(Track track, WorkerId peer) {
  ++books_[index_of(track)].channels[peer].sent;
  ++sent_;
}

bool Ledger::has_outcomes() {
  collect();
  return untaken() != 0 ||
         std::ranges::any_of(books(), [](const Book& book) { return !book.unreported.empty(); });
}

// A report that failed half way would be made again, and the channels after it not at all.
void Ledger::reserve_for_report() {
  delivered_.reserve(kOutcomeRuns + growing_.size());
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

// Requests cut the urgent messages between them into ranges of their own. If nobody reads those,
// they must not pile up. Returns whether the outcome is now in a range that spans requests.
bool Ledger::join_across_requests(const Outcome& outcome) {
  const bool is_delivered = outcome.fate == Fate::delivered;
  const auto range = growing_.find(outcome.last.receiver);
  if (range == growing_.end()) {
    if (!is_delivered || delivered_.size() < kMostUntaken / 2) return false;
    try {
      growing_.emplace(outcome.last.receiver, outcome);
    } catch (const std::bad_alloc&) {
      return false;
    }
  } else if (is_delivered) {
    range->second.last = outcome.last;
  } else {
    end_growing_range(outcome.last.receiver);
  }
  return is_delivered;
}

// Such a range spans nothing that has failed.
void Ledger::end_growing_range(WorkerId receiver) {
  const auto range = growing_.find(receiver);
  if (range == growing_.end()) return;
  delivered_.reserve(1);
  delivered_.add(range->second);
  growing_.erase(range);
}

void Ledger::report(const Outcome& outcome) {
  if (outcome.last.track == Track::urgent && join_across_requests(outcome)) return;
  outcome.fate == Fate::delivered ? delivered_.add(outcome) : failures_.add(outcome);
}

void Ledger::report_listed(Book& book) {
  collect(book, true);
  for (; !book.unreported.empty(); book.unreported.pop_back()) {
    reserve_for_report();
    update(book, book.unreported.back(), true);
    book.channels[book.unreported.back()].listed = false;
  }
  while (read_ && report_waiting(book)) {
  }
  book.mailbox.clear_refused();
}

void Ledger::report_listed() {
  for (Book& book : books()) report_listed(book);
}

// Requests and replies have no outcomes for the program, so it cannot be expected to read any.
// Returns whether there was room for all.
bool Ledger::report_unasked(Book& book) {
  try {
    if (untaken() < kMostUntaken) report_listed(book);
    return untaken() < kMostUntaken;
  } catch (const std::bad_alloc&) {
    // The rest stays where it is, and the send is refused.
    return false;
  }
}

void Ledger::set_aside_retired(const View& view) {
  collect();
  for (Book& book : books()) {
    std::erase_if(book.unreported, [&](WorkerId peer) {
      if (view.is_member(peer) || !can_report()) return false;
      update(book, peer, true);
      book.channels[peer].listed = false;
      return true;
    });
  }
}

std::vector<Outcome> Ledger::outcomes() {
  if (!closed_) report_listed();
  const bool has_failures = failures_.untaken() != 0;
  std::vector<Outcome> found;
  found.reserve(untaken());
  if (has_failures) failures_.take(found);
  delivered_.move_to(found);
  for (const auto& [receiver, range] : growing_) found.push_back(range);
  growing_.clear();
  if (has_failures) std::ranges::sort(found, {}, &Outcome::first);
  return found;
}

void Ledger::close() {
  report_listed();
  for (const MessageId& id : flush_target().last_sent)
    give_up(books_[index_of(id.track)], id.receiver, {incarnation_, id.number});
  // A successor could not tell that these were requests.
  while (!request_runs_.empty()) {
    const auto [peer, last] = request_runs_.rbegin()->first;
    give_up(books_[index_of(Track::urgent)], peer, {incarnation_, last});
  }
  // That may have found more outcomes.
  report_listed();
  closed_ = has_news_for_watches_ = true;
}

bool Ledger::awaits_outcome(const MessageId& id) {
  const Channel& channel = channel_of(id);
  return !closed_ && channel.settled < id.number && !channel.full;
}

Result<Fate> Ledger::fate_of(const MessageId& id) {
  if (id.sender != self_ || id.incarnation != incarnation_ ||
      index_of(id.track) >= std::min(books_.size(), index_of(Track::reply)) ||
      column_of(id.receiver) >= books_[index_of(id.track)].channels.size() || id.number == 0 ||
      id.number > channel_of(id).sent)
    return fail(Errc::invalid_argument, "this incarnation has sent no message with that id");
  if (!closed_) collect();
  if (awaits_outcome(id)) return fail(Errc::empty);
  if (const std::optional<Fate> failed = recent_failures_.fate_of(id)) return *failed;
  if (channel_of(id).settled >= id.number) return Fate::delivered;
  if (closed_) return Fate::unknown;
  return too_many_unread(id.receiver);
}

bool Ledger::has_watched_outcome() {
  if (!closed_) collect();
  if (std::exchange(has_news_for_watches_, false))
    watches_.review([this](const MessageId& id) { return !awaits_outcome(id); });
  return watches_.any_over();
}

std::optional<MessageId> Ledger::next_watched_outcome() {
  return has_watched_outcome() ? watches_.take_one_that_is_over() : std::nullopt;
}

std::uint64_t Ledger::last_to_flush(const Book& book, WorkerId peer) const {
  const std::uint64_t sent = book.channels[peer].sent;
  if (book.mailbox.track == Track::ordinary) return sent;
  if (book.mailbox.track == Track::reply) return 0;
  const auto run = request_runs_.find({peer, sent});
  return run != request_runs_.end() ? run->second - 1 : sent;
}

Ledger::Target Ledger::flush_target() {
  collect();
  Target target{{}, failures_flushed_};
  for (const Book& book : books()) {
    for (std::size_t index = 0; index < book.channels.size(); ++index) {
      const Channel& channel = book.channels[index];
      if (channel.settled >= channel.sent) continue;
      const auto peer = static_cast<WorkerId>(index);
      if (const std::uint64_t last = last_to_flush(book, peer); channel.settled < last)
        target.last_sent.push_back({self_, peer, incarnation_, last, book.mailbox.track});
    }
  }
  if (books().size() > 1) std::ranges::sort(target.last_sent);
  return target;
}

bool Ledger::reached(Target& target) {
  collect();
  std::vector<MessageId>& ids = target.last_sent;
  while (!ids.empty() && channel_of(ids.back()).settled >= ids.back().number) {
    ids.pop_back();
  }
  return ids.empty() || channel_of(ids.back()).full;
}

Result<> Ledger::verdict(const Target& target) {
  const auto is_open = [&](const MessageId& id) { return channel_of(id).settled < id.number; };
  for (const MessageId& id : target.last_sent) {
    if (is_open(id) && channel_of(id).full) return too_many_unread(id.receiver);
  }
  if (const auto open = std::ranges::find_if(target.last_sent, is_open);
      open != target.last_sent.end()) {
    MessageId first = *open;
    first.number = channel_of(first).settled + 1;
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
