#include "os/cpu_times.hpp"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "os/descriptor.hpp"

namespace hearsay::os {
namespace {

// Empty if it cannot be read.
std::string contents_of(const std::filesystem::path& file) {
  std::string text;
  const auto opened = open_file(file, O_RDONLY);
  if (!opened) return text;
  std::array<char, 8192> piece{};
  for (ssize_t count = 0; (count = ::read(opened->get(), piece.data(), piece.size())) > 0;)
    text.append(piece.data(), static_cast<std::size_t>(count));
  return text;
}

// Takes the number at the front, after any spaces, or gives 0.
Time take_count(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  Time count = 0;
  text.remove_prefix(std::from_chars(text.begin(), text.end(), count).ptr - text.begin());
  return count;
}

// What follows the first `label`, or nothing.
std::string_view after_label(std::string_view text, std::string_view label) {
  const std::size_t found = text.find(label);
  return found == std::string_view::npos ? std::string_view() : text.substr(found + label.size());
}

Time count_after(std::string_view text, std::string_view label) {
  text = after_label(text, label);
  return take_count(text);
}

// Version 2 of control groups has the quota and its period in one file, and version 1 in two.
std::optional<CpuTimes> times_of_group(Time now, const std::filesystem::path& group) {
  const std::string limit = contents_of(group / "cpu.max");
  const bool is_old = limit.empty();
  const Time quota = count_after(is_old ? contents_of(group / "cpu.cfs_quota_us") : limit, "");
  if (quota <= 0) return std::nullopt;
  const Time period =
      is_old ? count_after(contents_of(group / "cpu.cfs_period_us"), "") : count_after(limit, " ");
  if (period <= 0) return std::nullopt;
  const double cores = static_cast<double>(quota) / static_cast<double>(period);
  const std::string stat = contents_of(group / "cpu.stat");
  if (!is_old) {
    return CpuTimes{cores, count_after(stat, "usage_usec") * kMicrosecond,
                    count_after(stat, "throttled_usec") * kMicrosecond};
  }
  // A group whose use is not counted is taken to use all that it may.
  const Time used = count_after(contents_of(group / "cpuacct.usage"), "");
  return CpuTimes{cores, used != 0 ? used : static_cast<Time>(static_cast<double>(now) * cores),
                  count_after(stat, "throttled_time")};
}

}  // namespace

// Busy time is only sampled at the kernel's ticks, which misses short work. Idle time is exact.
std::optional<CpuTimes> machine_cpu_times(Time now, const std::filesystem::path& stat) {
  cpu_set_t allowed;
  const bool restricted = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const Time tick = kSecond / sysconf(_SC_CLK_TCK);
  const std::string text = contents_of(stat);
  CpuTimes times;
  Time counted = 0;
  for (std::string_view rest = text; !(rest = after_label(rest, "\ncpu")).empty();) {
    const auto core = static_cast<std::size_t>(take_count(rest));
    if (restricted && (core >= CPU_SETSIZE || !CPU_ISSET(core, &allowed))) continue;
    // User, nice, system, idle, waiting for I/O, interrupts, soft interrupts and steal.
    std::array<Time, 8> fields{};
    for (Time& field : fields) counted |= field = take_count(rest) * tick;
    times.cores += 1;
    times.busy += now - fields[3] - fields[4] - fields[7];
    times.stolen += fields[7];
  }
  // Some sandboxes give only zeros.
  return counted != 0 ? std::optional(times) : std::nullopt;
}

std::filesystem::path own_control_group() {
  const std::string text = '\n' + contents_of("/proc/self/cgroup");
  for (const auto& [label, mount] : {std::pair(":cpu,cpuacct:", "/sys/fs/cgroup/cpu"),
                                     {":cpu:", "/sys/fs/cgroup/cpu"},
                                     {"\n0::", "/sys/fs/cgroup"}}) {
    const std::string_view rest = after_label(text, label);
    if (!rest.empty()) return mount + std::string(rest.substr(0, rest.find('\n')));
  }
  return {};
}

std::vector<CpuTimes> quota_cpu_times(Time now, std::filesystem::path group) {
  std::vector<CpuTimes> quotas;
  for (; group.has_relative_path(); group = group.parent_path()) {
    if (const std::optional<CpuTimes> times = times_of_group(now, group)) quotas.push_back(*times);
  }
  return quotas;
}

Time thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace hearsay::os
