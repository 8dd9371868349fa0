// Requests and their replies.
#include "sim/checks/messages.hpp"

namespace hearsay::sim {
namespace {

Time made_up_time(const Lifetime& worker) {
  const auto view = worker.computer->view();
  return view ? view->header->hidden_time.load() : 0;
}

}  // namespace

void Messages::labelled(const MessageId& id, const Label& label) {
  SentMessage& message = *find(id);
  message.label = label;
  message.made_up_when_sent = made_up_time(*message.sender);
  if (id.track != Track::reply) return;
  const auto [asker, number] = label.answers;
  find({id.receiver, id.sender, asker, number, Track::urgent})->replies.push_back(&message);
}

void Messages::answered(Lifetime& asker, const MessageId& id, const Result<Reply>& result) {
  timeline_.trace("{} ends: {}", label(id), result ? "reply" : name(result.error().code));
  SentMessage& request = *find(id);
  if (result) {
    const auto reply = std::ranges::find_if(request.replies, [&](const SentMessage* one) {
      return result->stamp == Stamp{one->id.incarnation, one->event} &&
             as_text(result->payload) == as_text(one->payload);
    });
    if (reply == request.replies.end()) violate("reply", "{} never had that reply", label(id));
    ++tally_.replies;
    return check_knowledge(asker, **reply);
  }
  const Errc code = result.error().code;
  if (code == Errc::undelivered || code == Errc::unanswered) {
    request.outcome = code == Errc::undelivered ? Fate::not_delivered : Fate::unknown;
    return check_failure(request, *request.outcome);
  }
  // A clone can look like a pause, which moves the clock on. `Pauses` checks by how much.
  const Time made_up = std::max<Time>(made_up_time(asker) - request.made_up_when_sent, 0);
  const Time early = (request.expires_at - request.sent_at) / 500 + kMicrosecond + made_up;
  if (code != Errc::timed_out || timeline_.now() < request.expires_at - early)
    violate("reply", "{} ended as {} before its deadline", label(id), name(code));
  for (const SentMessage* reply : request.replies) {
    // A reply expires at its sender a second after the deadline, and needs some of that to leave.
    if (reply->sent_at - kSecond / 2 > request.expires_at) continue;
    if (due_reader(*reply) == &asker && asker.lively_since <= reply->sent_at &&
        timeline_.now() - reply->sent_at > kLongestWait)
      violate("held up", "{} never came for {}", label(reply->id), label(id));
  }
}

}  // namespace hearsay::sim
