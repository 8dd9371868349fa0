// A named member of the fleet that sends and receives messages.
#pragma once

#include <hearsay/observer.hpp>
#include <optional>

namespace hearsay {

class Stepwise;

/// Did the sender know anything newer than the receiver about third parties?
struct News {
  enum class Verdict : std::uint8_t { nothing_newer, newer, cannot_tell };
  /// A third party, and the receiver's stamp for it just before and after the message arrived.
  struct Entry {
    WorkerId worker = 0;
    Stamp before;
    Stamp after;
    friend constexpr bool operator==(const Entry&, const Entry&) = default;
  };
  Verdict verdict = Verdict::cannot_tell;
  std::uint32_t count = 0;  ///< About how many workers, where the verdict is `newer`.
  bool exact = false;       ///< The message carried the sender's own row, no more and no less.
  /// Those of `WorkerOptions::news_about` that the sender knew more of, in order of id. Where the
  /// verdict is `cannot_tell`, what the message taught, which the sender need not have known.
  /// Valid as long as the payload.
  std::span<const Entry> entries = {};
  /// Some rises go unnamed, so ask `knows`: they came with messages that were dropped or not
  /// ordinary, or do not fit. At 11 to 24 bytes each, entries have what the payload leaves of
  /// `max_message_bytes`, and up to a tenth more.
  bool entries_cut = false;
};

struct Message {
  MessageId id;
  WorkerId sender = 0;
  Stamp stamp;                   ///< The sender's event for this send.
  std::uint64_t send_count = 0;  ///< From 1, over all channels of the sender's incarnation.
  News news;
  /// Points into shared memory. Valid until the next receive that covers its track, on any thread,
  /// or until the worker is destroyed. Settling and closing leave it intact.
  Bytes payload;
  /// This machine cannot rule out a pause of its clocks, in which the message has expired.
  bool may_have_expired = false;
  bool is_request = false;  ///< Its sender waits for a `reply`.
  std::uint64_t tag = 0;    ///< As in `SendOptions`.
  /// From its send until this receive, within a tick of the kernel. From another machine it is too
  /// long by up to the way's round trip and 2 ms a hop. It can be `kUnknownAge` just after a start,
  /// or once a newer clone of that machine has been heard.
  Duration waited{};
};

struct Reply {
  std::vector<std::byte> payload;
  Stamp stamp;  ///< The replier's event for it. `knows` covers all that it knew by then.
};

/// The tracks that a receive covers.
enum class From : std::uint8_t {
  any,  ///< Urgent messages first, but an ordinary one after every 16.
  ordinary,
  urgent,
};

enum class Fate : std::uint8_t {
  delivered,      ///< The receiving program got it from `receive`, and confirmed it.
  not_delivered,  ///< It never was delivered and never will be.
  unknown,        ///< It may have been, or may still be, delivered: once and in order.
};
std::string_view name(Fate fate);

/// The fate of one channel's messages from `first` to `last`, both included.
///
/// A range of this incarnation has that incarnation at both ends. A range inherited from earlier
/// incarnations is always a failure. It covers whatever they sent between its ends, in the order
/// of `MessageId`, and its ends need not be messages that were sent.
struct Outcome {
  MessageId first;
  MessageId last;
  Fate fate = Fate::unknown;
  friend bool operator==(const Outcome&, const Outcome&) = default;
};

/// How many messages may be unsettled, and which of them one `confirm` covers.
enum class Confirm : std::uint8_t {
  one_at_a_time,  ///< One on each track. Until then, a receive from it fails with `unsettled`.
  manual,         ///< Any number. A `confirm` covers its channel's earlier ones too. For batches.
  individual,     ///< Any number. A `confirm` covers just the one. For handlers that run at once.
};

/// What makes `fd()` readable. Combine with `|`.
enum Interest : std::uint8_t {
  kMessages = 1,  ///< `try_receive` has a message, or must be called to free a large last one.
  kOutcomes = 2,  ///< `outcomes` has a range.
  kRoom = 4,      ///< Room was freed since a send was last refused; until the next send.
  kFlush = 8,     ///< A `Stepwise::flush_first` that timed out can now finish.
  kOrdinaryMessages = 16,  ///< `kMessages`, for a receive from that track alone.
  kUrgentMessages = 32,
  kReplies = 64,           ///< `Stepwise::next_finished_request` has one.
  kWatchedOutcomes = 128,  ///< `Stepwise::next_watched_outcome` has one.
};

/// Where messages wait while a worker drains.
enum class Drain : std::uint8_t {
  last_on_machine,  ///< At their senders, for `delivery_timeout`. Use it before a move or a reboot.
  for_successor,    ///< In the queue, for the next incarnation on this machine.
};

struct WorkerOptions {
  std::filesystem::path fleet;  ///< The fleet file, its `run_dir`, or a machine's folder in that.
  std::string name;
  Confirm confirm = Confirm::one_at_a_time;
  Duration timeout = std::chrono::seconds(10);  ///< How long `open` waits for the agent.
  /// The names of the third parties that `News::entries` lists; or all, later members included.
  std::vector<std::string> news_about = {};
  bool news_about_all = false;
  /// A worker that has moved opens only once its old machine has evicted it. This does not wait for
  /// that. If the old machine runs, the worker can be open on both, and read out of order. After
  /// `resume`, only the new one can save.
  bool take_over = false;
  /// Fails back what an earlier incarnation left unread, which this one would otherwise take over.
  bool fresh_queue = false;
  /// Adds the name to the fleet if it is new, or moves the worker here. If it is running elsewhere,
  /// `open` fails with `name_in_use`. If its machine is unheard, `open` waits for that or for
  /// `take_over`. A change needs most of the witnesses, and a restart in place needs none.
  bool join = false;
  /// Puts the worker in this group, where it stays until another is named. A change needs most of
  /// the witnesses.
  std::string group = {};
};

struct SendOptions {
  static constexpr Duration kLongestLife = std::chrono::days(30);

