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
  // Returns the blocks that could not be read.
  BlockList read(const CopyJob& job);
  bool read_run(std::uint32_t first, std::span<std::byte> into);
  Result<> write(const CopyJob& job);
  Result<> put_and_sync(const CopyJob& job);
  [[nodiscard]] Result<bool> is_gone() const;

  std::filesystem::path path_;
  os::Descriptor file_;
  os::Descriptor uncached_;   // The same, for reads. Closed where the file system cannot do that.
  std::uint32_t blocks_ = 0;  // The file has at least so many.
  bool has_failed_ = false;   // The last write, so it may have more.
};

}  // namespace hearsay::agent
