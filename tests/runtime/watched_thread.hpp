// A thread whose sleeps a test can see.
#pragma once

#include <unistd.h>

#include <fstream>
#include <future>
#include <thread>

#include "checks.hpp"

namespace hearsay::test {

class WatchedThread {
 public:
  explicit WatchedThread(std::function<void()> body) {
    std::atomic<pid_t> id = 0;
    thread_ = std::jthread([&id, body = std::move(body)] {
      id = gettid();
      body();
    });
    while (id == 0) std::this_thread::yield();
    status_ = "/proc/self/task/" + std::to_string(id) + "/status";
  }

  // These two need it to be still running.
  [[nodiscard]] bool falls_asleep() const {
    return eventually([&] { return field("State:") == "S"; });
  }
  [[nodiscard]] long sleeps() const { return std::stol(field("voluntary_ctxt_switches:")); }

  [[nodiscard]] pthread_t handle() { return thread_.native_handle(); }
  void join() { thread_.join(); }

 private:
  [[nodiscard]] std::string field(std::string_view name) const {
    std::ifstream status(status_);
    std::string word;
    while (status >> word && word != name) {
    }
    status >> word;
    return word;
  }

  std::string status_;
  std::jthread thread_;
};

}  // namespace hearsay::test