  /// The message is never handed over after this, but ends as `not_delivered`. The exception is a
  /// machine whose clocks stood still, until it hears a neighbour. On another machine it may expire
  /// early, by the way's delay, a few milliseconds and a thousandth of its life. A time beyond
  /// `kLongestLife` from now is refused with `invalid_argument`.
  Deadline expires = kNever;
  /// Any value, such as a trace's id, which the receiver sees. 0 takes no room.
  std::uint64_t tag = 0;
  /// Sends it on `Track::urgent`. That queue is small and never spills, so senders wait for it.
  bool urgent = false;
};

struct Stats {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
  std::uint64_t refused = 0;
  std::uint64_t unread = 0;  ///< In this worker's queue, on disk included.
  std::uint64_t send_buffer_bytes = 0;
  std::uint64_t send_buffer_capacity = 0;
  std::uint64_t shared_memory_bytes = 0;  ///< All that this process maps.
};

/// Threads: every call is safe from any thread, but only one should receive from a track, since
/// each receive ends the last payload's life. The library starts no threads and handles no signals.
///
/// Fork: in a child, every call that can fail does so with `forked`. The child may destroy the
/// handle or open another worker, and never keeps the parent's name in use. A child cannot read a
/// received payload, so copy that before the fork.
///
/// Life: a worker counts as alive while it calls the library or waits in it, or is `busy_for`.
///
/// Every call that returns a `Result` may also fail with `closed`, `forked` or `evicted`.
/// A stopped agent is not an error: messages wait, and move again when it is back.
class Worker : public Queries {
 public:
  /// Starts a new incarnation. Fails with `bad_config`, `unknown_worker`, `name_in_use`,
  /// `no_agent`, `incompatible` or `io`.
  [[nodiscard]] static Result<std::unique_ptr<Worker>> open(const WorkerOptions& options);

  /// Without `close`, this ends the incarnation as a crash would. It confirms nothing and waits
  /// for nothing. The agent still delivers the messages that were accepted.
  ~Worker() override = default;

  [[nodiscard]] virtual WorkerId id() const = 0;
  [[nodiscard]] virtual Incarnation incarnation() const = 0;
  /// The fleet's limit on a payload: 1 MiB by default. Empty payloads are allowed.
  [[nodiscard]] virtual std::size_t max_message_bytes() const = 0;
  /// The same for urgent messages, requests and replies: 64 KiB by default. If it is 0, the memory
  /// bounds had no room for those, and sending one fails with `bad_config`.
  [[nodiscard]] virtual std::size_t max_urgent_bytes() const = 0;

