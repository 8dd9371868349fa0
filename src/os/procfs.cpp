#include "os/procfs.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "os/descriptor.hpp"

namespace hearsay::os {
namespace {

Result<std::string> read_line(const char* file) {
  const auto opened = open_file(file, O_RDONLY);
  if (!opened) return fail(opened.error());
  std::array<char, 128> text{};
  const ssize_t count = ::read(opened->get(), text.data(), text.size());
  if (count < 0) return refused("read", file);
  return std::string(text.data(), static_cast<std::size_t>(count));
}

}  // namespace

Result<std::uint64_t> boot_id() {
  return read_line("/proc/sys/kernel/random/boot_id").map([](std::string uuid) {
    std::erase(uuid, '-');
    uuid.resize(16, '0');
    std::uint64_t id = 0;
    std::from_chars(uuid.data(), uuid.data() + uuid.size(), id, 16);
    return id;
  });
}

std::uint64_t resident_bytes() {
  // The second field, in pages.
  const std::string fields = read_line("/proc/self/statm").value_or("");
  std::uint64_t pages = 0;
  std::from_chars(fields.data() + (fields.find(' ') + 1), fields.data() + fields.size(), pages);
  return pages * static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
}

}  // namespace hearsay::os
