// The file of copies on a simulated disk. What is not synced may be lost, torn or kept.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "protocol/state/copy_job.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

class CopyFile {
 public:
  using Block = std::shared_ptr<const std::array<std::byte, kCopyBlockBytes>>;  // Null for zeros.
  using Image = std::vector<Block>;

  explicit CopyFile(Random& random) : random_(random) {}

  CopyJobEnd perform(const CopyJob& job, bool is_full, bool do_syncs_fail);
  // Some of the job's blocks reach the system's cache.
  void write_without_sync(const CopyJob& job);
  void lose_power();

  // What a power loss is sure to leave.
  [[nodiscard]] const Image& synced() const { return synced_; }
  // The file becomes this, as if it had been removed and another put in its place.
  void replace(Image image);
  // As it was at some earlier time, or empty.
  [[nodiscard]] Image any_backup();
  // Flips a bit in some block, and returns that block as it was.
  Block damage();

  int unreadable = 0;                  // While not 0, every read fails, and nothing is harmed.
  std::set<std::uint32_t> bad_blocks;  // Reads of each fail until it is written.
  std::size_t room_blocks = SIZE_MAX;  // A write past these finds the disk full.

 private:
  void put(const CopyJob& job, std::size_t index);
  void write_back(bool is_reliable);

  Random& random_;
  Image synced_;
  std::map<std::uint32_t, Block> dirty_;
  std::vector<Image> backups_{Image{}};
  std::uint64_t syncs_ = 0;
  bool is_replaced_ = false;
};

}  // namespace hearsay::sim
