// Where a fork of this process spends its CPU time, the kernel included.
#pragma once

#include <linux/perf_event.h>
#include <sys/types.h>

#include <memory>

#include "base/time.hpp"
#include "bench/lone_agent/meters/parts.hpp"
#include "os/descriptor.hpp"

namespace hearsay::lone {

// Of all its threads.
struct CpuTime {
  Time running = 0;
  Time waiting = 0;  // For a core.
  std::int64_t runs = 0;
};
CpuTime cpu_time_of(pid_t process);

class CpuProfile {
 public:
  CpuProfile() = default;  // It samples nothing.
  // Samples the threads that it now has, if the system allows that.
  explicit CpuProfile(pid_t process);

  // Call it at least once a second.
  void collect();
  void stop() { rings_.clear(); }
  // They add up to `total`. Empty if there are no samples.
  [[nodiscard]] Shares shares_of(double total) const;

 private:
  struct Ring {
    os::Descriptor event;
    std::shared_ptr<perf_event_mmap_page> page;
  };
  std::vector<Ring> rings_;
  std::map<CallStack, double> samples_;
  double count_ = 0;
};

}  // namespace hearsay::lone
