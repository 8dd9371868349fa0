// For commands that print things as they come, until a count, a timeout or Ctrl-C.
#pragma once

#include <limits>

#include "cli/command.hpp"
#include "cli/signals.hpp"

namespace hearsay::cli {

struct StreamLimits {
  static constexpr std::size_t kEndless = std::numeric_limits<std::size_t>::max();
  std::size_t count = kEndless;
  std::optional<Duration> timeout;
};

inline void add_limit_options(CLI::App& command, StreamLimits& limits) {
  add_count_option(command, "-n,--count", limits.count, "Stop after this many");
  add_duration_option(command, "--timeout", limits.timeout,
                      "Stop after this long; exits with 5 if --count was not reached");
}

// `step(deadline)` handles at most one thing, and returns whether it printed one.
template <class Step>
Exit stream(const StreamLimits& limits, Step step) {
  catch_stop_signals(interrupt_stuck_writes);
  const Deadline deadline = deadline_after(limits.timeout);
  for (std::size_t printed = 0; printed < limits.count && !stop_requested();) {
    if (step(next_stop_check(deadline))) ++printed;
    if (printed < limits.count && Clock::now() >= deadline) {
      return limits.count == StreamLimits::kEndless ? Exit::ok : Exit::timed_out;
    }
  }
  return Exit::ok;
}

// Nothing if the wait timed out.
template <class T>
std::optional<T> unless_timed_out(Result<T> result) {
  if (!result && result.error().code == Errc::timed_out) return std::nullopt;
  return must(std::move(result));
}

}  // namespace hearsay::cli
