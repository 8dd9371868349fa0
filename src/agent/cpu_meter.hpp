// Turns the kernel's totals of CPU time into the samples that the controller steers by.
#pragma once

#include "os/cpu_times.hpp"
#include "protocol/control/cpu_sample.hpp"

namespace hearsay::agent {

class CpuMeter {
 public:
  // The use since the last call, of the machine or of the quota, whichever has less left. The
  // agent's own share is not filled in. Empty the first time, and if the kernel does not say.
  std::optional<CpuSample> sample(Time now);

 private:
  std::filesystem::path group_ = os::own_control_group();
  std::optional<os::CpuTimes> machine_;
  std::optional<os::CpuTimes> quota_;
  Time sampled_at_ = 0;
};

}  // namespace hearsay::agent
