// The part of `Endpoint` that receives from its queues, drains them, and leaves them to a
// successor.
#include "base/error.hpp"
#include "client/endpoint.hpp"

namespace hearsay {
namespace {

// A drain that has read everything waits no longer for an agent that shows no life.
constexpr Time kAgentGone = 2 * kSecond;
// So many urgent messages pass an ordinary one at most, so that a flood of them starves nobody.
constexpr unsigned kMostUrgentInARow = 16;

}  // namespace

bool Endpoint::has_unsettled(From from) const {
  return std::ranges::any_of(queues(from),
                             [](const auto& queue) { return queue->reader.has_unsettled(); });
}

[[gnu::noinline]] Result<Message> Endpoint::receive_from_either(Time now) {
  std::array order{Track::urgent, Track::ordinary};
  if (urgent_in_a_row_ == kMostUrgentInARow) std::ranges::reverse(order);
  for (const Track track : order) {
    Result<Message> message = half(track).reader.try_receive(now);
    if (!message) continue;
    urgent_in_a_row_ =
        track == Track::urgent ? std::min(urgent_in_a_row_ + 1, kMostUrgentInARow) : 0;
    return message;
  }
  return fail(Errc::empty);
}

Result<Message> Endpoint::try_receive(Time now, From from) {
  show_life(now);
  if (from == From::any && mailbox_.tracks_in_use() == 1) from = From::ordinary;
  const auto covered = queues(from);
  if (covered.empty()) return fail(why_it_cannot_carry(Track::urgent));
  if (tenancy_.confirm == Confirm::one_at_a_time && has_unsettled(from))
    return fail(Errc::unsettled);
  for (const auto& queue : covered) queue->reader.end_last_payload();
  // It is built where the caller wants it.
  return [&] {
    Result<Message> message =
        covered.size() == 1 ? covered[0]->reader.try_receive(now) : receive_from_either(now);
    if (message) {
      note_event(now);
      ++stats_.received;
    } else if (covered[0]->drain) {
      explain_end_of_drain(message.error(), from);
    }
    return message;
  }();
}

std::array<Bytes, 2> Endpoint::payloads_in_hand() const {
  std::array<Bytes, 2> payloads;
  std::ranges::transform(queues(), payloads.begin(), [](const auto& queue) {
    return queue->reader.payload_in_hand().value_or(Bytes());
  });
  return payloads;
}

Result<> Endpoint::confirm(const MessageId& id) { return reader_of(id).confirm(id); }

Result<> Endpoint::reject(const MessageId& id) { return reader_of(id).reject(id); }

void Endpoint::reject_oldest_run() {
  for (const auto& queue : queues()) queue->reader.reject_oldest_run();
}

bool Endpoint::has_room_to_reject() const {
  return std::ranges::all_of(queues(),
                             [](const auto& queue) { return queue->reader.has_room_to_reject(); });
}

Result<> Endpoint::set_queue_grace(Duration grace) {
  if (grace < Duration() || grace > Worker::kLongestQueueGrace)
    return fail(Errc::invalid_argument, "a queue's grace can be 0 to 24 hours");
  mailbox_.header->queue_grace.store(grace.count() + 1);
  return {};
}

// A stop for a successor is only a place in the queue.
void Endpoint::stop_receiving(Drain drain, From from) {
  if (tenancy_.permit.queue.phase != QueuePhase::read) return;
  const bool is_last = drain == Drain::last_on_machine;
  for (const auto& queue : queues(from)) {
    if (queue->drain && !is_last) continue;
    queue->drain = drain;
    queue->reader.stop_at(is_last ? kEndOfTime : tenancy_.exact(life_ + kMillisecond));
    if (!is_last) continue;
    MailboxHeader& header = *mailbox_.header;
    (queue == halves_[0] ? header.stopping : header.urgent_stopping).store(incarnation());
    tenancy_.ring_reasons |= kRingForSends;
  }
}

// The agent queues nothing after it has seen the stop, so this order makes the count final. A new
// agent sees it before it queues anything.
bool Endpoint::drained(From from) const {
  return std::ranges::all_of(queues(from), [&](const auto& queue) {
    if (!queue->drain) return false;
    const Pulse pulse = view_.header->pulse.load();
    const Time away = life_ - pulse.beat;
    const bool is_gone = pulse.state == AgentState::stopped || away >= kAgentGone;
    const auto& seen =
        queue == halves_[0] ? mailbox_.header->stop_seen : mailbox_.header->urgent_stop_seen;
    const bool is_final =
        queue->drain == Drain::for_successor || is_gone || seen.load() == incarnation();
    const bool awaits_agent = !is_gone || away < view_.header->delivery_timeout.load();
    return queue->reader.drained(is_final, awaits_agent);
  });
}

[[gnu::noinline]] void Endpoint::explain_end_of_drain(Error& error, From from) const {
  if (!drained(from)) return;
  for (const auto& queue : queues(from)) {
    if (queue->reader.drained(true, true)) continue;
    error = {Errc::no_agent, "the drain cannot go on: " + std::to_string(queue->reader.unread()) +
                                 " messages are on disk, or behind too many that failed, and this "
                                 "machine's agent has been away for delivery_timeout"};
  }
}

}  // namespace hearsay
