// The files of logs' pages, on a real disk.
#pragma once

#include <atomic>
#include <filesystem>

#include "agent/disk_room.hpp"
#include "agent/tasks.hpp"
#include "protocol/state/log_disk.hpp"

namespace hearsay::agent {

// Every call waits for the disk. No descriptor outlives one.
class LogFiles {
 public:
  // Each fleet has its own, so it stays in place when another fleet uses the state folder.
  static std::filesystem::path folder_of(const std::filesystem::path& state,
                                         std::uint64_t fleet_id);

  // The folder is made by the first write.
  explicit LogFiles(std::filesystem::path folder, std::uint64_t left_free = DiskRoom::kLeftByLogs)
      : folder_(std::move(folder)), left_free_(left_free) {}

  // As in `LogDisk::begin`.
  [[nodiscard]] std::vector<LogJobEnd> perform_all(std::span<const LogJob> jobs) const;
  [[nodiscard]] LogJobEnd perform(const LogJob& job) const { return perform_all({&job, 1})[0]; }
  [[nodiscard]] std::filesystem::path path_of(const LogFile& file) const;
  // As in `LogDisk`. For any thread.
  [[nodiscard]] std::uint64_t steps_done() const { return *steps_; }

 private:
  struct Write {
    os::Descriptor file;
    off_t size_before = 0;
  };

  [[nodiscard]] Result<std::uint64_t> free_pages() const;
  [[nodiscard]] LogJobEnd list() const;
  [[nodiscard]] Result<> read(const LogJob& job) const;
  Result<> put(const LogJob& job, Write& write, LogJobEnd& end) const;
  [[nodiscard]] std::vector<LogJobEnd> write(std::span<const LogJob> jobs) const;
  [[nodiscard]] Result<> sync_names() const;

  std::filesystem::path folder_;
  std::uint64_t left_free_;
  std::unique_ptr<std::atomic<std::uint64_t>> steps_ =
      std::make_unique<std::atomic<std::uint64_t>>();
};

// Does those jobs on a thread of their own, which the first job starts. For the loop's thread.
class ThreadedLogDisk final : public LogDisk {
 public:
  ThreadedLogDisk(std::filesystem::path folder, LoopQueue& loop)
      : files_(std::move(folder)), loop_(loop) {}

  LogJobEnd list_at_start() override { return files_.perform({}); }
  void begin(std::span<const LogJob> jobs) override;
  std::vector<LogJobEnd> take_ends() override { return std::exchange(ends_, {}); }
  [[nodiscard]] std::uint64_t steps_done() const override { return files_.steps_done(); }
  // As in `TaskThread`.
  bool wind_down();

 private:
  LogFiles files_;
  LoopQueue& loop_;
  std::vector<LogJobEnd> ends_;
  bool is_winding_down_ = false;
  std::optional<TaskThread> thread_;
};

}  // namespace hearsay::agent
