#include "os/ask_doors.hpp"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstring>

#include "os/cancellation.hpp"

namespace hearsay::os {
namespace {

constexpr const char* kFile = "empty";
// A header, and a name that is padded to as much.
constexpr std::size_t kEventBytes = 2 * sizeof(inotify_event);

}  // namespace

Result<AskDoors> AskDoors::watch(const std::filesystem::path& folder) {
  // Nobody else may list it, since that takes a lock which `add` needs.
  if ((mkdir(folder.c_str(), 0711) != 0 && errno != EEXIST) || chmod(folder.c_str(), 0711) != 0)
    return refused("make", folder.native());
  const auto file = open_file(folder / kFile, O_RDONLY | O_CREAT);
  if (!file) return fail(file.error());
  if (fchmod(file->get(), 0644) != 0) return refused("share", folder.native());
  Descriptor events([] { return inotify_init1(IN_NONBLOCK | IN_CLOEXEC); });
  if (!events || inotify_add_watch(events.get(), folder.c_str(), IN_OPEN) < 0)
    return refused("use inotify on", folder.native());
  return AskDoors(folder, std::move(events));
}

Result<> AskDoors::add(std::size_t first, std::size_t end) const {
  const std::filesystem::path file = folder_ / kFile;
  for (std::size_t id = first; id < end; ++id) {
    const std::filesystem::path door = folder_ / std::to_string(id);
    if (link(file.c_str(), door.c_str()) != 0 && errno != EEXIST)
      return refused("make", door.native());
  }
  return {};
}

std::size_t AskDoors::take(std::span<std::uint32_t> into) const {
  // Only one read, so that a flood cannot hold the caller in a loop.
  std::array<char, 1024 * kEventBytes> events;
  const ssize_t bytes =
      read(events_.get(), events.data(), std::min(events.size(), into.size() * kEventBytes));
  std::size_t count = 0;
  for (const char* at = events.data(); at < events.data() + std::max<ssize_t>(bytes, 0);) {
    const char* const name = at + sizeof(inotify_event);
    std::uint32_t length = 0;
    std::memcpy(&length, at + offsetof(inotify_event, len), sizeof length);
    at = name + length;
    if (std::uint32_t id = 0; std::from_chars(name, at, id).ec == std::errc()) into[count++] = id;
  }
  return count;
}

Result<Descriptor> AskDoors::reach(const std::filesystem::path& folder) {
  return open_file(folder, O_PATH | O_DIRECTORY);
}

void AskDoors::name(const Descriptor& folder, std::uint32_t id) {
  const Uncancelled uncancelled;
  std::array<char, sizeof "4294967295"> door{};
  std::to_chars(door.data(), &door.back(), id);
  const int opened = openat(folder.get(), door.data(), O_RDONLY | O_CLOEXEC);
  if (opened >= 0) close(opened);
}

}  // namespace hearsay::os
