#include "client/endpoint.hpp"

#include <utility>

#include "base/error.hpp"
#include "client/public_ids.hpp"
#include "client/versions.hpp"
#include "knowledge/turns.hpp"

namespace hearsay {

Endpoint::Halves Endpoint::take_over(Tenancy& tenancy, const Mailbox& mailbox,
                                     const SpareMemory& spare) {
  Halves halves;
  for (const Track track : mailbox.geometry.tracks()) {
    const Mailbox port = mailbox.on(track);
    // The last incarnation may have died in the middle of writing a register.
    const std::span<std::byte> groups = port.group_memory(0, tenancy.view.column_count());
    port.port->worker_redo.finish({port.contacts, groups.data() + groups.size()});
    halves.push_back(std::make_unique<Half>(tenancy, port, spare));
  }
  return halves;
}

double Endpoint::share_of_living(const Tenancy& tenancy, WorkerId receiver, Time oldest_sent_at) {
  const Pulse pulse = tenancy.view.header->pulse.load();
  const View view = tenancy.view.within(tenancy.page_budget);
  const LifeRecord life = view.column(receiver).life.load();
  const Time heard_at = view.reported_at(receiver) + view.transit(life.machine);
  if (life.takes_messages() && life.last_end_at < oldest_sent_at &&
      pulse.as_of(pulse.beat) - heard_at < kHeardWithin)
    return 0;
  return static_cast<double>(pulse.machines_heard) / std::max(pulse.machines, 1U);
}

std::uint64_t Endpoint::request(const Mailbox& mailbox, Time now, const NewsSubjects& news_subjects,
                                Role role, bool fresh_queue) {
  mailbox.header->fresh_queue.store(fresh_queue ? 1 : 0);
  mailbox.header->only_sends.store(role == Role::only_sends ? 1 : 0);
  if (std::exchange(mailbox.header->news_subjects, news_subjects) != news_subjects)
    mailbox.header->subjects_changed_at = now + kMillisecond;
  mailbox.header->wants_names.store(news_subjects != NewsSubjects{} ? 1 : 0);
  mailbox.header->life.store(now);
  mailbox.header->busy_until.store(0);
  for (const Track track : mailbox.geometry.tracks()) mailbox.on(track).clear_refused();
  return mailbox.header->request.fetch_add(1) + 1;
}

Endpoint::Endpoint(View view, Mailbox mailbox, const Latch<Permit>& permit, Confirm confirm,
                   Time now, const SpareMemory& spare)
    : view_(view),
      mailbox_(mailbox),
      live_permit_(&permit),
      tenancy_{view, permit.load(), confirm},
      halves_(take_over(tenancy_, mailbox, spare)),
      ledger_(
          mailbox, [this](Track track, WorkerId peer) { return half(track).buffer.newest(peer); },
          tenancy_.permit, public_id(), view.column_count(), spare.read, requests_),
      stamp_{tenancy_.permit.incarnation, 0} {
  mailbox_.header->refusals.store(0);
  mailbox_.header->sends.store(0);
  mailbox_.header->queue_grace.store(0);
  // An earlier reader of the queue may have taken the word that some rises went unnamed.
  if (Drops& drops = mailbox_.port->drops; tenancy_.permit.binding != tenancy_.permit.incarnation &&
                                           drops.any.load() != 0 &&
                                           mailbox_.header->wants_names.load() != 0)
    drops.entries_dropped.store(true);
  Incarnation last_reader = 0;
  for (const auto& queue : queues())
    queue->reader.list_left_unsettled(left_unsettled_, last_reader);
  // One that only sends is drained from the start.
  if (tenancy_.permit.queue.phase != QueuePhase::read ||
      mailbox_.header->stopping.load() == incarnation()) {
    for (const auto& queue : queues()) queue->drain = Drain::for_successor;
  }
  tick(now);
}

void Endpoint::heed_agent(Time now) {
  // The interval under way may be of a longer resolution.
  if (interval_ends_ - now > view_.header->event_resolution.load(std::memory_order_relaxed))
    interval_ends_ = 0;
  if (const std::uint64_t digest = view_.header->fleet_digest.load(); fleet_digest_ != digest) {
    fleet_digest_ = digest;
    std::size_t members = 0;
    for (const auto& word : view_.header->members) members += std::popcount(word.load());
    channels_ = std::min(view_.column_count(), contacts_for(members));
  }
  for (const Track track : std::span(kTracks).first(mailbox_.tracks_in_use())) {
    half(track).buffer.tend(now);
    PortHeader& port = half(track).port;
    const std::uint32_t version = port.contacts_version.load();
    if (version == port.contacts_seen.load(std::memory_order_relaxed)) continue;
    ledger_.set_aside_retired(view_);
    half(track).reader.set_aside_retired();
    port.contacts_seen.store(version);
  }
  if (is_closing_) return;
  take_replies(now);
  if (requests_.has_endless() || !ledger_.replies().empty()) end_hopeless_waits(now);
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
  // Intervals start on the fleet's clock, so that a block's counters move together.
  const Time resolution = view_.header->event_resolution.load(std::memory_order_relaxed);
  const Time shift = view_.header->clock_shift.load(std::memory_order_relaxed);
  const Time lead = lead_of_turn(id() / kBlockCells, blocks_for(view_.column_count()), resolution);
  interval_ends_ = resolution <= 0 ? 0 : next_multiple(now, resolution, shift + lead);
  return stamp_;
}

Result<> Endpoint::busy_for(Duration span, Time now) {
  if (span < Duration() || span > Worker::kLongestBusy)
    return fail(Errc::invalid_argument, "a worker can be busy for 0 to 24 hours");
  show_life(now);
  mailbox_.header->busy_until.store(now + span.count());
  return {};
}

Result<> Endpoint::hold(WorkerId subject, Stamp stamp, Time now) {
  show_life(now);
  const WorkerId q = column_of(subject);
  if (stamp.known() && !may_send_to(subject)) return fail(Errc::unknown_worker);
  const bool has_column = q < view_.column_count();
  // The column's next owner may have a hold there, which this must not clear.
  if (!stamp.known() && !view_.is_of(subject) &&
      (!has_column || !view_.is_of(subject, mailbox_.hold(q).load().stamp.incarnation)))
    return {};
  if (!has_column) return fail(Errc::unknown_worker);
  if (q == id()) return fail(Errc::invalid_argument, "a worker cannot be its own keeper");
  if (!may_hold(q, stamp) || stamp.known() != (stamp.event != 0))
    return fail(Errc::invalid_argument, "this worker does not know of that event");
  state_.hold(q, stamp, tenancy_.last_track_of(q), now);
  tenancy_.ring_reasons |= kRingForSends;
  return {};
}

// A second log would go on from an earlier commit, and its saves would vouch for the first one's.
Result<> Endpoint::begin_log() {
  if (state_.begin_log()) return {};
  return fail(Errc::invalid_argument, "this incarnation has published, or has opened its log");
}

Result<Stamp> Endpoint::publish(Bytes state, Time now, bool is_head) {
  if (is_head != state_.has_log())
    return fail(Errc::invalid_argument, "this incarnation keeps its state in a log");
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
  state_.publish(version, version == stamp_, view_.header->dealings.recoveries.load(), state);
  tenancy_.ring_reasons |= kRingForSends;
  return version;
}

void Endpoint::note_event(Time now) {
  // Sharing the last version's number keeps the cell's step at 1, as differences predict.
  if (now >= interval_ends_) begin_event(std::max(stamp_.event + 1, state_.published().event), now);
}

void Endpoint::count_refusals(std::uint64_t count) {
  mailbox_.header->refusals.store(stats_.refused += count, std::memory_order_relaxed);
}

void Endpoint::note_flushing() {
  note_awaiting();
  if (std::exchange(sent_when_flushing_, stats_.sent) == stats_.sent) return;
  mailbox_.header->flushes.store(1);
  tenancy_.ring_reasons |= kRingForSends;
}

// Once for each send at most, so that an idle worker which keeps looking costs the fleet nothing.
void Endpoint::note_awaiting() {
  std::atomic<std::uint8_t>& awaits = mailbox_.header->awaits_outcomes;
  if (std::exchange(sent_when_awaiting_, stats_.sent) == stats_.sent || awaits.load() != 0) return;
  awaits.store(1);
  tenancy_.ring_reasons |= kRingForSends;
}

bool Endpoint::try_send_to_all(std::span<const WorkerId> peers, Bytes payload, Time now,
                               const Postage& postage, std::span<Result<MessageId>> results) {
  show_life(now);
  // Each message has a first block of its own, so only what is larger can be shared.
  const bool shares =
      peers.size() > 1 &&
      send_blocks_for(postage.label.bytes(postage.track).size() + payload.size()) > 1;
  std::uint16_t copy = shares ? 1 : 0;
  std::optional<std::uint64_t> refused_at;
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (!lacks_room(results[index])) continue;
    results[index] = accept(peers[index], payload, now, postage, copy, Spare::take);
    if (!refused_at && lacks_room(results[index])) refused_at = refused_at_;
    if (results[index] && shares && ++copy > Envelope::kMostCopies) {
      half(postage.track).buffer.end_copies();
      copy = 1;
    }
  }
  if (copy > 1) half(postage.track).buffer.end_copies();
  refused_at_ = refused_at;
  return !refused_at;
}

