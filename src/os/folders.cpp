#include "os/folders.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <bit>

#include "os/clock.hpp"
#include "os/descriptor.hpp"

namespace hearsay::os {
namespace {

// If the folder is a symbolic link, both the link and its target are checked.
Result<> check_owner(const std::filesystem::path& folder, uid_t owner, bool root_may_own) {
  for (const int flags : {AT_SYMLINK_NOFOLLOW, 0}) {
    struct stat status {};
    if (fstatat(AT_FDCWD, folder.c_str(), &status, flags) != 0) {
      return refused("open", folder.native());
    }
    const bool excused = status.st_uid == 0 && (root_may_own || S_ISLNK(status.st_mode));
    if (status.st_uid != owner && !excused) {
      errno = EPERM;
      return fail(Errc::io, fmt::format("{} belongs to user {}, not {}; an agent and its clients "
                                        "must run as the same user, unless the fleet file's "
                                        "[access] table says otherwise",
                                        folder.native(), status.st_uid, owner));
    }
  }
  return {};
}

}  // namespace

Result<> make_folders(const std::filesystem::path& folder) {
  if (access(folder.c_str(), F_OK) == 0 || !folder.has_relative_path()) return {};
  if (auto made = make_folders(folder.parent_path()); !made) return made;
  if (mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) return refused("make", folder.native());
  const auto parent = open_file(folder / "..", O_RDONLY | O_DIRECTORY);
  if (!parent) return fail(parent.error());
  if (fsync(parent->get()) != 0) return refused("sync", folder.parent_path().native());
  return {};
}

Result<> check_own_folder(const std::filesystem::path& folder, uid_t owner) {
  return check_owner(folder.parent_path(), owner, true).and_then([&] {
    return check_owner(folder, owner, false);
  });
}

Result<> make_private_folder(const std::filesystem::path& folder) {
  const std::filesystem::path parent = folder.parent_path();
  return make_folders(parent)
      .and_then([&] { return check_owner(parent, geteuid(), true); })
      .and_then([&] { return make_folders(folder); })
      .and_then([&] { return check_owner(folder, geteuid(), false); })
      .and_then([&]() -> Result<> {
        if (chmod(folder.c_str(), 0700) != 0) return refused("protect", folder.native());
        return {};
      });
}

FileVersion FileVersion::of(const std::filesystem::path& file) {
  // Files are stamped by this clock, which lags the precise one.
  const Time now = read_clock(CLOCK_REALTIME_COARSE);
  struct stat status {};
  if (stat(file.c_str(), &status) != 0) return {.current_at = now - 1};
  const Time changed_at = status.st_ctim.tv_sec * kSecond + status.st_ctim.tv_nsec;
  return {status.st_ino, status.st_size, changed_at, std::max(changed_at, now - 1)};
}

std::optional<std::uint64_t> tmpfs_id(const std::filesystem::path& path) {
  struct statfs system {};
  if (statfs(path.c_str(), &system) != 0 || system.f_type != TMPFS_MAGIC) return std::nullopt;
  const auto id = std::bit_cast<std::uint64_t>(system.f_fsid);
  return id != 0 ? std::optional(id) : std::nullopt;
}

void remove_entries(const std::filesystem::path& folder,
                    const std::function<bool(const std::filesystem::path&)>& unwanted) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    if (unwanted(entry->path())) std::filesystem::remove_all(entry->path(), error);
  }
}

}  // namespace hearsay::os
