// What the kernel says of the CPU time that this process may use, and of how it was used.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace hearsay::os {

// The times are totals since some start, so only their differences mean anything.
struct CpuTimes {
  double cores = 0;
  Time busy = 0;
  Time stolen = 0;
};

// Of the cores that the calling thread may run on. Empty if the kernel does not say.
std::optional<CpuTimes> machine_cpu_times(Time now,
                                          const std::filesystem::path& stat = "/proc/stat");

// The folder of this process's control group for CPU, or empty.
std::filesystem::path own_control_group();
// Of each that has a quota among `group` and its ancestors, innermost first. Time for which one was
// throttled counts as stolen, and the kernel shows it only in the group whose quota ran out.
std::vector<CpuTimes> quota_cpu_times(Time now, const std::filesystem::path& group);

// Whether one of those quotas is less than the cores that the calling thread may run on, and so can
// run out. It allocates nothing.
bool is_under_quota();

Time thread_cpu_time();

}  // namespace hearsay::os
