#include "os/lock.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include "os/clock.hpp"

namespace hearsay::os {
namespace {

constexpr struct flock kWholeFile = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

}  // namespace

Result<LockFile> LockFile::open(const std::filesystem::path& file, IfMissing if_missing) {
  return open_file(file, O_RDWR | (if_missing == IfMissing::make ? O_CREAT : 0))
      .map([](Descriptor&& opened) { return LockFile(std::move(opened)); });
}

Result<LockFile> LockFile::acquire(const std::filesystem::path& file, std::string_view holder,
                                   Time deadline, IfMissing if_missing) {
  return retry_until(deadline, Errc::name_in_use, [&]() -> Result<LockFile> {
    auto lock = open(file, if_missing);
    if (!lock || fcntl(lock->file_.get(), F_OFD_SETLK, &kWholeFile) == 0) return lock;
    if (errno != EAGAIN && errno != EACCES) return refused("lock", file.native());
    return fail(Errc::name_in_use,
                fmt::format("{} is already running: it holds {}", holder, file.native()));
  });
}

bool LockFile::held_by_another() const {
  struct flock probe = kWholeFile;
  // If the kernel cannot say, do not declare a live process dead.
  return fcntl(file_.get(), F_OFD_GETLK, &probe) != 0 || probe.l_type != F_UNLCK;
}

}  // namespace hearsay::os
