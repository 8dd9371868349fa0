// A log whose opening is taken apart, for callers that wait in slices.
#pragma once

#include <hearsay/log.hpp>
#include <hearsay/worker.hpp>

namespace hearsay {

// Writes fail with `invalid_argument` unless it is its worker's own.
class OpenLog : public StateLog {
 public:
  // These two do not wait.
  static Result<std::unique_ptr<OpenLog>> to_read(Queries& handle, WorkerId q,
                                                  const FetchOptions& options = {});
  static Result<std::unique_ptr<OpenLog>> to_write(Worker& worker, Stamp replaces);
  // What either gives, once `find_commit` has succeeded.
  static Result<std::unique_ptr<OpenLog>> found(Result<std::unique_ptr<OpenLog>> log,
                                                Deadline deadline);

  // Waits until the commit is sure. After `timed_out`, the next call goes on. `next` and `append`
  // begin with it, and the other writes fail with `invalid_argument` until it has succeeded.
  [[nodiscard]] virtual Result<> find_commit(Deadline deadline) = 0;
};

}  // namespace hearsay
