// The requests that a worker has sent, until it takes their results.
#pragma once

#include <functional>
#include <hearsay/worker.hpp>
#include <map>
#include <set>

#include "ipc/contact.hpp"

namespace hearsay {

// Deadlines are on the caller's clock, whichever that is.
class OpenRequests {
 public:
  // What is known of a worker that has been asked.
  struct Standing {
    std::uint64_t settled = 0;  // Requests up to this number have their outcomes.
    Time now = 0;               // They had them by this time of the view's.
    Incarnation newest = 0;
    Time newest_as_of = 0;
    bool is_gone = false;         // That one has ended, or is out of reach.
    bool may_reply_wait = false;  // One of its replies has lacked room here since the last call.
    Readership readers = {};
  };

  // `tell(server, number)` is then called as each request gets its result, or is cancelled.
  void tell_of_ends(std::function<void(WorkerId, std::uint64_t)> tell) { tell_ = std::move(tell); }

  [[nodiscard]] bool has_room() const { return count_ < Worker::kMostRequests; }
  // Numbers must not fall.
  void add(const MessageId& request, Time deadline);
  void cancel(const MessageId& request);

  // These two ignore requests that are not open. A reply outweighs a failure.
  void note_reply(const MessageId& request, const Message& reply);
  void note_failure(const Outcome& failure);
  // Whether any has no deadline.
  [[nodiscard]] bool has_endless() const { return endless_ != 0; }
  // Fails those of them that were confirmed, once their readers have been gone for `patience`.
  // `elapsed` is the time that counts since the last call.
  void give_up_on_gone(Time elapsed, Time patience,
                       const std::function<Standing(WorkerId)>& standing_of);

  // Fails with `empty` while it waits.
  Result<Reply> take(const MessageId& request, Time now);
  [[nodiscard]] bool is_waiting(const MessageId& request, Time now);
  // 0 unless it is open.
  [[nodiscard]] Time deadline_of(const MessageId& request);
  [[nodiscard]] bool has_finished() const { return !with_unnamed_.empty(); }
  std::optional<MessageId> next_finished();

 private:
  enum class Stage : std::uint8_t { waiting, answered, undelivered, unanswered, ended };
  // Small, since `kMostRequests` of them must fit in the allowance for the process.
  struct Entry {
    std::uint64_t number : 56 = 0;
    Stage stage : 7 = Stage::waiting;
    bool is_unnamed : 1 = false;  // It has finished, and `next_finished` has yet to say so.
    Time deadline = 0;
    Incarnation reader = 0;  // The last that can have confirmed it, once that is known.
  };
  static_assert(sizeof(Entry) == 24);
  struct Server {
    // In order of number. Those that have ended go once they are a quarter of all.
    std::vector<Entry> entries;
    std::size_t ended = 0;
    std::size_t unnamed = 0;
    std::uint64_t unnamed_from = 0;  // None of those has a lower number.
    // Those up to this number had their outcomes by then, so no later incarnation has read them.
    // This serves where `Readership` was lost with a folded contact.
    std::uint64_t settled = 0;
    Time settled_by = 0;
    // The readers of those up to this number have been gone for so long.
    std::uint64_t doubted = 0;
    Time doubted_for = 0;
    Incarnation replier = 0;  // Replies come in order, so none of an earlier one is still to come.

    std::span<Entry> from(std::uint64_t number);
    [[nodiscard]] bool may_answer_doubted() const;
  };

  // That server's entries from there on, if the id is of this incarnation.
  std::span<Entry> entries_from(const MessageId& request);
  Entry* find(const MessageId& request);
  void finish(WorkerId receiver, Entry& entry, Stage stage);
  void note_named(WorkerId receiver, Entry& entry);

  MessageId last_;  // All differ from it only in receiver and number.
  std::map<WorkerId, Server> servers_;
  std::map<MessageId, Reply> replies_;
  std::set<WorkerId> with_unnamed_;
  std::size_t count_ = 0;
  std::size_t endless_ = 0;
  std::function<void(WorkerId, std::uint64_t)> tell_;
};

}  // namespace hearsay
