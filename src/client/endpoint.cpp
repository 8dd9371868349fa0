#include "client/endpoint.hpp"

#include <utility>

#include "base/error.hpp"
#include "client/public_ids.hpp"
#include "client/skipping.hpp"
#include "client/versions.hpp"

namespace hearsay {
namespace {

// The last incarnation may have died in the middle of writing a register.
const Mailbox& taken_over(const Mailbox& mailbox, std::size_t columns) {
  mailbox.header->worker_redo.finish(
      {mailbox.contacts, reinterpret_cast<std::byte*>(mailbox.groups + blocks_for(columns))});
  return mailbox;
}

Result<> not_received() {
  return fail(Errc::invalid_argument, "this incarnation has not received that message");
}

}  // namespace

std::uint64_t Endpoint::request(const Mailbox& mailbox, Time now, const NewsSubjects& news_subjects,
                                Role role, bool fresh_queue) {
  mailbox.header->fresh_queue.store(fresh_queue ? 1 : 0);
  mailbox.header->only_sends.store(role == Role::only_sends ? 1 : 0);
  if (std::exchange(mailbox.header->news_subjects, news_subjects) != news_subjects)
    mailbox.header->subjects_changed_at = now + kMillisecond;
  mailbox.header->wants_names.store(news_subjects != NewsSubjects{} ? 1 : 0);
  mailbox.header->life.store(now);
  mailbox.header->busy_until.store(0);
  mailbox.clear_refused();
  return mailbox.header->request.fetch_add(1) + 1;
}

Endpoint::Endpoint(View view, Mailbox mailbox, const Latch<Permit>& permit, Confirm confirm,
                   Time now, SpareMemory spare)
    : view_(view),
      mailbox_(taken_over(mailbox, view.column_count())),
      live_permit_(&permit),
      permit_(permit.load()),
      confirm_(confirm),
      buffer_(mailbox, view.column_count(), spare),
      ledger_(mailbox, buffer_, permit_, public_id_, view.column_count(), std::move(spare.read)),
      stamp_{permit_.incarnation, 0},
      head_(permit_.inbox_start),
      tail_(permit_.inbox_start) {
  mailbox_.header->refusals.store(0);
  mailbox_.header->letters_taken.store(permit_.letters_start);
  mailbox_.header->inbox_head.store(head_);
  mailbox_.header->inbox_taken.store(head_);
  mailbox_.header->inbox_read.store(head_);
  mailbox_.header->queue_grace.store(0);
  if (permit_.queue.phase != QueuePhase::read) letters_to_pass_ = 0;
  list_left_unsettled();
  tick(now);
}

void Endpoint::heed_agent(Time now) {
  buffer_.tend(now);
  // The interval under way may be of a longer resolution.
  if (interval_ends_ - now > view_.header->event_resolution.load(std::memory_order_relaxed))
    interval_ends_ = 0;
  if (const std::uint64_t digest = view_.header->fleet_digest.load(); fleet_digest_ != digest) {
    fleet_digest_ = digest;
    std::size_t members = 0;
    for (const auto& word : view_.header->members) members += std::popcount(word.load());
    channels_ = std::min(view_.column_count(), contacts_for(members));
  }
  MailboxHeader& header = *mailbox_.header;
  const std::uint32_t version = header.contacts_version.load();
  if (version == header.contacts_seen.load(std::memory_order_relaxed)) return;
  ledger_.set_aside_retired(view_);
  header.contacts_seen.store(version);
}

Stamp Endpoint::knows(WorkerId q) const {
  if (q == id()) return stamp_;
  if (q >= view_.column_count()) return {};
  return mailbox_.knows(q);
}

void Endpoint::learn(WorkerId q, Stamp stamp) {
  if (q == id() || stamp <= knows(q)) return;
  mailbox_.learnt(q).store(stamp);
  mailbox_.mark(mailbox_.header->learnt, &IdGroup::newly_learnt, q);
}

void Endpoint::note_fetched(WorkerId q, Stamp version, Stamp event) {
  learn(q, event);
  if (may_hold(q, version)) return;
  early_versions_.resize(view_.column_count());
  early_versions_[q] = version;
}

bool Endpoint::may_hold(WorkerId q, Stamp stamp) const {
  return event_behind(stamp, most_lead_so_far(view_)) <= knows(q) ||
         (q < early_versions_.size() && stamp <= early_versions_[q]);
}

Stamp Endpoint::tick(Time now) { return begin_event(next_free_number(), now); }

std::uint64_t Endpoint::next_free_number() const {
  return std::max(stamp_.event, state_.published().event) + 1;
}

Stamp Endpoint::begin_event(std::uint64_t number, Time now) {
  show_life(now);
  stamp_.event = number;
  mailbox_.header->stamp.store(stamp_);
  // Intervals start on the fleet's clock, so that all counters tend to move together.
  const Time resolution = view_.header->event_resolution.load(std::memory_order_relaxed);
  const Time shift = view_.header->clock_shift.load(std::memory_order_relaxed);
  interval_ends_ = resolution <= 0 ? 0 : next_multiple(now, resolution, shift);
  return stamp_;
}

Result<> Endpoint::busy_for(Duration span, Time now) {
  if (span < Duration() || span > Worker::kLongestBusy)
    return fail(Errc::invalid_argument, "a worker can be busy for 0 to 24 hours");
  show_life(now);
  mailbox_.header->busy_until.store(now + span.count());
  return {};
}

Result<> Endpoint::hold(WorkerId q, Stamp stamp, Time now) {
  show_life(now);
  if (q >= view_.column_count() || (stamp.known() && !view_.is_member(q)))
    return fail(Errc::unknown_worker);
  if (q == id()) return fail(Errc::invalid_argument, "a worker cannot be its own keeper");
  if (!may_hold(q, stamp) || stamp.known() != (stamp.event != 0))
    return fail(Errc::invalid_argument, "this worker does not know of that event");
  state_.hold(q, stamp, now);
  ring_reasons_ |= kRingForSends;
  return {};
}

Result<Stamp> Endpoint::publish(Bytes state, Time now) {
  if (const std::size_t limit = mailbox_.geometry.state.max_state_bytes; state.size() > limit) {
    return fail(Errc::too_large,
                "the state is over max_state_bytes, which is " + std::to_string(limit));
  }
  if (!state_.can_publish()) {
    return fail(Errc::bad_config,
                "this machine's memory bounds had no room for publishing when its run folder was "
                "made: `hearsay fleet check` says how far to raise them");
  }
  show_life(now);
  const Stamp version{incarnation(), next_free_number()};
  if (event_behind(version, most_version_lead(view_)) > stamp_) begin_event(version.event, now);
  state_.publish(version, version == stamp_, state);
  ring_reasons_ |= kRingForSends;
  return version;
}

void Endpoint::note_event(Time now) {
  // Sharing the last version's number keeps the cell's step at 1, as differences predict.
  if (now >= interval_ends_) begin_event(std::max(stamp_.event + 1, state_.published().event), now);
}

void Endpoint::count_refusals(std::uint64_t count) {
  mailbox_.header->refusals.store(stats_.refused += count, std::memory_order_relaxed);
}

// Once for each send at most, so that an idle worker which keeps looking costs the fleet nothing.
void Endpoint::note_awaiting() {
  std::atomic<std::uint8_t>& awaits = mailbox_.header->awaits_outcomes;
  if (std::exchange(sent_when_awaiting_, stats_.sent) == stats_.sent || awaits.load() != 0) return;
  awaits.store(1);
  ring_reasons_ |= kRingForSends;
}

bool Endpoint::try_send_to_all(std::span<const WorkerId> peers, Bytes payload, Time now,
                               Time expires_at, std::span<Result<MessageId>> results) {
  show_life(now);
  // Each message has a first block of its own, so only what is larger can be shared.
  const bool shares = peers.size() > 1 && send_blocks_for(payload.size()) > 1;
  std::uint16_t copy = shares ? 1 : 0;
  std::optional<std::uint64_t> refused_at;
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (!lacks_room(results[index])) continue;
    results[index] = accept(peers[index], payload, now, expires_at, copy, Spare::take);
    if (!refused_at && lacks_room(results[index])) refused_at = refused_at_;
    if (results[index] && shares && ++copy == 0) {
      buffer_.end_copies();
      copy = 1;
    }
  }
  buffer_.end_copies();
  refused_at_ = refused_at;
  return !refused_at;
}

