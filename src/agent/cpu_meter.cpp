#include "agent/cpu_meter.hpp"

#include <algorithm>
#include <utility>

namespace hearsay::agent {
namespace {

std::optional<CpuSample> use_between(const std::optional<os::CpuTimes>& before,
                                     const std::optional<os::CpuTimes>& after, Time elapsed) {
  // The totals of different cores or groups cannot be compared.
  if (!before || !after || before->cores != after->cores || elapsed <= 0) return std::nullopt;
  const auto in_cores = [&](Time time) {
    return std::clamp(seconds_in(time) / seconds_in(elapsed), 0.0, after->cores);
  };
  return CpuSample{.cores = after->cores,
                   .busy = in_cores(after->busy - before->busy),
                   .stolen = in_cores(after->stolen - before->stolen)};
}

double cores_left(const CpuSample& sample) { return sample.cores - sample.busy - sample.stolen; }

}  // namespace

std::optional<CpuSample> CpuMeter::sample(Time now) {
  const Time elapsed = now - std::exchange(sampled_at_, now);
  const auto machine_before = std::exchange(machine_, os::machine_cpu_times(now));
  const auto quota_before = std::exchange(quota_, os::quota_cpu_times(now, group_));
  const auto machine = use_between(machine_before, machine_, elapsed);
  const auto quota = use_between(quota_before, quota_, elapsed);
  if (!machine || !quota) return machine ? machine : quota;
  return quota->cores < machine->cores && cores_left(*quota) < cores_left(*machine) ? quota
                                                                                    : machine;
}

}  // namespace hearsay::agent
