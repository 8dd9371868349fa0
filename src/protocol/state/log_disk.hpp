// The files in which a machine keeps the pages of logs, as the host offers them.
#pragma once

#include <compare>

#include "ipc/log_format.hpp"
#include "protocol/record/owner.hpp"

namespace hearsay {

struct PageRange {
  PageNumber first = 0;
  PageNumber end = 0;

  [[nodiscard]] bool empty() const { return first >= end; }
  [[nodiscard]] std::uint64_t size() const { return empty() ? 0 : end - first; }
};

struct RunKey {
  Owner owner = kAnyOwner;
  RunId run = 0;

  friend auto operator<=>(const RunKey&, const RunKey&) = default;
};

// It has the run's pages from `index * LogTuning::file_pages` on, each in its place, or holes.
struct LogFile {
  RunKey run;
  std::uint64_t index = 0;

  [[nodiscard]] std::string name() const;
  friend auto operator<=>(const LogFile&, const LogFile&) = default;
};

struct LogJob {
  enum class Kind : std::uint8_t {
    list,
    // What the file lacks comes as zeros, as does what cannot be read. The rest need not be synced.
    read,
    // The same, from the disk itself, since the system's cache would hide damage.
    scrub,
    // Writes the pages and syncs them. After a failure they may hold anything that they have held
    // or were given, whatever a read or a later sync says. Fails with `no_room` for a full disk.
    write,
    // The file may come back after a power loss.
    remove,
  };

  Kind kind = Kind::list;
  LogFile file = {};
  std::uint32_t first = 0;  // Pages from the file's start.
  std::span<std::byte> bytes = {};
  // For a write: synced pages reach so far, so a shorter file is not theirs. Only if this is 0 may
  // the file be made, and then its name is synced too.
  std::uint32_t kept_pages = 0;
};

struct LogJobEnd {
  struct Listed {
    LogFile file;
    std::uint32_t pages = 0;            // Its length.
    std::vector<PageRange> holes = {};  // In order, from the file's start.
  };

  Result<> outcome = {};
  bool is_file_gone = false;  // A write failed because the file was removed or cut short.
  // After a list or a write: how many more pages fit, beside the room that other files need.
  std::uint64_t free_pages = 0;
  std::vector<Listed> files = {};
};

// No call calls back.
class LogDisk {
 public:
  virtual ~LogDisk() = default;

  // The end of a `list`. It alone waits for the disk, so call it only while the agent starts.
  virtual LogJobEnd list_at_start() = 0;
  // One job, or writes to different files, which then share the disk's time. Their memory stays
  // valid, and no others begin, until their ends are taken. The host runs a turn for that.
  virtual void begin(std::span<const LogJob> jobs) = 0;
  // In the jobs' order. Empty until all have ended.
  virtual std::vector<LogJobEnd> take_ends() = 0;
  // It changes whenever the disk has ended a part of a job, such as one file's sync.
  [[nodiscard]] virtual std::uint64_t steps_done() const = 0;
};

}  // namespace hearsay
