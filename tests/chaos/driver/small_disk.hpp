// Small file systems that can really fill up, with no need to be root.
#pragma once

#include <fmt/core.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace hearsay::chaos {

// Gives this process and its children mounts of their own. It must have one thread. False where
// the host allows no user namespace.
inline bool enter_private_mounts() {
  const std::string user = fmt::format("0 {} 1", getuid());
  const std::string group = fmt::format("0 {} 1", getgid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << user;
  std::ofstream("/proc/self/gid_map") << group;
  return true;
}

inline bool mount_small_disk(const std::filesystem::path& folder, std::uint64_t bytes) {
  const std::string options = fmt::format("size={},mode=0700", bytes);
  return mount("tmpfs", folder.c_str(), "tmpfs", 0, options.c_str()) == 0;
}

}  // namespace hearsay::chaos
