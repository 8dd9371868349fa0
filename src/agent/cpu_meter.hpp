// Turns the kernel's totals of CPU time into the samples that the controller steers by.
#pragma once

#include "os/cpu_times.hpp"
#include "protocol/control/cpu_sample.hpp"

namespace hearsay::agent {

class CpuMeter {
 public:
  // It follows this process from one control group to the next.
  CpuMeter() = default;
  explicit CpuMeter(std::filesystem::path group)
      : group_(std::move(group)), find_group_at_(kEndOfTime) {}

  // The use since the last call. The agent's own share is not filled in. Empty the first time, and
  // if the kernel does not say.
  std::optional<CpuSample> sample(Time now);

 private:
  std::filesystem::path group_;
  Time find_group_at_ = 0;
  std::vector<os::CpuTimes> limits_;  // Each quota above the agent, and the machine.
  Time sampled_at_ = 0;
};

}  // namespace hearsay::agent
