// A file of copies that no node is using, for those who add to it before one starts.
#pragma once

#include "agent/copy_file.hpp"

namespace hearsay::agent {

// Every call waits for the disk, and every change is synced.
class IdleCopies {
 public:
  // Makes the file if it is missing.
  static Result<IdleCopies> open(const std::filesystem::path& path);

  // Feeds the whole file to a scan. A block that cannot be read counts as blank.
  Result<CopyScan> scan(std::uint64_t fleet_id);
  Result<> append(std::span<std::byte> blocks);
  // Moves that fleet's blocks to the other file. If it is cut short, each is in one or both.
  Result<> move_to(IdleCopies& other, std::uint64_t fleet_id);

 private:
  explicit IdleCopies(const std::filesystem::path& path) : file_(path) {}

  CopyFile file_;
  std::uint32_t blocks_ = 0;
};

}  // namespace hearsay::agent