// A worker that has just joined can be answered before this machine's record has it.
bool Endpoint::may_send_to(WorkerId receiver) const {
  const WorkerId column = column_of(receiver);
  if (column >= view_.column_count()) return false;
  if (view_.is_member(column)) return view_.is_of(receiver);
  const Incarnation heard = mailbox_.contact(column).read.live().mark.incarnation;
  return heard != 0 && view_.is_of(receiver, heard) &&
         reuses_of(receiver) == view_.owner(column).reuses + (view_.is_retired(column) ? 1 : 0);
}

[[gnu::flatten]] Result<MessageId> Endpoint::accept(WorkerId receiver, Bytes payload, Time now,
                                                    Time expires_at, std::uint16_t copy,
                                                    Spare spare) {
  if (payload.size() > mailbox_.geometry.max_message_bytes) return fail(Errc::too_large);
  if (!may_send_to(receiver)) return fail(Errc::unknown_worker);
  const StoredWorker peer = column_of(receiver);
  if (expires_at != kEndOfTime && Duration(expires_at - exact(now)) > SendOptions::kLongestLife)
    return fail(Errc::invalid_argument, "a message can expire at most 30 days from now");
  const std::uint64_t number = ledger_.next_number(receiver);
  if (number == 0) {
    mailbox_.note_refused(peer, now);
    return fail(Errc::outcomes_unread);
  }
  if (!(copy > 1 ? buffer_.make_room_for_copy(peer, payload.size(), channels_)
                 : buffer_.make_room(peer, payload.size(), channels_, spare))) {
    refused_at_ = buffer_.releases_seen();
    note_awaiting();
    return fail(Errc::no_room);
  }
  refused_at_.reset();
  note_event(now);
  buffer_.next_envelope() = {.length = static_cast<std::uint32_t>(payload.size()),
                             .reuses = reuses_of(receiver) % 256U,
                             .receiver = peer,
                             .copy = copy,
                             .mark = {incarnation(), number},
                             .event = stamp_.event,
                             .send_count = ++stats_.sent,
                             .sent_at = now + lag_,
                             .expires_at = expires_at};
  buffer_.submit(payload);
  ledger_.note_sent(peer);
  ring_reasons_ |= kRingForSends;
  return MessageId{public_id_, receiver, incarnation(), number};
}

