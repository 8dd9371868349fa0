// A worker's state as a log that the agents keep. It is not public yet: journal/log-clients.md says
// what it lacks.
#pragma once

#include <hearsay/hearsay.hpp>

#include "client/log_writer.hpp"

namespace hearsay {

// The records of one commit. For one thread at a time, and not once its handle is gone.
class LogStream {
 public:
  virtual ~LogStream() = default;

  // Of that commit. Not `known()` if the worker has no saved state.
  [[nodiscard]] virtual Stamp stamp() const = 0;
  // The next record, valid until the next call, or nothing after the last. Only then are those that
  // it gave a whole state. Fails with `timed_out`, and may then be called again, or with `io`.
  [[nodiscard]] virtual Result<std::optional<Bytes>> next(Deadline deadline) = 0;
};

// It reads as the commit that it goes on from.
class Log : public LogStream {
 public:
  // Waits for room. Fails with `timed_out`, `too_large` or `io`, and has then appended nothing.
  [[nodiscard]] virtual Result<> append(Bytes record, Deadline deadline) = 0;
  // Makes all that has been appended one version, for `wait_for_copies`. It never waits. After
  // `io`, no commit that was unsaved will be saved, and the worker must open again.
  [[nodiscard]] virtual Result<Stamp> commit() = 0;

  // To keep the log short: mark it, append the whole state again, and trim to the mark. Commits may
  // come between those, and the next after the trim drops what lies before the mark.
  [[nodiscard]] virtual bool wants_rewrite() const = 0;
  [[nodiscard]] virtual Result<LogMark> mark() = 0;
  [[nodiscard]] virtual Result<> trim(LogMark mark) = 0;
};

// Waits as `Worker::resume` does. An incarnation opens its log once, and then cannot `publish`.
// Fails with `timed_out`, `no_room`, `incompatible`, `invalid_argument` or `io`.
Result<std::unique_ptr<Log>> open_log(Worker& worker, Deadline deadline);
// Likewise for any worker's newest commit, whether it runs or not. Also fails with
// `unknown_worker`.
Result<std::unique_ptr<LogStream>> read_log(Queries& queries, WorkerId q, Deadline deadline);

}  // namespace hearsay
