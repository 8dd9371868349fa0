#include "os/cpu_times.hpp"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <boost/static_string.hpp>
#include <charconv>

#include "os/cancellation.hpp"
#include "os/descriptor.hpp"
#include "os/threads.hpp"

namespace hearsay::os {
namespace {

// A receive looks for a quota, and must neither allocate nor need much stack.
using GroupPath = boost::static_string<767>;
using Line = boost::static_string<63>;

template <class Text>
void append_what_fits(Text& text, std::string_view more) {
  text.append(more.data(), std::min(more.size(), text.max_size() - text.size()));
}

// Nothing if it cannot be read.
template <class Text>
void append_contents(Text& text, const char* file) {
  const Uncancelled uncancelled;
  const Descriptor opened([file] { return ::open(file, O_RDONLY | O_CLOEXEC); });
  std::array<char, 1024> piece{};
  for (ssize_t count = 0; opened && (count = ::read(opened.get(), piece.data(), piece.size())) > 0;)
    append_what_fits(text, {piece.data(), static_cast<std::size_t>(count)});
}

template <class Text = std::string>
Text contents_of(std::string_view folder, std::string_view name = {}) {
  GroupPath file;
  for (const std::string_view part : {folder, name}) append_what_fits(file, part);
  Text text;
  append_contents(text, file.c_str());
  return text;
}

std::string_view view_of(const auto& text) { return {text.data(), text.size()}; }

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

// In cores, or 0. Version 2 of control groups has the quota and its period in one file, and version
// 1 in two.
double quota_of(std::string_view group) {
  const Line limit = contents_of<Line>(group, "/cpu.max");
  const auto count_in = [&](std::string_view old_file, std::string_view label) {
    return limit.empty() ? count_after(view_of(contents_of<Line>(group, old_file)), "")
                         : count_after(view_of(limit), label);
  };
  const Time quota = count_in("/cpu.cfs_quota_us", "");
  const Time period = quota > 0 ? count_in("/cpu.cfs_period_us", " ") : 0;
  return period > 0 ? static_cast<double>(quota) / static_cast<double>(period) : 0;
}

CpuTimes times_of_group(Time now, std::string_view group, double cores) {
  const std::string stat = contents_of(group, "/cpu.stat");
  if (!contents_of<Line>(group, "/cpu.max").empty()) {
    return {cores, count_after(stat, "usage_usec") * kMicrosecond,
            count_after(stat, "throttled_usec") * kMicrosecond};
  }
  // A group whose use is not counted is taken to use all that it may.
  const Time used = count_after(contents_of(group, "/cpuacct.usage"), "");
  return {cores, used != 0 ? used : static_cast<Time>(static_cast<double>(now) * cores),
          count_after(stat, "throttled_time")};
}

// Calls `visit(group, cores)`. A container may have its own group mounted as the root, under the
// host's name for it: the search then finds it on the way up.
void for_each_quota(std::string_view group, auto visit) {
  for (; group.find('/') != std::string_view::npos; group = group.substr(0, group.rfind('/'))) {
    if (const double cores = group.ends_with('/') ? 0 : quota_of(group); cores > 0)
      visit(group, cores);
  }
}

GroupPath own_group() {
  boost::static_string<4095> text = "\n";
  append_contents(text, "/proc/self/cgroup");
  GroupPath group;
  for (const auto& [label, mount] : {std::pair(":cpu,cpuacct:", "/sys/fs/cgroup/cpu"),
                                     {":cpuacct,cpu:", "/sys/fs/cgroup/cpu"},
                                     {":cpu:", "/sys/fs/cgroup/cpu"},
                                     {"\n0::", "/sys/fs/cgroup"}}) {
    const std::string_view rest = after_label(view_of(text), label);
    if (rest.empty()) continue;
    group = mount;
    append_what_fits(group, rest.substr(0, rest.find('\n')));
    break;
  }
  return group;
}

}  // namespace

// Busy time is only sampled at the kernel's ticks, which misses short work. Idle time is exact.
std::optional<CpuTimes> machine_cpu_times(Time now, const std::filesystem::path& stat) {
  cpu_set_t allowed;
  const bool restricted = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const Time tick = kSecond / sysconf(_SC_CLK_TCK);
  const std::string text = contents_of(stat.native());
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

std::filesystem::path own_control_group() { return view_of(own_group()); }

std::vector<CpuTimes> quota_cpu_times(Time now, const std::filesystem::path& group) {
  std::vector<CpuTimes> quotas;
  for_each_quota(group.native(), [&](std::string_view one, double cores) {
    quotas.push_back(times_of_group(now, one, cores));
  });
  return quotas;
}

bool is_under_quota() {
  bool is_under = false;
  for_each_quota(view_of(own_group()),
                 [&](std::string_view, double cores) { is_under |= cores < core_count(); });
  return is_under;
}

Time thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace hearsay::os
