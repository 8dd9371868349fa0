// A child process, for this project's programs and tests. The libraries never start one.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace hearsay {

struct ProcessOptions {
  // It gets SIGTERM and a few seconds to end, where others are killed, and Ctrl-C reaches only its
  // parent, which can then stop things in order.
  bool graceful = false;
  bool keep_descriptors = false;  // Besides the standard three.
  int ignored_signal = 0;
  std::filesystem::path log = {};  // Its output is appended here, if anywhere.
  std::string name = {};           // Of a fork: in process lists, and before what it throws.
  std::vector<std::string> environment = {};  // For a command: NAME=value strings to add.
};

// It ends when this object is destroyed, and when the thread that started it does. The constructors
// throw std::system_error.
class Process {
 public:
  struct Usage {
    std::uint64_t peak_bytes = 0;
    std::uint64_t resident_bytes = 0;
    std::uint64_t descriptors = 0;
  };

  // Returns once the program, whose path comes first, has replaced the fork.
  explicit Process(const std::vector<std::string>& command, const ProcessOptions& options = {});
  // Runs `body` in a fork, and exits with its result.
  explicit Process(const std::function<int()>& body, const ProcessOptions& options = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  // Does nothing once the process has been reaped, so it never hits a reused id.
  void signal(int number);

  // The wait status, once it has ended.
  std::optional<int> poll();
  int wait();
  // The same as a shell gives it: death by signal n is 128 + n.
  std::optional<int> exit_code();

  // Zeros once it has ended.
  [[nodiscard]] Usage usage() const;
  // Zeros until then.
  [[nodiscard]] const rusage& spent() const { return spent_; }

 private:
  void start(const std::function<int()>& body, const ProcessOptions& options);
  void reap(int flags);

  pid_t pid_ = -1;
  bool graceful_;
  std::optional<int> status_;
  rusage spent_{};
};

std::filesystem::path this_program();
// A program in the same folder as this one.
std::filesystem::path sibling_program(std::string_view name);

}  // namespace hearsay
