// Work that could block the event loop goes to other threads, and their results come back.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "os/descriptor.hpp"

namespace hearsay::agent {

using Task = std::function<void()>;

// Tasks for the event loop, from any thread. Tasks still queued when the loop ends are never
// run, so a task may refer to objects that the loop owns.
class LoopQueue {
 public:
  static Result<std::shared_ptr<LoopQueue>> make();
  explicit LoopQueue(os::Descriptor event) : event_(std::move(event)) {}

  void post(Task task);
  // Safe in a signal handler.
  void wake() const;

  // For the loop: readable while `run` is due.
  [[nodiscard]] int fd() const { return event_.get(); }
  void run();

 private:
  os::Descriptor event_;
  std::mutex mutex_;
  std::vector<Task> posted_;
  std::vector<Task> running_;
};

// Runs tasks in the order given, and finishes them all before it is destroyed.
class TaskThread {
 public:
  explicit TaskThread(const char* name);
  ~TaskThread();

  void post(Task task);
  // From now on it ignores new tasks. Returns whether it has finished the earlier ones.
  bool wind_down();

 private:
  void serve();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> tasks_;
  bool is_working_ = false;
  bool ending_ = false;
  std::thread thread_;
};

}  // namespace hearsay::agent
