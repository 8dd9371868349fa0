// The file of the fleet record, on a real disk. Every call waits for it, and fails with `io`.
#pragma once

#include <filesystem>
#include <hearsay/types.hpp>

#include "os/folders.hpp"

namespace hearsay::agent {

class RecordDisk {
 public:
  static constexpr std::string_view kName = "record";

  explicit RecordDisk(const std::filesystem::path& state_folder) : file_(state_folder / kName) {}

  // Empty if none was ever stored.
  [[nodiscard]] Result<std::string> read();
  // Both sync. The second fails if the file is not of the size that the last call left. With no
  // bytes it only looks, and fails if the file has been touched at all.
  Result<> replace(std::string_view bytes);
  Result<> append(std::string_view bytes);

 private:
  std::filesystem::path file_;
  os::FileVersion left_;  // As the last call left it.
};

}  // namespace hearsay::agent
