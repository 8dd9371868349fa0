#include "os/standard_error.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <utility>

#include "os/cancellation.hpp"
#include "os/threads.hpp"

namespace hearsay::os {
namespace {

constexpr std::size_t kMostQueuedBytes = 64 << 10;

// Not through stdio, whose lock a stuck write would keep from the rest of the program.
void write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(STDERR_FILENO, text.data(), text.size());
    if (written > 0) {
      text.remove_prefix(static_cast<std::size_t>(written));
    } else if (pollfd room{STDERR_FILENO, POLLOUT}; errno != EAGAIN || poll(&room, 1, -1) < 0) {
      return;
    }
  }
}

}  // namespace

struct StandardError::Queue {
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> lines;
  std::size_t bytes = 0;  // With the line that is being written.
  std::size_t dropped = 0;
  bool ending = false;

  void serve() {
    std::unique_lock lock(mutex);
    for (;;) {
      changed.wait(lock, [&] { return ending || !lines.empty(); });
      if (lines.empty()) return;
      const std::string line = std::move(lines.front());
      lines.pop_front();
      lock.unlock();
      write_to_standard_error(line);
      lock.lock();
      bytes -= line.size();
      changed.notify_all();
    }
  }
};

StandardError::StandardError() : queue_(std::make_shared<Queue>()) {
  start_thread("hearsay-log", [queue = queue_] { queue->serve(); }).detach();
}

StandardError::~StandardError() {
  const Uncancelled uncancelled;
  std::unique_lock lock(queue_->mutex);
  queue_->ending = true;
  queue_->changed.notify_all();
  queue_->changed.wait_for(lock, std::chrono::seconds(1), [&] { return queue_->bytes == 0; });
}

void StandardError::write_line(std::string_view line) const {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->bytes >= kMostQueuedBytes) {
    ++queue_->dropped;
    return;
  }
  std::string text(line);
  if (const std::size_t dropped = std::exchange(queue_->dropped, 0)) {
    text += fmt::format(" ({} earlier lines dropped: standard error was blocked)", dropped);
  }
  text += '\n';
  queue_->bytes += text.size();
  queue_->lines.push_back(std::move(text));
  queue_->changed.notify_all();
}

}  // namespace hearsay::os