bool Endpoint::has_message() {
  if (head_ >= tail_) {
    tail_ = mailbox_.header->inbox.read([](const InboxState& state) { return state.tail; });
  }
  return head_ < tail_ && (letters_to_pass_ == UINT64_MAX || !is_next_for_successor()) &&
         !is_gap_log_full(mailbox_);
}

void Endpoint::note_heard(WorkerId sender) {
  if (heard_ && *heard_ != sender) mailbox_.header->heard.mark(*heard_);
  heard_ = sender;
}

void Endpoint::end_last_payload() {
  if (!last_received_) return;
  free_inbox();
  note_heard(last_received_->sender);
  last_received_.reset();
}

void Endpoint::free_inbox() {
  mailbox_.header->inbox_head.store(head_, std::memory_order_release);
  ring_reasons_ |= kRingForRest;
  if (head_ < tail_ && head_ - freed_when_rung_ < mailbox_.geometry.inbox_bytes / 4) return;
  freed_when_rung_ = head_;
  ring_reasons_ |= kRingForRoom;
}

// Among thousands of senders, the next one's contact is seldom in the cache.
void Endpoint::prefetch_next_contact() const {
  WorkerId sender = 0;
  std::memcpy(&sender, mailbox_.inbox + head_offset_ + offsetof(Letterhead, sender), sizeof sender);
  if (sender < view_.column_count()) prefetch(&mailbox_.arrivals[mailbox_.slot(sender)]);
}

