#include "os/procfs.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "os/cancellation.hpp"
#include "os/descriptor.hpp"

namespace hearsay::os {
namespace {

Result<std::string> read_line(const char* file) {
  const Uncancelled uncancelled;
  const auto opened = open_file(file, O_RDONLY);
  if (!opened) return fail(opened.error());
  std::array<char, 128> text{};
  const ssize_t count = ::read(opened->get(), text.data(), text.size());
  if (count < 0) return refused("read", file);
  return std::string(text.data(), static_cast<std::size_t>(count));
}

// Field 0 is the process's address space, and 1 its resident memory.
std::uint64_t statm_bytes(int field) {
  const std::string fields = read_line("/proc/self/statm").value_or("");
  const std::size_t start = field == 0 ? 0 : fields.find(' ') + 1;
  std::uint64_t pages = 0;
  std::from_chars(fields.data() + start, fields.data() + fields.size(), pages);
  return pages * static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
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

std::optional<Time> namespace_offset() {
  const std::string text = read_line("/proc/self/timens_offsets").value_or("");
  constexpr std::string_view kClock = "boottime";
  std::size_t at = text.find(kClock);
  if (at == std::string::npos) return std::nullopt;
  at += kClock.size();
  Time offset = 0;
  for (const Time unit : {kSecond, Time{1}}) {
    at = std::min(text.find_first_not_of(' ', at), text.size());
    Time count = 0;
    at = std::from_chars(text.data() + at, text.data() + text.size(), count).ptr - text.data();
    offset += count * unit;
  }
  return offset;
}

std::uint64_t resident_bytes() { return statm_bytes(1); }

std::string address_limit_hint(std::size_t bytes) {
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return "";
  const auto mebibytes = [](std::uint64_t count) { return (count + (1 << 20) - 1) >> 20; };
  return fmt::format("; the limit on address space (ulimit -v) is {} MiB, of which {} are in use{}",
                     mebibytes(limit.rlim_cur), mebibytes(statm_bytes(0)),
                     bytes == 0 ? "" : fmt::format(", and this takes {} more", mebibytes(bytes)));
}

}  // namespace hearsay::os