  /// Copies the payload and accepts the message, which will end in exactly one outcome. A refused
  /// message uses no id. `no_room` and `outcomes_unread` can be retried; `too_large` and
  /// `unknown_worker` cannot. A worker may send to itself.
  [[nodiscard]] virtual Result<MessageId> try_send(WorkerId peer, Bytes payload,
                                                   const SendOptions& options = {}) = 0;
  /// The same, but waits for room. Fails with `timed_out` instead of `no_room`. Meanwhile, later
  /// sends of smaller payloads to that peer may overtake it only by its own size.
  [[nodiscard]] virtual Result<MessageId> send(WorkerId peer, Bytes payload, Deadline deadline,
                                               const SendOptions& options = {}) = 0;
  /// Sends one payload to each of `peers`, and keeps it once. Gives an id or a refusal for each, in
  /// their order. By default it does not wait, like `try_send`. With a deadline it waits for the
  /// channels that have no room, like `send`, and the others do not wait for them.
  [[nodiscard]] virtual std::vector<Result<MessageId>> send_to_all(
      std::span<const WorkerId> peers, Bytes payload, std::optional<Deadline> deadline = {},
      const SendOptions& options = {}) = 0;

  /// The next message. By the time it is returned, `knows(q)` is at least what the sender's was,
  /// for every `q`. Settle it with `confirm` or `reject`. Fails with `empty`, or under
  /// `Confirm::one_at_a_time` with `unsettled`, which leaves the last payload valid.
  [[nodiscard]] virtual Result<Message> try_receive(From from) = 0;
  [[nodiscard]] Result<Message> try_receive() { return try_receive(From::any); }
  /// The same, but waits for a message. Fails with `timed_out`. After `stop_receiving` it fails
  /// with `empty` once the agent has seen the stop and the queue is drained, or with `no_agent` if
  /// the rest is on disk and the agent has been away for `delivery_timeout`.
  [[nodiscard]] virtual Result<Message> receive(Deadline deadline, From from) = 0;
  [[nodiscard]] Result<Message> receive(Deadline deadline) { return receive(deadline, From::any); }
  /// "This message's work is done." Nothing else gives its sender `delivered`. With
  /// `Confirm::manual` it covers that sender's earlier messages on that track too, except rejected
  /// ones. It does so even if this one was rejected.
  ///
  /// Any thread may settle any message. The first settlement counts, and a later one does nothing.
  /// The sender hears of it once its earlier messages are settled too. Fails with
  /// `invalid_argument` if the id is past the last message received on its channel.
  [[nodiscard]] virtual Result<> confirm(const MessageId& id) = 0;
  /// "This message's work failed." Settles that one message, as `confirm` would. It may be partly
  /// handled, so its sender gets `unknown`. It is not delivered again.
  ///
  /// It waits only if the agent has yet to take about a thousand rejections (120 urgent ones, or 15
  /// in a compact mailbox), and then for at most a second in all. After that, confirmed messages
  /// between further rejections may be `unknown` too.
  [[nodiscard]] virtual Result<> reject(const MessageId& id) = 0;
  /// Rejects every message that is unsettled, if any. For a program that has lost track of one.
  [[nodiscard]] virtual Result<> reject() = 0;

  /// Sends an urgent message that expires at the deadline, and waits for its reply. It is never
  /// sent twice, and has no part in `outcomes` or `flush`. It fails as `send` does, and as soon as
  /// its outcome is known: with `undelivered` if it never was and never will be received, or with
  /// `unanswered`. After `timed_out` it may have been handled.
  [[nodiscard]] virtual Result<Reply> request(WorkerId peer, Bytes payload, Deadline deadline,
                                              std::uint64_t tag = 0) = 0;
  /// Its first half, for many requests at once. It refuses as `try_send` does, and with `no_room`
  /// while `kMostRequests` are open. Their replies count as the program's own memory. They are
  /// numbered among the urgent messages. Once 18,000 outcomes are unread, a `delivered` range of
  /// those may span requests, and says nothing of them.
  [[nodiscard]] virtual Result<MessageId> try_request(WorkerId peer, Bytes payload,
                                                      Deadline deadline, std::uint64_t tag = 0) = 0;
  static constexpr std::size_t kMostRequests = 65536;
  /// The second half. It fails with `empty` if `until` comes before the request's own deadline. Any
  /// other result ends the request, and a later call fails with `invalid_argument`.
  [[nodiscard]] virtual Result<Reply> wait_for_reply(const MessageId& request,
                                                     Deadline until = kNever) = 0;
  [[nodiscard]] Result<Reply> try_take_reply(const MessageId& request) {
    return wait_for_reply(request, Deadline());
  }
  /// Ends a request whose reply is no longer wanted. It may still be handled.
  virtual void cancel_request(const MessageId& request) = 0;
  /// Answers a request, from any thread, before or after settling it. It settles nothing. Only the
  /// first reply that arrives in time counts, and none has an outcome. Waits and fails as `send`
  /// does, or with `invalid_argument` unless the id is of an urgent message to this worker.
  [[nodiscard]] virtual Result<> reply(const MessageId& request, Bytes payload,
                                       Deadline deadline) = 0;
  [[nodiscard]] virtual Result<> try_reply(const MessageId& request, Bytes payload) = 0;

