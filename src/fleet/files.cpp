#include "fleet/files.hpp"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <optional>

#include "os/accounts.hpp"
#include "os/cancellation.hpp"
#include "os/descriptor.hpp"

namespace hearsay {
namespace {

// Several times the largest fleet's file. It stops a wrong path from exhausting memory.
constexpr std::size_t kMaxConfigBytes = 16 << 20;

tl::unexpected<Error> refused(Errc code, std::string_view verb, const std::filesystem::path& file) {
  return fail(code, os::refused(verb, file.string()).value().detail);
}

// The most that a secret file may allow. Root can hand one to a service only through its group.
mode_t private_mode(const struct stat& file) { return file.st_uid == 0 ? 0740 : 0700; }

// A service's system call filter may refuse fchown, so it is called only for a real change.
bool give_owner_of(const struct stat& old, int fd) {
  struct stat made {};
  if (fstat(fd, &made) != 0) return false;
  return (made.st_uid == old.st_uid && made.st_gid == old.st_gid) ||
         fchown(fd, old.st_uid, old.st_gid) == 0;
}

bool copy_access(int fd, const std::filesystem::path& target, Readers readers) {
  struct stat old {};
  if (stat(target.c_str(), &old) != 0) {
    return fchmod(fd, readers == Readers::owner ? 0600 : 0644) == 0;
  }
  // When root edits the file of a service's account, the service must still be able to read it.
  if (geteuid() == 0 && !give_owner_of(old, fd)) return false;
  if (geteuid() != 0) old.st_uid = geteuid();
  return fchmod(fd, old.st_mode & (readers == Readers::owner ? private_mode(old) : 0777)) == 0;
}

// Only root can give a file away, or to a group that is not its owner's. Returns the mode under
// which all who could read `old` still can, if there is one.
std::optional<mode_t> mode_for_new_owner(int fd, const struct stat& old) {
  const mode_t mode = old.st_mode & 0777;
  const bool keeps_group = fchown(fd, static_cast<uid_t>(-1), old.st_gid) == 0;
  // Another group gets no more than others do.
  if ((mode & 044) == 044) return keeps_group ? mode : (mode & 0707) | (mode & 07) << 3;
  const bool is_teams = keeps_group && (mode & 060) == 060;
  if (is_teams && (old.st_uid == 0 || os::is_member(old.st_uid, old.st_gid))) return mode;
  return std::nullopt;
}

bool copy_all_access(int fd, const std::filesystem::path& model) {
  struct stat old {};
  if (stat(model.c_str(), &old) != 0) return false;
  constexpr const char* kList = "system.posix_acl_access";
  std::string list(XATTR_SIZE_MAX, 0);
  const auto is_absent = [] { return errno == ENODATA || errno == ENOTSUP; };
  const ssize_t size = getxattr(model.c_str(), kList, list.data(), list.size());
  // With none to copy, one that came from the folder's default must go.
  if (size < 0 && !(is_absent() && (fremovexattr(fd, kList) == 0 || is_absent()))) return false;
  if (give_owner_of(old, fd)) {
    return (size < 0 || fsetxattr(fd, kList, list.data(), size, 0) == 0) &&
           fchmod(fd, old.st_mode & 0777) == 0;
  }
  const std::optional<mode_t> mode = size < 0 ? mode_for_new_owner(fd, old) : std::nullopt;
  errno = EPERM;
  return mode && fchmod(fd, *mode) == 0;
}

// No stdio here: a forked child would keep the descriptor, and flush its copy of the buffer.
os::Descriptor open_to_read(const std::filesystem::path& file) {
  return os::Descriptor([&] { return open(file.c_str(), O_RDONLY | O_CLOEXEC); });
}

bool sync_folder(const std::filesystem::path& folder) {
  const os::Descriptor opened = open_to_read(folder);
  return opened && fsync(opened.get()) == 0;
}

bool write_whole(const os::Descriptor& file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(file.get(), text.data(), text.size()));
    if (written < 0) return false;
    text.remove_prefix(static_cast<std::size_t>(written));
  }
  return true;
}