// The agent's core wrote them last. What lies past the tail is left with it.
void Endpoint::prefetch_letters() {
  const std::uint64_t end = std::min(head_ + 2 * kMostPrefetchBytes, tail_);
  const std::uint64_t lap = head_ - head_offset_;
  for (prefetched_ = std::max(prefetched_, head_); prefetched_ < end; prefetched_ += kCacheLine)
    prefetch_line(mailbox_.inbox + (prefetched_ - lap));
}

// The one place where a letter is handed over. Null if there is none.
const std::byte* Endpoint::take_letter() {
  const std::size_t capacity = mailbox_.geometry.inbox_bytes;
  const auto length_at = [&](std::size_t offset) {
    std::uint32_t length = 0;
    std::memcpy(&length, mailbox_.inbox + offset + offsetof(Letterhead, length), sizeof length);
    return length;
  };
  if (!has_message()) return nullptr;
  std::size_t offset = head_offset_;
  // The agent publishes a wrap together with the letter after it.
  if (length_at(offset) == Letterhead::kWrap) head_ += capacity - std::exchange(offset, 0);
  const std::size_t size = letter_bytes(length_at(offset));
  head_ += size;
  head_offset_ = offset + size < capacity ? offset + size : 0;
  // The agent voids a channel before it looks here, and the worker looks for that afterwards.
  mailbox_.header->inbox_taken.store(head_);
  return mailbox_.inbox + offset;
}

void Endpoint::note_reading(const Letterhead& letter) {
  const Contact contact = mailbox_.contact(letter.sender);
  const Reading before = contact.read.live();
  if (before.reader != 0 && before.mark.incarnation != letter.mark.incarnation) {
    static const Column kUnmapped{};
    const Column& sender = letter.sender < view_.column_count()
                               ? view_.within(page_budget_).column(letter.sender)
                               : kUnmapped;
    contact.read_earlier.store(before, sender.standings.copy(), sender.lasting.copy());
  }
  // With nothing unsettled, `confirmed` moves up to this letter, so that a successor can tell which
  // were in hand. All that it passes must have been logged as gaps.
  const Mark confirmed = contact.confirmed.live();
  if (const Mark previous{letter.mark.incarnation, letter.mark.number - 1};
      previous > confirmed && (before.reader != incarnation() || confirmed == before.mark)) {
    if (before.reader >= permit_.binding)
      log_rejection(mailbox_, letter.sender, confirmed, before.mark);
    contact.confirmed.store(previous);
  }
  unconfirmed_.add(letter.sender, before.reader == incarnation() ? before.mark : Mark{},
                   letter.mark);
  contact.read.store({incarnation(), letter.mark, letter.event, letter.send_count, letter.ordinal});
  ++stats_.received;
  pass_letter();
}

void Endpoint::pass_letter() {
  mailbox_.header->letters_taken.store(permit_.letters_start + ++letters_passed_,
                                       std::memory_order_release);
  mailbox_.header->inbox_read.store(head_, std::memory_order_release);
}

// Skips the letters that are dropped. Null if none is left.
const std::byte* Endpoint::take_live_letter(Letterhead& letter, Time now) {
  while (const std::byte* const place = take_letter()) {
    std::memcpy(&letter, place, sizeof letter);
    if (!may_be_dropped(mailbox_, letter)) return place;
    show_life(now = exact(now));
    if (!skip_if_dropped(mailbox_, letter, place, now)) {
      if (is_gap_log_full(mailbox_)) ring_reasons_ |= kRingForSends;
      return place;
    }
    pass_letter();
    free_inbox();
    mailbox_.header->heard.mark(letter.sender);
  }
  return nullptr;
}

