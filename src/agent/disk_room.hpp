// Who may fill the state folder's disk, and how far.
//
// The record and the copies may take all of it. Logs leave room for those, and spilled queues for
// logs too: a worker that must save before it confirms could otherwise never drain its own queue.
#pragma once

#include <filesystem>
#include <hearsay/types.hpp>
#include <limits>

namespace hearsay::agent {

struct DiskRoom {
  static constexpr std::uint64_t kLeftByLogs = 256 << 20;
  static constexpr std::uint64_t kLeftBySpills = 64 << 20;  // Beyond that, if logs fit at all.
  static constexpr std::uint64_t kBoundless = std::numeric_limits<std::uint64_t>::max();

  // It waits for the disk. A file system that gives no size, as some do, is boundless.
  static Result<DiskRoom> of(const std::filesystem::path& path);

  [[nodiscard]] std::uint64_t left_by_spills() const {
    return size <= kLeftByLogs ? kLeftBySpills
                               : kLeftByLogs + std::min(kLeftBySpills, (size - kLeftByLogs) / 2);
  }
  [[nodiscard]] std::uint64_t free_above(std::uint64_t left) const {
    return free - std::min(free, left);
  }

  std::uint64_t size = kBoundless;
  std::uint64_t free = kBoundless;
};

}  // namespace hearsay::agent
