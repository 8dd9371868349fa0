// The C form of each C++ value that owns no memory.
#pragma once

#include <hearsay/hearsay.h>

#include <hearsay/worker.hpp>

namespace hearsay::c {

inline hearsay_worker_id to_c(WorkerId id) { return id; }
inline hearsay_machine_id to_c(MachineId id) { return id; }

inline hearsay_stamp to_c(const Stamp& stamp) { return {stamp.incarnation, stamp.event}; }

inline hearsay_message_id to_c(const MessageId& id) {
  return {id.sender, id.receiver, id.incarnation, id.number, static_cast<hearsay_track>(id.track)};
}

// A value that is no track becomes one that every call refuses.
inline MessageId from_c(const hearsay_message_id& id) {
  const auto track = std::min<unsigned>(id.track, HEARSAY_TRACK_REPLY);
  return {id.sender, id.receiver, id.incarnation, id.number, static_cast<Track>(track)};
}

inline Bytes bytes(const void* payload, size_t size) {
  return {static_cast<const std::byte*>(payload), size};
}

inline hearsay_message to_c(const Message& message) {
  static_assert(sizeof(hearsay_news_entry) == sizeof(News::Entry) &&
                offsetof(hearsay_news_entry, before) == offsetof(News::Entry, before) &&
                offsetof(hearsay_news_entry, after) == offsetof(News::Entry, after));
  return {.id = to_c(message.id),
          .sender = message.sender,
          .stamp = to_c(message.stamp),
          .send_count = message.send_count,
          .news = {static_cast<hearsay_verdict>(message.news.verdict), message.news.count,
                   message.news.exact,
                   reinterpret_cast<const hearsay_news_entry*>(message.news.entries.data()),
                   message.news.entries.size(), message.news.entries_cut},
          .payload = message.payload.data(),
          .size = message.payload.size(),
          .may_have_expired = message.may_have_expired,
          .is_request = message.is_request,
          .tag = message.tag,
          .waited_ns = message.waited.count()};
}

inline hearsay_outcome to_c(const Outcome& outcome) {
  return {to_c(outcome.first), to_c(outcome.last), static_cast<hearsay_fate>(outcome.fate)};
}

inline hearsay_stats to_c(const Stats& stats) {
  return {.sent = stats.sent,
          .received = stats.received,
          .refused = stats.refused,
          .unread = stats.unread,
          .send_buffer_bytes = stats.send_buffer_bytes,
          .send_buffer_capacity = stats.send_buffer_capacity,
          .shared_memory_bytes = stats.shared_memory_bytes};
}

inline hearsay_coverage to_c(const Coverage& coverage) {
  return {.machines_heard = coverage.machines_heard,
          .machines = coverage.machines,
          .agent_age_ns = coverage.agent_age.count(),
          .reliable = coverage.reliable,
          .reliable_in_view = coverage.reliable_in_view,
          .doubt = static_cast<hearsay_doubt>(coverage.doubt)};
}

inline hearsay_claim to_c(const Claim& claim) {
  return {claim.incarnation, to_c(claim.stamp), claim.age.count()};
}

inline hearsay_holder to_c(const Holder& holder) {
  return {.worker = holder.worker,
          .incarnation = holder.incarnation,
          .stamp = to_c(holder.stamp),
          .age_ns = holder.age.count(),
          .send_count = holder.send_count,
          .feed_age_ns = holder.feed_age.count(),
          .behind = holder.behind};
}

inline hearsay_ranking to_c(const Ranking& ranking) {
  hearsay_ranking converted{};
  static_assert(std::size(converted.items) == Ranking::kCapacity);
  for (const Holder& holder : ranking) converted.items[converted.count++] = to_c(holder);
  return converted;
}

inline hearsay_freshest to_c(const Freshest& freshest) {
  return {.subject = freshest.subject,
          .holders = to_c(freshest.holders),
          .readers = to_c(freshest.readers),
          .keepers = to_c(freshest.keepers),
          .coverage = to_c(freshest.coverage),
          .lost_reader = to_c(freshest.lost_reader),
          .earlier = freshest.earlier,
          .machines_behind = freshest.machines_behind};
}

inline hearsay_presence to_c(const Presence& presence) {
  return {.worker = presence.worker,
          .incarnation = presence.incarnation,
          .cause = static_cast<hearsay_cause>(presence.cause),
          .silent_for_ns = presence.silent_for.count(),
          .unheard_for_ns = presence.unheard_for.count(),
          .restarts = presence.restarts,
          .unread = presence.unread,
          .optional = presence.optional,
          .is_silent = presence.is_silent(),
          .report_age_ns = presence.report_age.count()};
}

inline hearsay_change to_c(const Change& change) {
  return {.kind = static_cast<hearsay_change_kind>(change.kind),
          .worker = change.worker,
          .incarnation = change.incarnation,
          .cause = static_cast<hearsay_cause>(change.cause),
          .age_ns = change.age.count()};
}

inline hearsay_link_status to_c(const LinkStatus& link) {
  return {.machine = link.machine,
          .state = static_cast<hearsay_link_state>(link.state),
          .round_trip_ns = link.round_trip.count(),
          .queued_bytes = link.queued_bytes};
}

inline hearsay_machine_status to_c(const MachineStatus& machine) {
  return {.machine = machine.machine,
          .witness = machine.witness,
          .heard = machine.heard,
          .unheard_for_ns = machine.unheard_for.count(),
          .hops = machine.hops,
          .next_hop = machine.next_hop};
}

inline hearsay_queue_status to_c(const QueueStatus& queue) {
  return {.worker = queue.worker,
          .unread = queue.unread,
          .oldest_unread_ns = queue.oldest_unread.count(),
          .spilled_bytes = queue.spilled_bytes,
          .send_buffer_bytes = queue.send_buffer_bytes,
          .refusals = queue.refusals};
}

inline hearsay_stuck_channel to_c(const StuckChannel& channel) {
  return {.sender = channel.sender,
          .receiver = channel.receiver,
          .obstacle = static_cast<hearsay_obstacle>(channel.obstacle),
          .stuck_for_ns = channel.stuck_for.count(),
          .waiting = channel.waiting};
}

// The overloads above as one value, for `Answer::list`.
inline constexpr auto kToC = [](const auto& value) { return to_c(value); };

// Writes a successful result's C form to `out`, unless that is null.
template <class Value, class Out>
Result<Value> store(Result<Value> result, Out* out) {
  if (result && out != nullptr) *out = to_c(*result);
  return result;
}

}  // namespace hearsay::c
