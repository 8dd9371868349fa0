// The file of copies of published state, on a real disk. Every call waits for the disk.
#pragma once

#include "os/descriptor.hpp"
#include "protocol/state/copy_job.hpp"

namespace hearsay::agent {

class CopyFile {
 public:
  explicit CopyFile(std::filesystem::path path) : path_(std::move(path)) {}

  CopyJobEnd perform(const CopyJob& job);

 private:
  Result<> open();
  void read(const CopyJob& job) const;
  Result<> write(const CopyJob& job);
  [[nodiscard]] bool is_gone() const;

  std::filesystem::path path_;
  os::Descriptor file_;
  std::uint32_t blocks_ = 0;  // The file has at least so many.
};

}  // namespace hearsay::agent
