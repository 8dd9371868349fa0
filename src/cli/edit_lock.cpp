#include "cli/edit_lock.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "base/error.hpp"
#include "cli/failure.hpp"
#include "os/clock.hpp"

namespace hearsay::cli {
namespace {

constexpr Time kQuietWait = kSecond;
constexpr Time kLongestWait = 30 * kSecond;

// Links lead to one lock, as they do to one file.
std::filesystem::path lock_of(const std::filesystem::path& file) {
  const std::filesystem::path target = weakly_canonical(absolute(file));
  return target.parent_path() / ('.' + target.filename().string() + ".lock");
}

// In a folder such as /tmp anyone can make that file, but only its owner can replace the edited
// one.
bool is_a_strangers(const std::filesystem::path& path, const std::filesystem::path& file) {
  struct stat lock {};
  struct stat folder {};
  struct stat edited {};
  return lstat(path.c_str(), &lock) == 0 && stat(path.parent_path().c_str(), &folder) == 0 &&
         stat(file.c_str(), &edited) == 0 && (folder.st_mode & S_ISVTX) != 0 && lock.st_uid != 0 &&
         lock.st_uid != folder.st_uid && lock.st_uid != edited.st_uid && lock.st_uid != geteuid();
}

Result<os::LockFile> try_lock(const std::filesystem::path& path) {
  Result<os::LockFile> lock = os::LockFile::acquire(path, "an edit", 0);
  const bool is_anothers =
      !lock && errno == EACCES && access(path.parent_path().c_str(), W_OK) == 0;
  if (lock ? !lock->is_unlinked() : !is_anothers && lock.error().code != Errc::name_in_use)
    return lock;
  return fail(Errc::name_in_use,
              "another edit has not ended; if none runs, remove " + path.string());
}

os::LockFile await_lock(const std::filesystem::path& path) {
  const auto wait = [&](Time time) {
    return os::retry_until(os::now() + time, Errc::name_in_use, [&] { return try_lock(path); });
  };
  Result<os::LockFile> lock = wait(kQuietWait);
  if (lock || lock.error().code != Errc::name_in_use) return must(std::move(lock));
  warn("waiting for another edit, which holds " + path.string());
  return must(wait(kLongestWait));
}

}  // namespace

EditLock::EditLock(const std::filesystem::path& file) : path_(lock_of(file)) {
  if (is_a_strangers(path_, file)) {
    warn(path_.string() + " is another user's, so this edit takes no lock: make one at a time");
  } else {
    lock_.emplace(await_lock(path_));
  }
}

EditLock::~EditLock() {
  if (lock_) unlink(path_.c_str());
}

}  // namespace hearsay::cli
