// State of any size, as a log of records that the agents keep.
#pragma once

#include <hearsay/types.hpp>
#include <optional>

namespace hearsay {

/// The records of one commit, oldest first. For one thread at a time, and it must not be used once
/// the handle that made it is gone. Its calls also fail as that handle's do.
class LogStream {
 public:
  /// A handle has at most so many at once, a worker's own log included.
  static constexpr std::size_t kMostOpen = 8;

  virtual ~LogStream() = default;

  /// Of that commit. Not `known()` if the worker has no saved state.
  [[nodiscard]] virtual Stamp stamp() const = 0;
  /// The next record, valid until the next call, or nothing after the last. Only then are those
  /// that it gave a whole state. Fails with `timed_out`, and may then be called again, or with `io`
  /// if the commit's pages are gone, as they may be ten minutes after a rewrite.
  [[nodiscard]] virtual Result<std::optional<Bytes>> next(Deadline deadline) = 0;
};

/// A worker's own log. It reads as the commit that it goes on from.
///
/// Once a write has failed with `io`, records that were not yet saved are lost, and so is each
/// later commit. Open the worker again, and go on from what was saved.
class StateLog : public LogStream {
 public:
  static constexpr std::size_t kMostRecordBytes = 512 << 10;

  /// Copies the record, and waits for room if the disk is behind. Fails with `timed_out`, `io`, or
  /// `too_large` over `kMostRecordBytes` or the fleet's `log_quota`. It has then appended nothing.
  [[nodiscard]] virtual Result<> append(Bytes record, Deadline deadline) = 0;
  /// Makes all that has been appended one version, as `Worker::publish` would. It never waits, so
  /// give the stamp to `wait_for_copies`. Fails with `io`.
  [[nodiscard]] virtual Result<Stamp> commit() = 0;

  /// Whether the log has doubled since it was opened or rewritten, or is near a limit.
  [[nodiscard]] virtual bool wants_rewrite() const = 0;
  /// Append the whole state again after this, and then call `end_rewrite`. Other appends and
  /// commits may come between the two. Fails with `io`, or with `invalid_argument` unless the log
  /// has been read to its end.
  [[nodiscard]] virtual Result<> begin_rewrite() = 0;
  /// The next commit drops every record from before the last `begin_rewrite`. Fails with
  /// `invalid_argument` if no rewrite is under way.
  [[nodiscard]] virtual Result<> end_rewrite() = 0;
};

}  // namespace hearsay
