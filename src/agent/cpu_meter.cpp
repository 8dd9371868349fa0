#include "agent/cpu_meter.hpp"

#include <algorithm>
#include <utility>

namespace hearsay::agent {
namespace {

CpuSample use_between(const os::CpuTimes& before, const os::CpuTimes& after, Time elapsed) {
  const auto in_cores = [&](Time time) {
    return std::clamp(seconds_in(time) / seconds_in(elapsed), 0.0, after.cores);
  };
  return {.cores = after.cores,
          .busy = in_cores(after.busy - before.busy),
          .stolen = in_cores(after.stolen - before.stolen)};
}

// Both limits bind the agent. It has no more cores than either, no more of them idle, and loses the
// larger share of its time.
CpuSample within_both(const CpuSample& a, const CpuSample& b) {
  const double cores = std::min(a.cores, b.cores);
  const double stolen = cores * std::max(a.stolen / a.cores, b.stolen / b.cores);
  const double idle = std::min(a.cores - a.busy - a.stolen, b.cores - b.busy - b.stolen);
  return {.cores = cores,
          .busy = std::max(0.0, cores - stolen - std::max(idle, 0.0)),
          .stolen = stolen};
}

}  // namespace

std::optional<CpuSample> CpuMeter::sample(Time now) {
  if (now >= find_group_at_) {
    find_group_at_ = now + kSecond;
    if (const auto left = std::exchange(group_, os::own_control_group()); left != group_)
      limits_.clear();
  }
  const Time elapsed = now - std::exchange(sampled_at_, now);
  const auto before = std::exchange(limits_, os::quota_cpu_times(now, group_));
  if (const auto machine = os::machine_cpu_times(now)) limits_.push_back(*machine);
  // The totals of different cores or groups cannot be compared.
  if (elapsed <= 0 ||
      !std::ranges::equal(before, limits_, {}, &os::CpuTimes::cores, &os::CpuTimes::cores)) {
    return std::nullopt;
  }
  std::optional<CpuSample> all;
  for (std::size_t index = 0; index < limits_.size(); ++index) {
    const CpuSample one = use_between(before[index], limits_[index], elapsed);
    all = all ? within_both(*all, one) : one;
  }
  return all;
}

}  // namespace hearsay::agent
