#include "agent/tasks.hpp"

#include <sys/eventfd.h>

#include "os/threads.hpp"

namespace hearsay::agent {

Result<std::shared_ptr<LoopQueue>> LoopQueue::make() {
  os::Descriptor event([] { return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK); });
  if (!event) return os::refused("make", "an eventfd");
  return std::make_shared<LoopQueue>(std::move(event));
}

void LoopQueue::post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(task));
  }
  wake();
}

void LoopQueue::wake() const {
  const int interrupted = errno;
  eventfd_write(event_.get(), 1);
  errno = interrupted;
}

void LoopQueue::run() {
  eventfd_t count = 0;
  eventfd_read(event_.get(), &count);
  {
    const std::lock_guard lock(mutex_);
    running_.swap(posted_);
  }
  for (const Task& task : running_) task();
  running_.clear();
}

TaskThread::TaskThread(const char* name) : thread_(os::start_thread(name, [this] { serve(); })) {}

TaskThread::~TaskThread() {
  wind_down();
  thread_.join();
}

void TaskThread::post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (!ending_) tasks_.push_back(std::move(task));
  }
  changed_.notify_one();
}

bool TaskThread::wind_down() {
  const std::lock_guard lock(mutex_);
  ending_ = true;
  changed_.notify_one();
  return tasks_.empty() && !is_working_;
}

void TaskThread::serve() {
  os::outrank_workers();
  for (;;) {
    std::unique_lock lock(mutex_);
    is_working_ = false;
    changed_.wait(lock, [&] { return ending_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    is_working_ = true;
    lock.unlock();
    task();
  }
}

}  // namespace hearsay::agent
