#include "client/open_requests.hpp"

#include "base/error.hpp"

namespace hearsay {

bool OpenRequests::make_room(Time now) {
  if (open_.size() >= Worker::kMostRequests && now >= look_at_) {
    look_at_ = now + 100 * kMillisecond;
    std::erase_if(open_, [&](const auto& entry) { return entry.second.deadline <= now; });
    std::erase_if(finished_, [&](const MessageId& id) { return !open_.contains(id); });
  }
  return open_.size() < Worker::kMostRequests;
}

void OpenRequests::cancel(const MessageId& request) {
  open_.erase(request);
  finished_.erase(request);
}

void OpenRequests::note_reply(const MessageId& request, const Message& reply) {
  const auto found = open_.find(request);
  if (found == open_.end()) return;
  std::optional<Result<Reply>>& result = found->second.result;
  if (result && result->has_value()) return;
  Reply copy{{reply.payload.begin(), reply.payload.end()}, reply.stamp};
  if (!result) finished_.insert(request);
  result = std::move(copy);
}

void OpenRequests::note_failure(const Outcome& failure) {
  const auto end = open_.upper_bound(failure.last);
  for (auto entry = open_.lower_bound(failure.first); entry != end; ++entry) {
    if (entry->second.result) continue;
    finished_.insert(entry->first);
    entry->second.result =
        failure.fate == Fate::not_delivered
            ? fail(Errc::undelivered, "the request was not received, and never will be")
            : fail(Errc::unanswered);
  }
}

Result<Reply> OpenRequests::take(const MessageId& request, Time now) {
  const auto found = open_.find(request);
  if (found == open_.end()) return fail(Errc::invalid_argument, "no request with that id is open");
  auto& [deadline, result] = found->second;
  if (!result && now < deadline) return fail(Errc::empty);
  Result<Reply> taken =
      result ? std::move(*result) : fail(Errc::timed_out, "the deadline passed with no reply");
  cancel(request);
  return taken;
}

Time OpenRequests::deadline_of(const MessageId& request) const {
  const auto found = open_.find(request);
  return found != open_.end() ? found->second.deadline : 0;
}

std::optional<MessageId> OpenRequests::next_finished() {
  if (finished_.empty()) return std::nullopt;
  return finished_.extract(finished_.begin()).value();
}

}  // namespace hearsay