  /// Records a local event, which is always a new one.
  [[nodiscard]] virtual Result<Stamp> tick() = 0;

  /// "I keep `q`'s state as of this stamp", which `freshest(q).keepers` then ranks. It replaces the
  /// last claim about `q`, and ends with this incarnation. An unknown stamp lets go. Where sends
  /// share a stamp, call it before the next receive from `q`, and the later message wins the tie.
  /// Fails with `unknown_worker`, or `invalid_argument` for itself or for a stamp that is above
  /// `knows(q)` and cannot be a published version. One that `q` has not reached is never shown.
  [[nodiscard]] virtual Result<> hold(WorkerId q, Stamp stamp) = 0;
  /// This worker's state to go on from. It waits until no saved version can be later, and no
  /// earlier incarnation can save again, even one that still runs. The stamp is not `known()` if
  /// there is none. Fails with `incompatible` if it is a log, `timed_out`, `unknown_worker`,
  /// `no_agent` or `io`.
  [[nodiscard]] Result<State> resume(Deadline deadline);
  /// The same for state that is kept as a log, which is empty at first. An incarnation opens it
  /// once, and either commits or publishes: the other fails with `invalid_argument`.
  ///
  /// It fails with `incompatible` if the state was published. To change over, `resume` it and give
  /// its stamp as `replaces`: the log is then empty, and its first commit replaces that version.
  /// That fails with `superseded` if another is the newest. Also fails with `incompatible` before
  /// the fleet is at level 8, `no_room` if this machine's memory bounds have none, `timed_out` or
  /// `io`.
  [[nodiscard]] Result<std::unique_ptr<StateLog>> open_log(Deadline deadline, Stamp replaces = {});
  /// "This is my state now." Never waits. The version's stamp is above this worker's earlier
  /// events and versions, and below its next `tick`; only at an `event_resolution` of 0 is it an
  /// event itself. Agents keep it on this machine and two others until a later one replaces it.
  /// Fails with `too_large` over the fleet's `max_state_bytes`, 64 KiB by default, or with
  /// `bad_config` if the memory bounds leave no room for it.
  [[nodiscard]] virtual Result<Stamp> publish(Bytes state) = 0;
  /// Waits until that version, or a later one, is synced to disk on three machines, or on all of a
  /// smaller fleet. It then survives the loss of all but one of those disks, and a power loss of
  /// every machine.
  /// Fails with `timed_out`; with `invalid_argument` if this incarnation has not published so far;
  /// with `superseded` if `hearsay fleet recover` came first, and you must publish or commit again;
  /// or with `io` as a `StateLog`'s writes do.
  [[nodiscard]] virtual Result<> wait_for_copies(Stamp version, Deadline deadline) = 0;

  static constexpr Duration kLongestBusy = std::chrono::hours(24);
  /// "I may make no call for this long." Until then the worker counts as alive, but a crash still
  /// shows at once. Each call replaces the last, so 0 ends it early. Fails with `invalid_argument`
  /// unless `span` is from 0 to `kLongestBusy`.
  [[nodiscard]] virtual Result<> busy_for(Duration span) = 0;