[[gnu::noinline]] Error Endpoint::why_it_cannot_carry(Track track) const {
  if (track == Track::ordinary) return {Errc::too_large};
  if (mailbox_.geometry.has_side_tracks) {
    return {Errc::too_large, "an urgent message, a request or a reply can have at most " +
                                 std::to_string(half(track).buffer.most_payload_bytes()) +
                                 " bytes"};
  }
  return {Errc::bad_config,
          "this machine's memory bounds had no room for urgent messages when its run folder was "
          "made: `hearsay fleet check` says how far to raise them"};
}

// A worker that has just joined can be answered before this machine's record has it.
bool Endpoint::may_send_to(WorkerId receiver) const {
  const WorkerId column = column_of(receiver);
  if (column >= view_.column_count()) return false;
  if (view_.is_member(column)) return view_.is_of(receiver);
  const auto has_heard_it = [&](Track track) {
    const Incarnation heard = mailbox_.on(track).contact(column).read.live().mark.incarnation;
    return heard != 0 && view_.is_of(receiver, heard);
  };
  return std::ranges::any_of(std::span(kTracks).first(mailbox_.tracks_in_use()), has_heard_it) &&
         !has_retired(view_, receiver);
}

Result<MessageId> Endpoint::accept(WorkerId receiver, Bytes payload, Time now,
                                   const Postage& postage, std::uint16_t copy, Spare spare) {
  const auto& [expires_at, track, label, due] = postage;
  refused_at_.reset();
  if (index_of(track) >= halves_.size() || payload.size() > half(track).buffer.most_payload_bytes())
    return fail(why_it_cannot_carry(track));
  if (!may_send_to(receiver)) return fail(Errc::unknown_worker);
  const StoredWorker peer = column_of(receiver);
  if (expires_at != kEndOfTime &&
      Duration(expires_at - tenancy_.exact(now)) > SendOptions::kLongestLife)
    return fail(Errc::invalid_argument, "a message can expire at most 30 days from now");
  const std::uint64_t number = ledger_.next_number(track, receiver);
  if (number == 0) {
    mailbox_.on(track).note_refused(peer, now);
    return fail(Errc::outcomes_unread);
  }
  if (track != Track::ordinary && !make_room_to_follow(peer, postage)) return fail(Errc::no_room);
  SendBuffer& buffer = half(track).buffer;
  const std::size_t length = label.bytes(track).size() + payload.size();
  if (!(copy > 1 ? buffer.make_room_for_copy(peer, length, channels_)
                 : buffer.make_room(peer, length, channels_, spare))) {
    refused_at_ = buffer.releases_seen();
    refused_on_ = track;
    note_awaiting();
    return fail(Errc::no_room);
  }
  const MessageId sent{public_id(), receiver, incarnation(), number, track};
  // Before it is sent, in case there is no memory for that.
  const Time expiry = track != Track::ordinary ? begin_to_follow(sent, postage) : expires_at;
  note_event(now);
  buffer.next_envelope() = {.length = static_cast<std::uint32_t>(length),
                            .reuses = reuses_of(receiver) % 256U,
                            .receiver = peer,
                            .copy = copy,
                            .label = static_cast<std::uint16_t>(label.bits()),
                            .mark = {incarnation(), number},
                            .event = stamp_.event,
                            .send_count = ++stats_.sent,
                            .sent_at = now + lag_,
                            .expires_at = expiry};
  if (track != Track::reply) mailbox_.header->sends.store(stats_.sent, std::memory_order_relaxed);
  buffer.submit(label.bytes(track), payload);
  ledger_.note_sent(track, peer);
  tenancy_.ring_reasons |= kRingForSends;
  return sent;
}

