// What only event loops and bindings need of a worker: its waiting calls, taken apart.
#pragma once

#include <hearsay/worker.hpp>

namespace hearsay {

/// Given by `Worker::stepwise`, and subject to that class's rules on threads, fork and errors.
class Stepwise {
 public:
  /// Waits as `receive` does, but takes nothing, and a signal handler ends the wait. For a runtime
  /// that must hold a lock of its own while it receives. Succeeds when a receive is worth trying,
  /// and fails with `timed_out`.
  [[nodiscard]] virtual Result<> wait_for_message(Deadline deadline, From from = From::any) = 0;

  /// Names each open request once, when it has a reply or has failed. A deadline that passes is
  /// left to the caller's own timer.
  [[nodiscard]] virtual std::optional<MessageId> next_finished_request() = 0;

  /// For a binding that makes one wait out of many sends. Adds `count` to `Stats::refused`. From
  /// the first call on, a send that fails with `no_room` or `timed_out` is counted only by this,
  /// and one that has timed out keeps its place before smaller ones for 50 ms.
  virtual void count_refusals(std::uint64_t count) = 0;

  /// `flush` for the first `count` messages, as `stats().sent` counted them just before the first
  /// try. An event loop can repeat it on `kFlush`, without waiting for what was sent meanwhile,
  /// as long as under about 8,000 are under way. The same count is the same flush: once any flush
  /// has failed with `undelivered` since its first try, it does too, however often it is repeated.
  [[nodiscard]] virtual Result<> flush_first(std::uint64_t count, Deadline deadline) = 0;

  /// Whether any message that was received is neither confirmed nor rejected.
  [[nodiscard]] virtual bool has_unsettled(From from = From::any) = 0;
  /// The part of `close` that comes before its flush. It does not wait for unsettled messages, and
  /// they can no longer be settled. After it only `flush_first`, `fd`, `close`, the queries and the
  /// calls on outcomes work.
  virtual void begin_close() = 0;
  /// The part of `close` that `retire_at_close` asks for, without waiting. Call it after that
  /// flush, since it ends the incarnation. It fails with `timed_out` while an attempt is under way,
  /// and with `no_agent` when one has failed: the next call then begins another. It succeeds if
  /// there is nothing to do. `close` must follow, and fails as the last attempt did.
  [[nodiscard]] virtual Result<> try_retire() = 0;

  /// `try_request`, but it waits for room as `send` does until `room_until`, and keeps its place.
  [[nodiscard]] virtual Result<MessageId> send_request(WorkerId peer, Bytes payload,
                                                       Deadline deadline, std::uint64_t tag,
                                                       Deadline room_until) = 0;
  /// Waits as `wait_for_reply` does, but takes nothing, and a signal handler ends the wait.
  /// Succeeds when `try_take_reply` is worth trying, and fails with `timed_out`.
  [[nodiscard]] virtual Result<> wait_for_result(const MessageId& request, Deadline until) = 0;

  /// `wait_for_outcome` without the wait. If it fails with `empty`, `next_watched_outcome` names
  /// the message once, when another try is worthwhile.
  [[nodiscard]] virtual Result<Fate> watch_outcome(const MessageId& id) = 0;
  [[nodiscard]] virtual std::optional<MessageId> next_watched_outcome() = 0;
  /// Takes that back. Call it when a wait is given up, since each watch takes some memory.
  void unwatch_outcome(const MessageId& id);

  /// Which of these `Interest` bits hold, so that a loop need wake only those who wait for them.
  /// All do once the worker has closed or is evicted.
  [[nodiscard]] virtual unsigned ready(unsigned interest) = 0;
  /// For a binding whose threads must soon notice that it is ending the worker. From now on, a wait
  /// times out once it has lasted 100 ms. That includes those under way.
  virtual void shorten_waits() = 0;

 protected:
  ~Stepwise() = default;
};

}  // namespace hearsay