  /// The outcomes not yet reported, each once. A channel's come in the order of their ids.
  /// Each later incarnation is told of a failure again, until one dismisses it. Works after `close`
  /// too. If this throws `std::bad_alloc`, it has taken nothing.
  [[nodiscard]] virtual std::vector<Outcome> outcomes() = 0;
  /// Waits for the outcome of one message of this incarnation, and gives its fate. Any number of
  /// threads may, before or after `outcomes` has reported it, and during or after `close`. It takes
  /// nothing from `outcomes`, which must still be read. A message that is older than the last
  /// `kFailuresRemembered` failed ranges may be called `unknown`, whatever became of it. Fails with
  /// `timed_out`, with `outcomes_unread` as `flush` does, or with `invalid_argument`.
  [[nodiscard]] virtual Result<Fate> wait_for_outcome(const MessageId& id, Deadline deadline) = 0;
  static constexpr std::size_t kFailuresRemembered = 1024;
  /// "I have acted on this failure", so no later incarnation is told of it. Pass it just as
  /// `outcomes` gave it. Any other range, a delivered one or a repeat does nothing. Works after
  /// `close` too, until the successor opens. Fails only with `forked`, or with `invalid_argument`
  /// for another worker's outcome.
  [[nodiscard]] virtual Result<> dismiss(const Outcome& outcome) = 0;
  /// Whether any message of earlier incarnations that has no outcome must be taken as `unknown`.
  /// It becomes true when this machine boots, when the worker moves here, or when over 512 failed
  /// ranges (16 in a compact mailbox) were undismissed at once, unless each was then dismissed just
  /// once. It stays so for each successor, until one dismisses it.
  [[nodiscard]] virtual bool earlier_outcomes_lost() const = 0;
  /// `dismiss`, for that word. It stays true for this incarnation.
  virtual void dismiss_lost_outcomes() = 0;

  /// From now on `receive` gives only the messages that are already queued. After a drain that is
  /// `last_on_machine`, the queue is not kept. A track that `from` leaves out goes on as before, so
  /// a receive that covers it never says that it is drained.
  virtual void stop_receiving(Drain drain, From from) = 0;
  void stop_receiving(Drain drain = Drain::last_on_machine) { stop_receiving(drain, From::any); }
  /// Once this incarnation has begun to close or has crashed, its queue waits so long for a
  /// successor on this machine, and goes on taking messages. The default is the fleet's
  /// `queue_grace`. Fails with `invalid_argument` beyond 0 to `kLongestQueueGrace`.
  [[nodiscard]] virtual Result<> set_queue_grace(Duration grace) = 0;
  static constexpr Duration kLongestQueueGrace = std::chrono::hours(24);
  /// What the last incarnation that received anything on this machine left unsettled, as one
  /// `unknown` range for each channel. None is delivered again. A range ends with the last message
  /// that was received, and may also cover some that were dropped, or settled out of turn. It
  /// names up to 4,096 retired senders on each track.
  [[nodiscard]] virtual std::vector<Outcome> left_unsettled() const = 0;
  /// Waits until every message sent before the call has an outcome. Fails with `timed_out`,
  /// with `outcomes_unread` if too many failures are unread for the rest to come, or
  /// with `undelivered` if a message of this incarnation has failed, unless a flush had already
  /// failed for it when this one began.
  [[nodiscard]] virtual Result<> flush(Deadline deadline) = 0;
  /// Gives this worker's keys to the rest of its group, until it starts again. It still receives,
  /// so go on reading while the news spreads, and then drain. Fails with `invalid_argument` if it
  /// is in no group, or with `no_agent` if the change is not certain by the deadline, or 2.5 s
  /// after.
  [[nodiscard]] virtual Result<> leave_group(Deadline deadline) = 0;
  /// Has `close` also remove the worker from the fleet, with its saved state. Its id is then void
  /// for good. If the worker had joined by itself, its name may join again as a new worker. `close`
  /// fails with `no_agent` if the removal is not certain by its deadline, or 2.5 s after.
  virtual void retire_at_close() = 0;
  /// Wakes all waiting threads, flushes, and ends the incarnation whatever the result. `outcomes`
  /// then has every range not yet reported, with `unknown` for messages still under way. It may
  /// pass the deadline to collect outcomes that its agent has. Unread messages wait for a
  /// successor.
  ///
  /// It confirms nothing. It first gives other threads up to a second, within the deadline, to
  /// settle their messages. Any that are left are `unknown`, and it then fails with `unsettled`,
  /// whose detail has the flush's error too.
  [[nodiscard]] virtual Result<> close(Deadline deadline) = 0;

  /// A level-triggered descriptor for poll or epoll, readable while any of `interest` holds, and
  /// about every 100 ms when idle, to ask for a call. It may be readable with nothing to do; the
  /// call that finds nothing clears it. Always the same descriptor, with the interest last given.
  /// Do not read or close it.
  [[nodiscard]] virtual int fd(unsigned interest = kMessages) = 0;

  [[nodiscard]] virtual Stats stats() = 0;

  /// More calls, for event loops and bindings. Include <hearsay/stepwise.hpp> to use them.
  [[nodiscard]] virtual Stepwise& stepwise() = 0;
};

}  // namespace hearsay
