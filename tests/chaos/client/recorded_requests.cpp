// The part of `RecordedWorker` that makes requests and answers them.
#include "client/recorded_worker.hpp"

namespace hearsay::chaos {

// To the rules on events, such a call is a tick that need not be new.
template <class Act>
auto RecordedWorker::as_event(Act act, Call call) {
  note(Calling{call});
  auto result = act();
  note_own_event(false);
  note(Returned{});
  return result;
}

void RecordedWorker::request(WorkerId peer, std::size_t bytes, Duration patience) {
  const MessageId expected{worker_->id(), peer, worker_->incarnation(), requests_to_[peer] + 1};
  make_payload(payload_, bytes, expected, send_count_ + 1, {}, random_);
  const Result<MessageId> id = as_event([&] {
    return worker_->try_request(peer, payload_.bytes(), Clock::now() + patience,
                                tag_for(send_count_ + 1));
  });
  if (!id) return;
  ++requests_to_[peer];
  open_requests_.push_back({*id, ++send_count_, wall_now() + 1});
}

void RecordedWorker::answer_requests(unsigned reject_one_in) {
  const auto take = [&] {
    Result<Message> next = worker_->try_receive(From::urgent);
    if (next) note(RequestRead{next->sender, next->id.incarnation, next->send_count});
    return next;
  };
  for (;;) {
    const Micros asked = wall_now();
    const Result<Message> message = as_event(take, Call::receive);
    if (!message) return;
    const bool intact = message->is_request && message->tag == tag_for(message->send_count) &&
                        read_payload(message->payload, message->id, message->send_count, probes_);
    const bool answers = reject_one_in == 0 || random_() % reject_one_in != 0;
    note(RequestTaken{message->sender, position_of(message->id), intact ? 1U : 0U, asked,
                      static_cast<Micros>(message->waited / std::chrono::microseconds(1)),
                      answers ? 1U : 0U});
    // A queueful of replies can fill the send buffer, and the record says that this one is made.
    const Deadline room_by = Clock::now() + std::chrono::seconds(2);
    if (answers && as_event([&] { return worker_->reply(message->id, message->payload, room_by); }))
      ++send_count_;
    std::ignore = answers ? worker_->confirm(message->id) : worker_->reject(message->id);
  }
}

void RecordedWorker::take_replies() {
  std::erase_if(open_requests_, [&](const OpenRequest& request) {
    const auto& [id, send_count, sent_by] = request;
    const Result<Reply> reply = as_event([&] { return worker_->try_take_reply(request.id); });
    if (!reply && reply.error().code == Errc::empty) return false;
    note(Requested{id.receiver, id.number, sent_by,
                   reply ? 0 : static_cast<Word>(reply.error().code),
                   reply && read_payload(reply->payload, id, send_count, probes_) ? 1U : 0U});
    return true;
  });
}

}  // namespace hearsay::chaos
