// The files of logs on a simulated disk. What is not synced may be lost, torn or kept, and so may
// a file whose name is not synced.
#pragma once

#include "protocol/state/log_disk.hpp"
#include "sim/world/copy_file.hpp"

namespace hearsay::sim {

class LogFiles {
 public:
  using Page = CopyFile::Block;
  struct File {
    std::vector<Page> synced;
    std::map<std::uint32_t, Page> cached;  // Reads see these instead.
    std::set<std::uint32_t> dirty;         // Of those. The rest will never be written.
    bool is_name_synced = false;

    [[nodiscard]] std::uint32_t pages() const;
    [[nodiscard]] std::vector<PageRange> holes() const;
  };
  using Image = std::map<LogFile, File>;

  explicit LogFiles(Random& random) : random_(random) {}

  LogJobEnd perform(const LogJob& job, bool is_full, bool do_syncs_fail);
  // The agent dies during the job.
  void interrupt(const LogJob& job);
  void lose_power();

  // What a power loss is sure to leave. Null for a hole.
  [[nodiscard]] Page synced(const LogFile& file, std::uint32_t place) const;
  // What a read would give.
  [[nodiscard]] Page visible(const LogFile& file, std::uint32_t place) const;
  [[nodiscard]] const Image& files() const { return files_; }
  // As another process would write it.
  void put_unsynced(const LogFile& file, std::uint32_t place, Bytes page);

  // These harm files behind the agent's back.
  void damage(const LogFile& file, std::uint32_t place);
  void cut_short(const LogFile& file, std::uint32_t pages);
  void remove_folder();
  // For a computer that is off.
  void replace(Image image);
  [[nodiscard]] bool was_harmed(const LogFile& file) const { return harmed_.contains(file); }

  int full = 0;                         // As in `Disk`, but for these files alone.
  int failing = 0;                      // Likewise.
  int unreadable = 0;                   // While not 0, every read fails, and nothing is harmed.
  std::uint64_t room_pages = 1U << 30;  // For all files together.
  Time sync_takes = 0;                  // More for each file, one after another.
  std::uint64_t jobs = 0;
  std::uint64_t syncs = 0;  // One for all the writes that are begun together.
  std::uint64_t pages_written = 0;
  std::uint64_t pages_read = 0;  // But for the scrub.

 private:
  [[nodiscard]] std::uint64_t free_pages() const;
  Result<> read(const LogJob& job);
  LogJobEnd write(const LogJob& job, bool is_full, bool do_syncs_fail);
  void put_some(const LogJob& job);
  void write_back(File& file, bool is_reliable);

  Random& random_;
  Image files_;
  Image removed_;  // Since the folder's last sync.
  std::set<LogFile> harmed_;
};

}  // namespace hearsay::sim