[[gnu::flatten]] Result<Message> Endpoint::try_receive(Time now) {
  show_life(now);
  if (confirm_ == Confirm::one_at_a_time && has_unsettled()) return fail(Errc::unsettled);
  end_last_payload();
  Letterhead letter;
  const std::byte* const place = take_live_letter(letter, now);
  if (place == nullptr) return fail(Errc::empty);
  prefetch_letters();
  if (std::exchange(last_sender_, letter.sender) != letter.sender && head_ < tail_)
    prefetch_next_contact();
  note_event(now);
  note_reading(letter);
  note_heard(letter.sender);

  last_received_ = MessageId{letter.sender, id(), letter.mark.incarnation, letter.mark.number};
  last_payload_ = {place + sizeof letter, letter.length};
  News news{letter.verdict, letter.news_count, letter.exact != 0};
  if (letter.has_entries != 0) {
    last_payload_ =
        take_news_entries(last_payload_, letter.mark.incarnation, news_entries_, news.entries_cut);
    if (view_.header->reuses_ids.load() != 0) make_public(view_, news_entries_);
    news.entries = news_entries_;
  }
  if (permit_.binding != incarnation() &&
      letter.arrived_at <= mailbox_.header->subjects_changed_at) {
    news.entries = {};
    news.entries_cut =
        news.verdict != News::Verdict::nothing_newer && mailbox_.header->wants_names.load() != 0;
  }
  news.entries_cut |= take_entries_dropped(mailbox_);
  const bool may_have_expired =
      letter.lifetime != 0 && view_.is_unsure(letter.arrived_at) &&
      letter.expires_at() - view_.header->unsure_time.load() <= exact(now);
  const WorkerId from = view_.id_at(letter.sender, letter.mark.incarnation);
  return Message{.id = {from, public_id_, letter.mark.incarnation, letter.mark.number},
                 .sender = from,
                 .stamp = {letter.mark.incarnation, letter.event},
                 .send_count = letter.send_count,
                 .news = news,
                 .payload = last_payload_,
                 .may_have_expired = may_have_expired};
}

bool Endpoint::may_have_received(const MessageId& message) const {
  const WorkerId sender = column_of(message.sender);
  if (message.receiver != public_id_ || sender >= view_.header->columns.load()) return false;
  // Its contact may have been taken back.
  if (view_.is_retired(sender) || view_.is_bygone(sender, message.incarnation)) return true;
  const Reading read = mailbox_.contact(sender).read.live();
  return read.reader == incarnation() && message.number != 0 &&
         Mark{message.incarnation, message.number} <= read.mark;
}

Result<> Endpoint::confirm(const MessageId& message) {
  if (!may_have_received(message)) return not_received();
  const WorkerId sender = column_of(message.sender);
  const Mark mark{message.incarnation, message.number};
  if (confirm_ == Confirm::manual) {
    unconfirmed_.remove_through(sender, mark);
  } else {
    unconfirmed_.remove(sender, mark);
  }
  release_settled(sender);
  return {};
}

Result<> Endpoint::reject(const MessageId& message) {
  if (!may_have_received(message)) return not_received();
  const WorkerId sender = column_of(message.sender);
  const Mark mark{message.incarnation, message.number};
  if (!unconfirmed_.remove(sender, mark)) return {};
  note_rejected(sender, {mark.incarnation, mark.number - 1}, mark);
  release_settled(sender);
  return {};
}

void Endpoint::reject_oldest_run() {
  const std::optional<Unconfirmed::Run> run = unconfirmed_.take_oldest_run();
  if (!run) return;
  note_rejected(run->sender, run->after, run->last);
  release_settled(run->sender);
}