void Endpoint::begin_close() {
  is_closing_ = true;
  ledger_.begin_close();
  tenancy_.ring_reasons |= kRingForSends;
  // Nothing more will be read. Saying so now starts the queue's grace, so that two workers that
  // close at once do not wait for each other for ever.
  mailbox_.header->done_reading.store(incarnation());
}

void Endpoint::finish_close() {
  ledger_.close();
  mailbox_.header->closed.store(incarnation());
}

unsigned Endpoint::ready(unsigned interest) {
  unsigned found = 0;
  for (std::size_t index = 0; index < queues().size(); ++index) {
    const unsigned wanted = interest & arrival_reasons(kTracks[index]) & ~found;
    if (wanted != 0 && halves_[index]->reader.is_ready(life_)) found |= wanted;
  }
  if ((interest & kReplies) != 0 && !is_closing_) {
    follow_requests();
    if (requests_.has_finished()) found |= kReplies;
  }
  if ((interest & kOutcomes) != 0 && ledger_.has_outcomes()) found |= kOutcomes;
  if ((interest & kRoom) != 0 && refused_at_ &&
      half(refused_on_).port.releases.load() != *refused_at_) {
    found |= kRoom;
  }
  if ((interest & kFlush) != 0 && ledger_.has_reached_target()) found |= kFlush;
  if ((interest & kWatchedOutcomes) != 0 && ledger_.has_watched_outcome())
    found |= kWatchedOutcomes;
  if ((interest & ~found & kOutcomes) != 0) note_awaiting();
  return found;
}

