// The file of the fleet record, on a real disk. Every call waits for it, and fails with `io`.
#pragma once

#include <filesystem>
#include <hearsay/types.hpp>

namespace hearsay::agent {

class RecordDisk {
 public:
  static constexpr std::string_view kName = "record";

  explicit RecordDisk(const std::filesystem::path& state_folder) : file_(state_folder / kName) {}

  // Empty if none was ever stored.
  [[nodiscard]] Result<std::string> read() const;
  // Both sync. The second fails if the file is not of the size that the last call left.
  Result<> replace(std::string_view bytes);
  Result<> append(std::string_view bytes);

 private:
  std::filesystem::path file_;
  off_t size_ = 0;
};

}  // namespace hearsay::agent
