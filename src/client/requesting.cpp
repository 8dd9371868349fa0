// A worker's requests and replies.
#include "client/waiting.hpp"

namespace hearsay {
namespace {

// Unlike the view's time, this gains nothing from a pause or a suspend of the machine.
Time on_callers_clock(Deadline moment) {
  const Time time = Duration(moment.time_since_epoch()).count();
  return time < kEndOfTime / 2 ? time : kEndOfTime;
}

}  // namespace

Result<MessageId> SeatedWorker::post_request(WorkerId peer, Bytes payload, Deadline deadline,
                                             std::uint64_t tag, const Deadline* room_until) {
  if (origin_.forked()) return fail(Errc::forked);
  Postage postage = Endpoint::postage_of_request(expiry_at(deadline), tag);
  postage.due = on_callers_clock(deadline);
  return post(peer, payload, postage, room_until);
}

Result<MessageId> SeatedWorker::try_request(WorkerId peer, Bytes payload, Deadline deadline,
                                            std::uint64_t tag) {
  return post_request(peer, payload, deadline, tag, nullptr);
}

Result<MessageId> SeatedWorker::send_request(WorkerId peer, Bytes payload, Deadline deadline,
                                             std::uint64_t tag, Deadline room_until) {
  return post_request(peer, payload, deadline, tag, &room_until);
}

Result<Reply> SeatedWorker::request(WorkerId peer, Bytes payload, Deadline deadline,
                                    std::uint64_t tag) {
  return send_request(peer, payload, deadline, tag, deadline)
      .and_then([&](const MessageId& sent) -> Result<Reply> {
        Result<Reply> reply = wait_for_reply(sent, kNever);
        if (reply || reply.error().code != Errc::empty) return reply;
        cancel_request(sent);  // Only `shorten_waits` leaves it open.
        return fail(Errc::timed_out, "the wait for the reply was cut short");
      });
}

Result<> SeatedWorker::await_result(Call& call, const MessageId& request, Deadline until,
                                    bool ends_at_signal) {
  const auto is_over = [&] {
    return (ends_at_signal && call.was_signalled) ||
           !endpoint_.awaits_reply(request, on_callers_clock(Clock::now()));
  };
  const Deadline due(Duration(endpoint_.requests().deadline_of(request)));
  Result<> waited =
      wait_for(call, {kReplies, request.receiver, request.number}, std::min(until, due), is_over);
  // The request's deadline may have passed since the last look.
  if (!waited && waited.error().code == Errc::timed_out && is_over()) return {};
  return waited;
}

Result<> SeatedWorker::wait_for_result(const MessageId& request, Deadline until) {
  return while_open([&](Call& call) { return await_result(call, request, until, true); });
}

Result<Reply> SeatedWorker::wait_for_reply(const MessageId& request, Deadline until) {
  return while_open([&](Call& call) -> Result<Reply> {
    const Result<> waited = await_result(call, request, until, false);
    if (!waited && waited.error().code != Errc::timed_out) return fail(waited.error());
    Result<Reply> reply =
        endpoint_.try_take_reply(request, call.view_time(), on_callers_clock(Clock::now()));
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
