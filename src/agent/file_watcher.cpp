#include "agent/file_watcher.hpp"

#include "os/clock.hpp"
#include "os/threads.hpp"

namespace hearsay::agent {
namespace {

constexpr std::chrono::milliseconds kLookEvery(200);

}  // namespace

FileWatcher::FileWatcher(WatchedFile fleet_file, WatchedFile key_file, os::LockFile run_lock,
                         os::RunFolder run, std::shared_ptr<LoopQueue> loop, FileEvents& events)
    : fleet_file_(std::move(fleet_file)),
      key_file_(std::move(key_file)),
      run_lock_(std::move(run_lock)),
      run_(std::move(run)),
      loop_(std::move(loop)),
      events_(events),
      memory_meter_(run_.path),
      resident_bytes_(memory_meter_.sample()),
      wanted_key_file_(key_file_.path()),
      thread_(os::start_thread("hearsay-watcher", [this] { serve(); })) {}

FileWatcher::~FileWatcher() {
  {
    const std::lock_guard lock(mutex_);
    ending_ = true;
  }
  ended_.notify_one();
  thread_.join();
}

void FileWatcher::follow_key_file(const std::filesystem::path& file) {
  const std::lock_guard lock(mutex_);
  wanted_key_file_ = file;
}

void FileWatcher::reread_fleet_file() {
  const std::lock_guard lock(mutex_);
  rereads_fleet_file_ = true;
}

void FileWatcher::serve() {
  cpu_meter_.sample(os::now());
  std::unique_lock lock(mutex_);
  while (!ended_.wait_for(lock, kLookEvery, [&] { return ending_; })) {
    // No real file has this version, so the new path is read, and reported if it is missing.
    if (wanted_key_file_ != key_file_.path()) key_file_ = {wanted_key_file_, {.size = -1}};
    if (std::exchange(rereads_fleet_file_, false)) fleet_file_ = {fleet_file_.path(), {.size = -1}};
    lock.unlock();
    look();
    lock.lock();
  }
}

void FileWatcher::look() {
  resident_bytes_.store(memory_meter_.sample(), std::memory_order_relaxed);
  if (const auto sample = cpu_meter_.sample(os::now()))
    loop_->post([this, use = *sample] { events_.on_cpu_sample(use); });
  if (run_lock_.is_unlinked()) {
    return loop_->post([this] { events_.on_run_folder_removed(); });
  }
  if (unlink(run_.recovery_order().c_str()) == 0)
    loop_->post([this] { events_.on_recovery_order(); });
  loop_->post([this, stands = access(run_.leave_order().c_str(), F_OK) == 0] {
    events_.on_leave_order(stands);
  });
  if (auto fleet = fleet_file_.poll(LoadedFleet::load)) {
    loop_->post(
        [this, read = std::move(*fleet)]() mutable { events_.on_fleet_file(std::move(read)); });
  }
  loop_->post([this, at = fleet_file_.version().current_at] { events_.on_fleet_file_read(at); });
  if (auto keys = key_file_.poll(load_keys)) {
    loop_->post([this, read = std::move(*keys)] { events_.on_key_file(read); });
  }
}

}  // namespace hearsay::agent
