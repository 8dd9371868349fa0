// Ownership that the kernel takes back when its holder dies.
#pragma once

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace hearsay::os {

// A killed process holds its locks and ports until the kernel has taken its memory apart.
inline constexpr Time kDyingTime = kSecond;

// An open file description lock, so two holders in one process exclude each other too. This
// descriptor must never be mapped, since the mapping would keep the lock alive. Others may be.
class LockFile {
 public:
  enum class IfMissing : std::uint8_t { make, fail };

  // Does not lock it. If the file cannot be opened, `errno` is kept.
  static Result<LockFile> open(const std::filesystem::path& file,
                               IfMissing if_missing = IfMissing::make);
  // Opens and locks it. Fails with `name_in_use`, naming `holder`, if it is still held at
  // `deadline`.
  static Result<LockFile> acquire(const std::filesystem::path& file, std::string_view holder,
                                  Time deadline, IfMissing if_missing = IfMissing::make);

  [[nodiscard]] bool held_by_another() const;
  [[nodiscard]] bool is_unlinked() const { return os::is_unlinked(file_); }
  void release() { file_.close(); }

 private:
  explicit LockFile(Descriptor file) : file_(std::move(file)) {}

  Descriptor file_;
};

}  // namespace hearsay::os
