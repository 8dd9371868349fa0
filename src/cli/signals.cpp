#include "cli/signals.hpp"

#include <unistd.h>

#include <atomic>
#include <csignal>

namespace hearsay::cli {
namespace {

std::atomic<bool> requested = false;
std::atomic<void (*)()> action = nullptr;

void handle(int /*signal*/) {
  const int saved_errno = errno;
  requested = true;
  if (const auto on_stop = action.load()) on_stop();
  errno = saved_errno;
}

}  // namespace

void catch_stop_signals(void (*on_stop)()) {
  action = on_stop;
  std::signal(SIGINT, handle);
  std::signal(SIGTERM, handle);
  // Under nohup it is ignored, and must stay so.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) std::signal(SIGHUP, handle);
  std::signal(SIGPIPE, SIG_IGN);
}

bool stop_requested() { return requested; }

void interrupt_stuck_writes() {
  // Setting the alarm again would put it off, for as long as the signals keep coming.
  static std::atomic<bool> armed = false;
  if (armed.exchange(true)) return;
  struct sigaction without_restart {};
  without_restart.sa_handler = [](int /*signal*/) { alarm(1); };
  sigaction(SIGALRM, &without_restart, nullptr);
  alarm(1);
}

Deadline next_stop_check(Deadline deadline) {
  return std::min(deadline, Clock::now() + kStopCheckInterval);
}

}  // namespace hearsay::cli
