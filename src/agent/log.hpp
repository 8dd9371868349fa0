// The agent's log. For the event loop's thread.
#pragma once

#include <hearsay/agent.hpp>

#include "base/time.hpp"

namespace hearsay::agent {

// Lets a burst of lines through and then one a second, so that no peer can fill a disk or stall
// the loop with them. A line that follows a gap says how many were left out.
class Log {
 public:
  using Sink = decltype(AgentOptions::log);

  Log(Sink sink, unsigned burst) : sink_(std::move(sink)), burst_(burst) {}
  // It never blocks. Throws as `os::StandardError` does.
  static Sink standard_error(std::string machine);

  void write(LogLevel level, std::string_view line);
  void info(std::string_view line) { write(LogLevel::info, line); }
  void warn(std::string_view line) { write(LogLevel::warning, line); }

 private:
  Sink sink_;
  unsigned burst_;
  Time spent_until_ = 0;
  std::uint64_t left_out_ = 0;
};

}  // namespace hearsay::agent
