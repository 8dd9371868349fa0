// The part of `Endpoint` that makes requests and answers them.
#include "base/error.hpp"
#include "client/endpoint.hpp"

namespace hearsay {

Result<Postage> Endpoint::postage_of_reply(const MessageId& request) const {
  if (request.track != Track::urgent || request.receiver != public_id())
    return fail(Errc::invalid_argument, "that is not the id of a request to this worker");
  return Postage{.track = Track::reply,
                 .label = {.answers = {request.incarnation, request.number}}};
}

// Those that nobody waits for are taken too, or they would fill the ring.
void Endpoint::take_replies(Time now) {
  if (mailbox_.tracks_in_use() == 1) return;
  InboxReader& replies = half(Track::reply).reader;
  while (const Result<Message> reply = replies.try_receive(now)) {
    const auto [asker, number] = replies.last_answered();
    // First, in case there is no memory for the copy.
    std::ignore = replies.confirm(reply->id);
    requests_.note_reply({reply->id.receiver, reply->sender, asker, number, Track::urgent}, *reply);
    replies.end_last_payload();
  }
}

// A reply that left before its request failed has arrived before word of that, unless it is large.
void Endpoint::follow_requests() {
  if (mailbox_.tracks_in_use() == 1) return;
  ledger_.look_for_failures(Track::urgent);
  take_replies(life_);
}

Result<Reply> Endpoint::try_take_reply(const MessageId& request, Time now) {
  show_life(now);
  follow_requests();
  Result<Reply> reply = requests_.take(request, now);
  if (reply) note_event(now);
  return reply;
}

std::optional<MessageId> Endpoint::next_finished_request() {
  follow_requests();
  return requests_.next_finished();
}

}  // namespace hearsay