bool Endpoint::take_ring() {
  const std::uint32_t reasons = std::exchange(tenancy_.ring_reasons, 0);
  if (reasons == 0 && tenancy_.heard_in == nullptr) return false;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (DirtySet* heard = std::exchange(tenancy_.heard_in, nullptr))
    heard->mark_after_fence(tenancy_.heard);
  std::atomic<std::uint32_t>& wanted = mailbox_.header->agent_waits_for;
  return (wanted.load() & reasons) != 0 && wanted.exchange(0) != 0;
}

Stats Endpoint::stats() {
  Stats stats = stats_;
  for (const auto& queue : queues()) stats.unread += queue->reader.unread();
  SendBuffer& buffer = half(Track::ordinary).buffer;
  stats.send_buffer_bytes = buffer.bytes_in_use();
  stats.send_buffer_capacity = buffer.capacity();
  Geometry used = mailbox_.geometry;
  used.send_blocks = buffer.allocated_blocks();
  used.matrix_bytes = view_.header->matrix_limit.load();
  stats.shared_memory_bytes =
      Mailbox::memory(used, view_.column_count(), mailbox_.port->contacts_used.load()) +
      View::worker_bytes(used, view_.column_count(), view_.header->groups_limit.load());
  for (const auto& side : std::span(halves_).subspan(1))
    stats.shared_memory_bytes +=
        Mailbox::side_memory(used, view_.column_count(), side->port.contacts_used.load());
  return stats;
}

}  // namespace hearsay
