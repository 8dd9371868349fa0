// The worker's side of outcomes: numbering its messages, and reading what became of them.
#pragma once

#include <map>
#include <vector>

#include "client/awaited_replies.hpp"
#include "client/failures.hpp"
#include "client/fates.hpp"
#include "client/open_requests.hpp"
#include "client/waiting_outcomes.hpp"
#include "ipc/view.hpp"

namespace hearsay {

class Ledger {
 public:
  // What one flush waits for.
  struct Target {
    std::vector<MessageId> last_sent;  // On each channel.
    std::uint64_t failures_flushed = 0;
  };

  // The mark of the newest message that earlier incarnations left in a send buffer, if any.
  using Inherited = std::function<Mark(Track, WorkerId)>;

  // Takes over the failures that earlier incarnations did not dismiss.
  Ledger(const Mailbox& mailbox, const Inherited& inherited, const Permit& permit,
         WorkerId public_id, std::size_t columns, ReadUnmapped read, OpenRequests& requests);

  // The next message's number, or 0 if the channel has too many unread failures. This takes a
  // public id, as outcomes have.
  std::uint64_t next_number(Track track, WorkerId receiver);
  void note_sent(Track track, WorkerId peer);
  [[nodiscard]] std::uint64_t sent() const { return sent_; }
  // False while too many requests that lie between urgent messages have no outcome, and some of
  // them are to this column.
  bool make_room_for_request(WorkerId peer);
  // The next urgent message's outcome goes to the open requests alone. That of a reply goes
  // to `replies`.
  void note_request(WorkerId peer, std::uint64_t number);
  void look_for_failures(Track track);
  // The number up to which the messages to that column have outcomes. Some must have been sent.
  std::uint64_t settled_through(Track track, WorkerId peer);
  [[nodiscard]] AwaitedReplies& replies() { return replies_; }
  void follow_replies() { collect(books_[index_of(Track::reply)], false); }

  [[nodiscard]] bool has_outcomes();
  // If memory runs out, all is left for the next call.
  std::vector<Outcome> outcomes();
  [[nodiscard]] Failures& failures() { return failures_; }
  [[nodiscard]] const Failures& failures() const { return failures_; }
  // Moves the outcomes for retired workers out of their contacts, which the agent wants back.
  void set_aside_retired(const View& view);
  // The worker is closing. From now on all outcomes are taken in unasked, since those that still
  // wait for room in a ring would be `unknown` after `close`.
  void begin_close();
  // Takes in all that the agent knows, for the next call of `outcomes`.
  void report_listed();
  // How many wait for a call of `outcomes`, having left their rings.
  [[nodiscard]] std::size_t untaken() const {
    return delivered_.size() + growing_.size() + failures_.untaken();
  }
  // Takes whatever has no outcome yet as `unknown`, and keeps all that is unreported for
  // `outcomes`, which from now on leaves the channels to the successor.
  void close();

  // Takes nothing. Fails with `empty` while the message has none (kOutcomes), and otherwise as
  // `Worker::wait_for_outcome` does.
  Result<Fate> fate_of(const MessageId& id);
  // As in `Stepwise`, for a message that has none.
  void watch(const MessageId& id) { watches_.add(id); }
  void unwatch(const MessageId& id) { watches_.remove(id); }
  [[nodiscard]] bool has_watched_outcome();
  std::optional<MessageId> next_watched_outcome();

  // A flush takes a target, waits (kOutcomes) until it is reached, and returns the verdict.
  Target flush_target();
  // Removes the channels that are settled, and says whether none is left, or the next cannot be
  // settled until its outcomes are read.
  bool reached(Target& target);
  // `timed_out` or `outcomes_unread` if the target still has channels; else `undelivered`, once, if
  // a message failed.
  Result<> verdict(const Target& target);
  // For a flush that is tried again and again: what is left of the first `count` messages. Each try
  // is followed by `drop_reached_targets`, and its verdict by `verdict_for_first`.
  Target target_for_first(std::uint64_t count);
  Result<> verdict_for_first(std::uint64_t count, Result<> verdict) const;
  [[nodiscard]] bool has_reached_target();
  void drop_reached_targets();

