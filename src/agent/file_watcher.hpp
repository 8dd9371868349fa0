// Polls the fleet file, the key file and the run folder for changes, on a thread of its own.
#pragma once

#include "agent/cpu_meter.hpp"
#include "agent/memory_use.hpp"
#include "agent/tasks.hpp"
#include "fleet/keys.hpp"
#include "fleet/loaded_fleet.hpp"
#include "os/lock.hpp"

namespace hearsay::agent {

// Called on the loop.
class FileEvents {
 public:
  virtual ~FileEvents() = default;
  virtual void on_fleet_file(Result<LoadedFleet> loaded) = 0;
  // Every edit up to that wall time has been reported.
  virtual void on_fleet_file_read(Time wall_time) = 0;
  virtual void on_key_file(const Result<std::vector<Key>>& keys) = 0;
  virtual void on_run_folder_removed() = 0;
  virtual void on_recovery_order() = 0;
  virtual void on_leave_order(bool stands) = 0;
  virtual void on_cpu_sample(CpuSample sample) = 0;
};

// A file that is read again when it changes.
class WatchedFile {
 public:
  // `version` is that of the contents in force.
  WatchedFile(std::filesystem::path file, os::FileVersion version)
      : file_(std::move(file)), version_(version) {}

  [[nodiscard]] const std::filesystem::path& path() const { return file_; }
  [[nodiscard]] const os::FileVersion& version() const { return version_; }

  // The result of `load`, if the file has changed. A failure may be transient, such as a lack of
  // descriptors, so every tenth poll tries again, and returns a result that differs.
  template <class Load>
  auto poll(Load load) -> std::optional<decltype(load(path()))> {
    const auto version = os::FileVersion::of(file_);
    const bool changed = std::exchange(version_, version) != version;
    if (!changed && (failure_.empty() || ++polls_ % 10 != 0)) return std::nullopt;
    auto loaded = load(file_);
    const std::string earlier = std::exchange(failure_, loaded ? "" : loaded.error().message());
    if (!changed && failure_ == earlier) return std::nullopt;
    return loaded;
  }

 private:
  std::filesystem::path file_;
  os::FileVersion version_;
  std::string failure_;
  unsigned polls_ = 0;
};

// It shares all that its thread uses, since a mount that hangs can make it outlive the loop.
class FileWatcher {
 public:
  FileWatcher(WatchedFile fleet_file, WatchedFile key_file, os::LockFile run_lock,
              os::RunFolder run, std::shared_ptr<LoopQueue> loop, FileEvents& events);
  ~FileWatcher();

  // The fleet file in force names this key file.
  void follow_key_file(const std::filesystem::path& file);
  // Reports the fleet file again, even if it has not changed.
  void reread_fleet_file();
  [[nodiscard]] std::uint64_t resident_bytes() const {
    return resident_bytes_.load(std::memory_order_relaxed);
  }

 private:
  void serve();
  void look();

  WatchedFile fleet_file_;
  WatchedFile key_file_;
  const os::LockFile run_lock_;  // Not locked: it only shows whether the run folder is still there.
  const os::RunFolder run_;
  const std::shared_ptr<LoopQueue> loop_;
  FileEvents& events_;
  MemoryMeter memory_meter_;
  std::atomic<std::uint64_t> resident_bytes_;
  CpuMeter cpu_meter_;

  std::mutex mutex_;
  std::condition_variable ended_;
  bool ending_ = false;
  bool rereads_fleet_file_ = false;
  std::filesystem::path wanted_key_file_;
  std::thread thread_;
};

}  // namespace hearsay::agent
