#include "agent/disk_room.hpp"

#include <sys/statvfs.h>

#include "os/descriptor.hpp"

namespace hearsay::agent {

Result<DiskRoom> DiskRoom::of(const std::filesystem::path& path) {
  struct statvfs disk {};
  if (statvfs(path.c_str(), &disk) != 0) return os::refused("look at", path.native());
  if (disk.f_blocks == 0) return DiskRoom();
  return DiskRoom{std::uint64_t{disk.f_blocks} * disk.f_frsize,
                  std::uint64_t{disk.f_bavail} * disk.f_frsize};
}

}  // namespace hearsay::agent