 private:
  // Small, since a send to one of thousands must fetch it.
  struct Channel {
    std::uint64_t sent : 48 = 0;
    std::uint64_t reuses : 16 = 0;          // Of the receiver that this incarnation last sent to.
    std::uint64_t settled : 57 = 0;         // Of this incarnation.
    std::uint64_t unread_failures : 3 = 0;  // It saturates.
    bool is_far_behind : 1 = false;         // As in `SendState`.
    bool listed : 1 = false;                // In `unreported_`.
    bool full : 1 = false;  // The agent can record no other fate until the outcomes are read.
  };
  static_assert(sizeof(Channel) == 16);
  // The channels of one track.
  struct Book {
    Mailbox mailbox;
    std::vector<Channel> channels = {};
    std::vector<Mark> inherited = {};  // The last message of earlier incarnations, by receiver.
    std::vector<StoredWorker> unreported = {};
    std::uint64_t failures_settled = 0;  // As of the last look that a send made.
  };

  void inherit(Book& book, const Inherited& inherited, std::size_t columns);
  std::span<Book> books() { return std::span(books_).first(books_[0].mailbox.tracks_in_use()); }
  Channel& channel_of(const MessageId& id) {
    return books_[index_of(id.track)].channels[column_of(id.receiver)];
  }
  // The number of the last message on the channel that a flush waits for.
  [[nodiscard]] std::uint64_t last_to_flush(const Book& book, WorkerId peer) const;
  void note_reported(Book& book, WorkerId peer, Mark last);
  // Looks at the channels that the agent has settled further.
  void collect();
  void collect(Book& book, bool report);
  void make_room(Book& book, WorkerId peer);
  void turn_to(Book& book, WorkerId receiver);
  void report_known(Book& book, WorkerId peer);
  void give_up(Book& book, WorkerId peer, Mark last);
  void update(Book& book, WorkerId peer, bool report);
  void reserve_for_report();
  [[nodiscard]] bool can_report();
  bool join_across_requests(const Outcome& outcome);
  void end_growing_range(WorkerId receiver);
  void report(const Outcome& outcome);
  void report_listed(Book& book);
  bool report_unasked(Book& book);
  bool report_waiting(Book& book, std::optional<WorkerId> only = std::nullopt);
  void count_failure(const Outcome& failure);
  [[nodiscard]] Result<> undelivered() const;
  [[nodiscard]] bool awaits_outcome(const MessageId& id);
  void keep_target();
  template <class Emit>
  void split_inherited(Mark after, Mark last, Fate fate, Emit emit) const;
  template <class Emit>
  void split_around_requests(WorkerId peer, Mark after, Mark last, Emit emit) const;
  template <class Visit>
  void split(const Book& book, WorkerId peer, Mark after, Mark last, Fate fate, Visit visit);

  std::vector<Book> books_;
  OpenRequests& requests_;
  ReadUnmapped read_;
  WorkerId self_;
  Incarnation incarnation_;
  Incarnation first_recorded_;
  NumberJumps jumps_;
  // Runs of requests whose outcomes are not all reported: the first number, by receiver and last.
  std::map<std::pair<WorkerId, std::uint64_t>, std::uint64_t> request_runs_;
  AwaitedReplies replies_;
  Failures failures_;
  PackedOutcomes delivered_;  // Reported, but not yet taken.
  // The same for each receiver's newest urgent messages, once very many wait.
  std::map<WorkerId, Outcome> growing_;
  RecentFailures recent_failures_;
  OutcomeWatches watches_;
  bool has_news_for_watches_ = false;
  bool closing_ = false;
  bool closed_ = false;

  std::uint64_t sent_ = 0;
  Outcome failure_;  // The first that no flush has failed for, or else the last that one has.
  std::uint64_t failures_seen_ = 0;
  std::uint64_t failures_flushed_ = 0;
  // Of flushes under way, by the messages sent. Each has only what it adds to those before it.
  std::map<std::uint64_t, Target> targets_;
  std::size_t target_bytes_ = 0;
  std::vector<MessageId> newest_target_;  // The whole of it.
  std::uint64_t flushed_count_ = 0;       // So many messages are known to have outcomes.
  // The highest count that has been tried, and that as of the last flush that failed.
  std::uint64_t tried_count_ = 0;
  std::uint64_t failed_count_ = 0;
};

}  // namespace hearsay
