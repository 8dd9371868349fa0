#pragma once

#include "base/time.hpp"

namespace hearsay {

// How the machine's CPU was used since the last sample, in cores. Under quotas, it is as if the
// machine had only the cores, and the idle time, that all of them leave.
struct CpuSample {
  double cores = 1;
  double busy = 0;
  double stolen = 0;  // Wanted, but withheld by the hypervisor or for the quota.
  double own = 0;     // The part of `busy` that was the agent's loop, less its spinning.
};

constexpr double seconds_in(Time time) { return static_cast<double>(time) / kSecond; }
constexpr Time share_of(Time time, double share) {
  return static_cast<Time>(static_cast<double>(time) * share);
}

}  // namespace hearsay
