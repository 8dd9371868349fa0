// Spilled queues on disk: <folder>/<worker id>/<segment number>.
#pragma once

#include <chrono>
#include <filesystem>
#include <hearsay/types.hpp>
#include <map>
#include <optional>

namespace hearsay::agent {

// Every call waits for the disk. For one thread. The calls mean what they do in `Host`. They fail
// with `no_room` if the trouble may pass, and otherwise with `io`.
class SpillFiles {
 public:
  static constexpr std::uint64_t kSegmentBytes = 64 << 20;
  // Bytes whose reading has failed for so long are lost. A bad sector must not hold a queue for
  // good.
  static constexpr std::chrono::milliseconds kPatience{10'000};

  // It leaves `spare_bytes` free, or else what `DiskRoom` says.
  explicit SpillFiles(std::filesystem::path folder, std::optional<std::uint64_t> spare_bytes = {},
                      std::chrono::milliseconds patience = kPatience)
      : folder_(std::move(folder)), spare_bytes_(spare_bytes), patience_(patience) {}

  Result<> write(WorkerId worker, std::uint64_t offset, Bytes bytes);
  Result<> read(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) const;
  Result<> check(WorkerId worker, std::uint64_t offset, std::uint64_t count) const;
  void discard_below(WorkerId worker, std::uint64_t offset);
  void discard(WorkerId worker);
  void discard_all();

 private:
  // Of reads that have failed in a row.
  struct Errors {
    std::chrono::steady_clock::time_point first;
    std::chrono::steady_clock::time_point last;
  };

  Result<> try_write(WorkerId worker, std::uint64_t offset, Bytes bytes);
  [[nodiscard]] std::filesystem::path folder_of(WorkerId worker) const;

  std::filesystem::path folder_;
  std::optional<std::uint64_t> spare_bytes_;
  std::chrono::milliseconds patience_;
  mutable std::map<WorkerId, Errors> errors_;
  std::map<WorkerId, std::uint64_t> first_segments_;  // No file below these is left.
  std::map<WorkerId, std::uint64_t> ends_;            // Of the last write.
};

}  // namespace hearsay::agent
