// Standard error, for a thread that must never wait for it.
#pragma once

#include <memory>
#include <string>

namespace hearsay::os {

// A thread of its own does the writing, since a pipe that nobody reads or a stopped terminal
// blocks for ever. Making the descriptor non-blocking would change it for other processes too.
class StandardError {
 public:
  // Throws std::system_error if there can be no thread.
  StandardError();
  StandardError(const StandardError&) = delete;
  StandardError& operator=(const StandardError&) = delete;
  // Waits up to a second for what is queued to be written.
  ~StandardError();

  // From any thread. When 64 KiB are waiting the line is dropped, and a later one says so.
  void write_line(std::string_view line) const;

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;  // Shared with the thread, which may be stuck for good.
};

}  // namespace hearsay::os
