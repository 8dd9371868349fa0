// A thread whose sleeps a test can see.
#pragma once

#include <unistd.h>

#include <fstream>
#include <future>
#include <thread>

#include "checks.hpp"

namespace hearsay::test {

inline std::string status_of(pid_t thread, std::string_view field) {
  std::ifstream status("/proc/self/task/" + std::to_string(thread) + "/status");
  std::string word;
  while (status >> word && word != field) {
  }
  status >> word;
  return word;
}

inline long sleeps_of(pid_t thread) {
  return std::stol(status_of(thread, "voluntary_ctxt_switches:"));
}

class WatchedThread {
 public:
  explicit WatchedThread(std::function<void()> body) {
    std::atomic<pid_t> id = 0;
    thread_ = std::jthread([&id, body = std::move(body)] {
      id = gettid();
      body();
    });
    while (id == 0) std::this_thread::yield();
    id_ = id;
  }

  // These two need it to be still running.
  [[nodiscard]] bool falls_asleep() const {
    return eventually([&] { return status_of(id_, "State:") == "S"; });
  }
  [[nodiscard]] long sleeps() const { return sleeps_of(id_); }

  void join() { thread_.join(); }

 private:
  pid_t id_ = 0;
  std::jthread thread_;
};

}  // namespace hearsay::test
