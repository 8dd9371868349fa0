#include "cli/edit_lock.hpp"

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

EditLock::EditLock(const std::filesystem::path& file)
    : path_(lock_of(file)), lock_(await_lock(path_)) {}

EditLock::~EditLock() { unlink(path_.c_str()); }

}  // namespace hearsay::cli