Result<> replace(const std::filesystem::path& file, std::string_view text, Outlasts outlasts,
                 const std::function<Result<>(int)>& give_access) {
  std::error_code error;
  const auto target = std::filesystem::weakly_canonical(std::filesystem::path(".") / file, error);
  if (error) return fail(Errc::io, "cannot write " + file.string() + ": " + error.message());

  std::string temporary = target.string() + ".XXXXXX";
  const os::Descriptor made([&] { return mkostemp(temporary.data(), O_CLOEXEC); });
  if (!made) return refused(Errc::io, "write", file);
  const bool syncs = outlasts == Outlasts::power_loss;
  Result<> result = give_access(made.get());
  if (result && !(write_whole(made, text) && (!syncs || fsync(made.get()) == 0) &&
                  std::rename(temporary.c_str(), target.c_str()) == 0 &&
                  (!syncs || sync_folder(target.parent_path())))) {
    result = refused(Errc::io, "write", file);
  }
  if (!result) unlink(temporary.c_str());
  return result;
}

}  // namespace

Result<> scan_config(const std::filesystem::path& file, Readers readers, const TakePart& take) {
  const os::Uncancelled uncancelled;
  const os::Descriptor opened = open_to_read(file);
  struct stat status {};
  if (!opened || fstat(opened.get(), &status) != 0) return refused(Errc::bad_config, "read", file);
  const auto size = std::min(static_cast<std::size_t>(status.st_size), kMaxConfigBytes);
  std::size_t total = 0;
  std::array<char, 16384> chunk{};
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(opened.get(), chunk.data(), chunk.size()))) {
    if (count < 0) return refused(Errc::bad_config, "read", file);
    take({chunk.data(), static_cast<std::size_t>(count)}, size);
    if (total += static_cast<std::size_t>(count); total > kMaxConfigBytes) {
      return fail(Errc::bad_config, file.string() + " is too large to be a configuration file");
    }
  }
  if (readers == Readers::owner && (status.st_mode & 077 & ~private_mode(status)) != 0) {
    return fail(Errc::bad_config,
                file.string() + " is open to other users; run: chmod 600 " + file.string() +
                    " (a file that root owns may also let its group read: for a Kubernetes "
                    "Secret, set defaultMode to 0440 and give the pod an fsGroup)");
  }
  return {};
}

Result<std::string> read_config(const std::filesystem::path& file, Readers readers) {
  std::string text;
  const auto append = [&](std::string_view part, std::size_t size) {
    if (text.empty()) text.reserve(size);
    text += part;
  };
  return scan_config(file, readers, append).map([&] { return std::move(text); });
}

Result<std::string> read_fleet_text(const std::filesystem::path& file) {
  Result<std::string> text = read_config(file, Readers::anyone);
  if (std::error_code ignored; !text && is_directory(file, ignored)) {
    text.error().detail +=
        "; give a fleet file, which a machine that has joined keeps as "
        "<state_dir>/<machine>/fleet.toml, by default under /var/lib/hearsay";
  }
  return text;
}

Result<> write_config(const std::filesystem::path& file, std::string_view text, Readers readers,
                      Outlasts outlasts) {
  return replace(file, text, outlasts, [&](int fd) -> Result<> {
    if (copy_access(fd, file, readers)) return {};
    return refused(Errc::io, "write", file);
  });
}

Result<> write_config_like(const std::filesystem::path& model, const std::filesystem::path& file,
                           std::string_view text, Outlasts outlasts) {
  return replace(file, text, outlasts, [&](int fd) -> Result<> {
    if (copy_all_access(fd, model)) return {};
    auto failure = refused(Errc::io, "keep the owner, group and mode of", model);
    failure.value().detail += "; edit it as root, or as its owner and a member of its group";
    return failure;
  });
}

}  // namespace hearsay
