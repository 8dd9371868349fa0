// A worker's requests and replies.
#include "client/seated_worker.hpp"

namespace hearsay {

Result<MessageId> SeatedWorker::try_request(WorkerId peer, Bytes payload, Deadline deadline,
                                            std::uint64_t tag) {
  if (origin_.forked()) return fail(Errc::forked);
  return post(peer, payload, Endpoint::postage_of_request(expiry_at(deadline), tag), nullptr);
}

Result<Reply> SeatedWorker::request(WorkerId peer, Bytes payload, Deadline deadline,
                                    std::uint64_t tag) {
  if (origin_.forked()) return fail(Errc::forked);
  return post(peer, payload, Endpoint::postage_of_request(expiry_at(deadline), tag), &deadline)
      .and_then([&](const MessageId& sent) { return wait_for_reply(sent, kNever); });
}

Result<Reply> SeatedWorker::wait_for_reply(const MessageId& request, Deadline until) {
  return while_open([&](Call& call) -> Result<Reply> {
    Result<Reply> reply = fail(Errc::empty);
    const auto attempt = [&] {
      reply = endpoint_.try_take_reply(request, call.view_time());
      return reply || reply.error().code != Errc::empty;
    };
    if (const Time due = endpoint_.requests().deadline_of(request); due != kEndOfTime)
      until = std::min(until, Clock::now() + Duration(due - call.view_time()));
    const Result<> waited = wait_for(call, kReplies, until, attempt);
    if (!waited && waited.error().code != Errc::timed_out) return fail(waited.error());
    call.made_progress = reply.has_value();
    if (reply)
      conversation_.on_receive({.sender = request.receiver, .number = request.number}, call.now);
    return reply;
  });
}

void SeatedWorker::cancel_request(const MessageId& request) {
  if (origin_.forked()) return;
  const Call call(*this, Call::RoughTime{});
  endpoint_.requests().cancel(request);
}

std::optional<MessageId> SeatedWorker::next_finished_request() {
  if (origin_.forked()) return std::nullopt;
  const Call call(*this, Call::RoughTime{});
  return call.obstacle(Stage::open) ? std::nullopt : endpoint_.next_finished_request();
}

Result<> SeatedWorker::post_reply(const MessageId& request, Bytes payload,
                                  const Deadline* deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  return endpoint_.postage_of_reply(request)
      .and_then(
          [&](const Postage& postage) { return post(request.sender, payload, postage, deadline); })
      .map([](const MessageId&) {});
}

Result<> SeatedWorker::reply(const MessageId& request, Bytes payload, Deadline deadline) {
  return post_reply(request, payload, &deadline);
}

Result<> SeatedWorker::try_reply(const MessageId& request, Bytes payload) {
  return post_reply(request, payload, nullptr);
}

}  // namespace hearsay
