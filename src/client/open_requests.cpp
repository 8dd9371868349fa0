#include "client/open_requests.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace hearsay {

std::span<OpenRequests::Entry> OpenRequests::Server::from(std::uint64_t number) {
  const auto is_earlier = [&](const Entry& entry) { return entry.number < number; };
  return {std::ranges::partition_point(entries, is_earlier), entries.end()};
}

bool OpenRequests::Server::may_answer_doubted() const {
  return std::ranges::any_of(entries, [&](const Entry& entry) {
    return entry.number <= doubted && entry.stage == Stage::waiting &&
           (entry.reader == 0 || entry.reader >= replier);
  });
}

std::span<OpenRequests::Entry> OpenRequests::entries_from(const MessageId& request) {
  const auto server = servers_.find(request.receiver);
  if (server == servers_.end() || request.sender != last_.sender ||
      request.incarnation != last_.incarnation || request.track != last_.track)
    return {};
  return server->second.from(request.number);
}

OpenRequests::Entry* OpenRequests::find(const MessageId& request) {
  const std::span<Entry> rest = entries_from(request);
  const bool is_open =
      !rest.empty() && rest[0].number == request.number && rest[0].stage != Stage::ended;
  return is_open ? rest.data() : nullptr;
}

void OpenRequests::add(const MessageId& request, Time deadline) {
  // A send that found no memory after this call has left its number for the next.
  cancel(request);
  Server& server = servers_[request.receiver];
  if (!server.entries.empty() && server.entries.back().stage == Stage::ended) {
    server.entries.pop_back();
    --server.ended;
  }
  Entry& entry = server.entries.emplace_back();
  entry.number = request.number;
  entry.deadline = deadline;
  last_ = request;
  ++count_;
  if (deadline == kEndOfTime) ++endless_;
}

void OpenRequests::cancel(const MessageId& request) {
  Entry* entry = find(request);
  if (entry == nullptr) return;
  if (entry->stage == Stage::waiting && tell_) tell_(request.receiver, request.number);
  note_named(request.receiver, *entry);
  entry->stage = Stage::ended;
  replies_.erase(request);
  --count_;
  if (entry->deadline == kEndOfTime) --endless_;
  Server& server = servers_.at(request.receiver);
  if (4 * ++server.ended < server.entries.size()) return;
  std::erase_if(server.entries, [](const Entry& one) { return one.stage == Stage::ended; });
  server.ended = 0;
  if (server.entries.empty()) {
    servers_.erase(request.receiver);
  } else if (2 * server.entries.size() < server.entries.capacity()) {
    server.entries.shrink_to_fit();
  }
}

void OpenRequests::finish(WorkerId receiver, Entry& entry, Stage stage) {
  if (entry.stage == Stage::waiting) {
    with_unnamed_.insert(receiver);
    Server& server = servers_.at(receiver);
    if (server.unnamed++ == 0 || entry.number < server.unnamed_from)
      server.unnamed_from = entry.number;
    entry.is_unnamed = true;
    if (tell_) tell_(receiver, entry.number);
  }
  entry.stage = stage;
}

void OpenRequests::note_named(WorkerId receiver, Entry& entry) {
  if (entry.is_unnamed && --servers_.at(receiver).unnamed == 0) with_unnamed_.erase(receiver);
  entry.is_unnamed = false;
}

void OpenRequests::note_reply(const MessageId& request, const Message& reply) {
  if (const auto server = servers_.find(request.receiver); server != servers_.end())
    server->second.replier = reply.id.incarnation;
  Entry* entry = find(request);
  if (entry == nullptr || entry->stage == Stage::answered) return;
  replies_[request] = {{reply.payload.begin(), reply.payload.end()}, reply.stamp};
  finish(request.receiver, *entry, Stage::answered);
  // Its other replies may be on their way behind this one.
  if (Server& server = servers_.at(request.receiver); request.number <= server.doubted)
    server.doubted_for = 0;
}

void OpenRequests::note_failure(const Outcome& failure) {
  const bool is_undelivered = failure.fate == Fate::not_delivered;
  for (Entry& entry : entries_from(failure.first)) {
    if (entry.number > failure.last.number) break;
    if (entry.stage == Stage::waiting)
      finish(failure.last.receiver, entry, is_undelivered ? Stage::undelivered : Stage::unanswered);
  }
}

void OpenRequests::give_up_on_gone(Time elapsed, Time patience,
                                   const std::function<Standing(WorkerId)>& standing_of) {
  for (auto& [receiver, server] : servers_) {
    const Standing standing = standing_of(receiver);
    if (!standing.may_reply_wait || !server.may_answer_doubted()) server.doubted_for += elapsed;
    const bool knows_readers = standing.newest_as_of >= server.settled_by;
    bool goes_on = false;
    std::uint64_t newest = 0;
    for (Entry& entry : server.entries) {
      if (knows_readers && entry.reader == 0 && entry.number <= server.settled)
        entry.reader = standing.newest;
      if (const Incarnation named = standing.readers.last_of({last_.incarnation, entry.number}))
        entry.reader = entry.reader == 0 ? named : std::min(entry.reader, named);
      if (entry.stage != Stage::waiting || entry.deadline != kEndOfTime ||
          entry.number > standing.settled ||
          (!standing.is_gone && (entry.reader == 0 || entry.reader >= standing.newest)))
        continue;
      if (entry.number > server.doubted) {
        newest = entry.number;
      } else if (server.doubted_for < patience) {
        goes_on = true;
      } else {
        finish(receiver, entry, Stage::unanswered);
      }
    }
    if (knows_readers) {
      server.settled = standing.settled;
      server.settled_by = standing.now;
    }
    if (goes_on) continue;
    server.doubted = newest;
    server.doubted_for = 0;
  }
}

bool OpenRequests::is_waiting(const MessageId& request, Time now) {
  const Entry* entry = find(request);
  return entry != nullptr && entry->stage == Stage::waiting && now < entry->deadline;
}

Result<Reply> OpenRequests::take(const MessageId& request, Time now) {
  if (is_waiting(request, now)) return fail(Errc::empty);
  const Entry* entry = find(request);
  if (entry == nullptr) return fail(Errc::invalid_argument, "no request with that id is open");
  Result<Reply> taken = fail(Errc::unanswered);
  if (entry->stage == Stage::answered) taken = std::move(replies_.at(request));
  if (entry->stage == Stage::undelivered)
    taken = fail(Errc::undelivered, "the request was not received, and never will be");
  if (entry->stage == Stage::waiting)
    taken = fail(Errc::timed_out, "the deadline passed with no reply");
  cancel(request);
  return taken;
}

Time OpenRequests::deadline_of(const MessageId& request) {
  const Entry* entry = find(request);
  return entry != nullptr ? entry->deadline : 0;
}

std::optional<MessageId> OpenRequests::next_finished() {
  if (with_unnamed_.empty()) return std::nullopt;
  MessageId request = last_;
  request.receiver = *with_unnamed_.begin();
  Server& server = servers_.at(request.receiver);
  Entry& entry = *std::ranges::find_if(server.from(server.unnamed_from),
                                       [](const Entry& one) { return one.is_unnamed; });
  request.number = server.unnamed_from = entry.number;
  note_named(request.receiver, entry);
  return request;
}

}  // namespace hearsay