void Endpoint::note_rejected(WorkerId sender, Mark after, Mark through) {
  log_rejection(mailbox_, sender, after, through);
  if (is_gap_log_full(mailbox_)) ring_reasons_ |= kRingForSends;
}

bool Endpoint::has_room_to_reject() const { return free_gap_places(mailbox_) != 0; }

// Raises the channel's `confirmed` mark to just before its oldest unsettled message. A rejection
// must be noted first, or a crash in between would give `delivered`.
void Endpoint::release_settled(WorkerId sender) {
  const ContactSlot slot = mailbox_.slot(sender);
  if (slot == 0) return;
  const Contact contact = mailbox_.contact_at(slot);
  const Mark mark = unconfirmed_.before_oldest(sender).value_or(contact.read.live().mark);
  if (mark > contact.confirmed.live()) contact.confirmed.store(mark);
  note_heard(sender);
  ring_reasons_ |= kRingForRest;
}

std::optional<Bytes> Endpoint::payload_in_hand() const {
  return last_received_ ? std::optional(last_payload_) : std::nullopt;
}

void Endpoint::begin_close() {
  ledger_.begin_close();
  ring_reasons_ |= kRingForSends;
  // Nothing more will be read. Saying so now starts the queue's grace, so that two workers that
  // close at once do not wait for each other for ever.
  mailbox_.header->done_reading.store(incarnation());
}

void Endpoint::finish_close() {
  ledger_.close();
  mailbox_.header->closed.store(incarnation());
}

// A large payload that the program still holds can leave no room for the next letter. Only another
// receive ends its life, so a program that waits to be told of that letter must be asked for one.
bool Endpoint::blocks_inbox() const {
  const Geometry& geometry = mailbox_.geometry;
  return last_received_ &&
         !geometry.inbox_has_room(mailbox_.header->inbox_head.load(std::memory_order_relaxed),
                                  head_, letter_bytes(geometry.largest_body()));
}

unsigned Endpoint::ready(unsigned interest) {
  unsigned found = 0;
  if ((interest & kMessages) != 0 && (has_message() || blocks_inbox())) found |= kMessages;
  if ((interest & kOutcomes) != 0 && ledger_.has_outcomes()) found |= kOutcomes;
  if ((interest & kRoom) != 0 && refused_at_ && mailbox_.header->releases.load() != *refused_at_) {
    found |= kRoom;
  }
  if ((interest & kFlush) != 0 && ledger_.has_reached_target()) found |= kFlush;
  if ((interest & ~found & kOutcomes) != 0) note_awaiting();
  return found;
}

bool Endpoint::take_ring() {
  const std::uint32_t reasons = std::exchange(ring_reasons_, 0);
  if (reasons == 0 && !heard_) return false;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (heard_) mailbox_.header->heard.mark_after_fence(*std::exchange(heard_, std::nullopt));
  std::atomic<std::uint32_t>& wanted = mailbox_.header->agent_waits_for;
  return (wanted.load() & reasons) != 0 && wanted.exchange(0) != 0;
}

Stats Endpoint::stats() {
  Stats stats = stats_;
  const std::uint64_t taken =
      permit_.letters_start + letters_passed_ + mailbox_.header->drops.void_letters.load();
  stats.unread = std::max(mailbox_.header->inbox.load().letters, taken) - taken;
  stats.send_buffer_bytes = buffer_.bytes_in_use();
  stats.send_buffer_capacity = buffer_.capacity();
  Geometry used = mailbox_.geometry;
  used.send_blocks = buffer_.allocated_blocks();
  used.matrix_bytes = view_.header->matrix_limit.load();
  stats.shared_memory_bytes =
      Mailbox::memory(used, view_.column_count(), mailbox_.header->contacts_used.load()) +
      View::worker_bytes(used, view_.column_count(), view_.header->groups_limit.load());
  return stats;
}

}  // namespace hearsay
