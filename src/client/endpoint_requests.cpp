// The part of `Endpoint` that makes requests and answers them.
#include "base/error.hpp"
#include "client/endpoint.hpp"

namespace hearsay {
namespace {

constexpr Time kWaitsReviewGap = 200 * kMillisecond;
// Nothing is known of the time between two reviews, so a longer gap counts as this.
constexpr Time kLongestCountedGap = kSecond;

}  // namespace

Result<Postage> Endpoint::postage_of_reply(const MessageId& request) const {
  if (request.track != Track::urgent || request.receiver != public_id())
    return fail(Errc::invalid_argument, "that is not the id of a request to this worker");
  return Postage{.track = Track::reply,
                 .label = {.answers = {request.incarnation, request.number}}};
}

// A reply that its asker has no room for would otherwise hold its blocks for as long as that lives.
// A deadline from another machine is early by up to the way's round trip.
[[gnu::noinline]] Time Endpoint::expiry_of_reply(WorkerId asker, Mark request) const {
  constexpr Time kMargin = kSecond;
  const Time deadline =
      half(Track::urgent)
          .reader.deadline_of({asker, public_id(), request.incarnation, request.number});
  return deadline == kEndOfTime ? kEndOfTime : deadline + kMargin;
}

bool Endpoint::make_room_to_follow(WorkerId peer, const Postage& postage) {
  if (postage.track == Track::urgent)
    return !postage.label.is_request ||
           (requests_.has_room() && ledger_.make_room_for_request(peer));
  if (!ledger_.replies().has_room_for(peer)) ledger_.follow_replies();
  return ledger_.replies().has_room_for(peer);
}

Time Endpoint::begin_to_follow(const MessageId& sent, const Postage& postage) {
  if (postage.track == Track::reply) {
    const Mark request = postage.label.answers;
    const Time expiry = expiry_of_reply(sent.receiver, request);
    if (expiry == kEndOfTime)
      ledger_.replies().add(sent,
                            {sent.receiver, public_id(), request.incarnation, request.number});
    return expiry;
  }
  if (postage.label.is_request) {
    requests_.add(sent, postage.due.value_or(postage.expires_at));
    ledger_.note_request(column_of(sent.receiver), sent.number);
  }
  return postage.expires_at;
}

// When a reply of that server may last have lacked room here.
Time Endpoint::reply_waited_at(WorkerId server) const {
  const Mailbox replies = mailbox_.on(Track::reply);
  const ContactSlot slot = replies.slot(column_of(server));
  return slot != 0 ? replies.contact_at(slot).reply_waited_at.load()
                   : replies.port->contact_awaited_at.load();
}

// A request that was confirmed has no outcome left to fail by. If its server has ended or is out of
// reach, the asker sees that. If only its reply was lost, the server says so.
void Endpoint::end_hopeless_waits(Time now) {
  const Time beat = view_.header->pulse.load().beat;
  if (beat - waits_reviewed_at_ < kWaitsReviewGap || evicted()) return;
  const Time last_review = std::exchange(waits_reviewed_at_, beat);
  const Time elapsed = std::min(beat - last_review, kLongestCountedGap);
  const Mailbox urgent = mailbox_.on(Track::urgent);
  const auto standing_of = [&](WorkerId server) {
    const Life life = life_of(server);
    const bool is_gone = !view_.is_of(server) || life.phase != Phase::running ||
                         !life.is_machine_heard(beat - life.transit);
    return OpenRequests::Standing{ledger_.settled_through(Track::urgent, column_of(server)),
                                  tenancy_.exact(now),
                                  life.incarnation,
                                  life.machine_heard_at,
                                  is_gone,
                                  reply_waited_at(server) >= last_review,
                                  urgent.contact(column_of(server)).readers.load()};
  };
  try {
    requests_.give_up_on_gone(elapsed, view_.header->delivery_timeout.load(), standing_of);
    tell_of_lost_replies(now);
  } catch (const std::bad_alloc&) {
    // The next review takes up the rest.
    return;
  }
}

void Endpoint::tell_of_lost_replies(Time now) {
  ledger_.follow_replies();
  ledger_.replies().tell_of_lost([&](const MessageId& request) {
    const Life asker = life_of(request.sender);
    if (!may_send_to(request.sender) || asker.progress() > std::pair(request.incarnation, false))
      return true;
    // Word that cannot leave would only take the room of other replies.
    if (!asker.is_machine_heard(now - asker.transit)) return false;
    const Postage word{
        .track = Track::reply,
        .label = {.is_request = true, .answers = {request.incarnation, request.number}}};
    // The program's own wait for room goes on.
    const std::pair refusal(refused_at_, refused_on_);
    const Result<MessageId> sent = accept(request.sender, {}, now, word, 0, Spare::take);
    std::tie(refused_at_, refused_on_) = refusal;
    return sent || !sent.error().retryable();
  });
}

// Those that nobody waits for are taken too, or they would fill the ring.
void Endpoint::take_replies(Time now) {
  if (mailbox_.tracks_in_use() == 1) return;
  InboxReader& replies = half(Track::reply).reader;
  while (const Result<Message> reply = replies.try_receive(now)) {
    const auto [asker, number] = replies.last_answered();
    // First, in case there is no memory for the copy.
    std::ignore = replies.confirm(reply->id);
    const MessageId request{reply->id.receiver, reply->sender, asker, number, Track::urgent};
    if (reply->is_request) {
      requests_.note_failure({request, request, Fate::unknown});
    } else {
      requests_.note_reply(request, *reply);
    }
    replies.end_last_payload();
  }
}

// A reply that left before its request failed has arrived before word of that, unless it is large.
void Endpoint::follow_requests() {
  if (mailbox_.tracks_in_use() == 1) return;
  ledger_.look_for_failures(Track::urgent);
  take_replies(life_);
}

Result<Reply> Endpoint::try_take_reply(const MessageId& request, Time now,
                                       std::optional<Time> own_now) {
  show_life(now);
  follow_requests();
  Result<Reply> reply = requests_.take(request, own_now.value_or(now));
  if (reply) note_event(now);
  return reply;
}

bool Endpoint::awaits_reply(const MessageId& request, Time own_now) {
  follow_requests();
  return requests_.is_waiting(request, own_now);
}

std::optional<MessageId> Endpoint::next_finished_request() {
  follow_requests();
  return requests_.next_finished();
}

}  // namespace hearsay
