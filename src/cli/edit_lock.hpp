// Keeps two commands from editing a file at once, which would lose one edit or give two entries the
// same id.
#pragma once

#include <filesystem>
#include <optional>

#include "os/lock.hpp"

namespace hearsay::cli {

// Whoever can read a file or a folder can lock it. So this locks a private file, which only a user
// who could make the edit can create, and removes it for the sake of the next such user.
class EditLock {
 public:
  // Waits for the lock, but says so, and not for ever.
  explicit EditLock(const std::filesystem::path& file);
  EditLock(const EditLock&) = delete;
  ~EditLock();

 private:
  std::filesystem::path path_;
  std::optional<os::LockFile> lock_;
};

}  // namespace hearsay::cli
