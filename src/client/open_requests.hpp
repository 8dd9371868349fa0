// The requests that a worker has sent, until it takes their results.
#pragma once

#include <hearsay/worker.hpp>
#include <map>
#include <set>

#include "base/time.hpp"

namespace hearsay {

class OpenRequests {
 public:
  // If it must, it forgets those whose deadlines have passed.
  [[nodiscard]] bool make_room(Time now);
  void add(const MessageId& request, Time deadline) { open_[request].deadline = deadline; }
  void cancel(const MessageId& request);

  // These two ignore requests that are not open. A reply outweighs a failure.
  void note_reply(const MessageId& request, const Message& reply);
  void note_failure(const Outcome& failure);

  // Fails with `empty` while it waits.
  Result<Reply> take(const MessageId& request, Time now);
  // 0 unless it is open.
  [[nodiscard]] Time deadline_of(const MessageId& request) const;
  [[nodiscard]] bool has_finished() const { return !finished_.empty(); }
  std::optional<MessageId> next_finished();

 private:
  struct Entry {
    Time deadline = 0;
    std::optional<Result<Reply>> result;
  };

  std::map<MessageId, Entry> open_;
  std::set<MessageId> finished_;  // And not yet named by `next_finished`.
  Time look_at_ = 0;              // For deadlines that have passed.
};

}  // namespace hearsay
