// What the resident memory of a fork of this process is for. Its heap is sampled, by this program's
// own `operator new`.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "bench/lone_agent/meters/parts.hpp"

namespace hearsay::lone {

struct HeapSamples;

class MemoryProfile {
 public:
  MemoryProfile();

  // Call it in the one fork that is to be measured.
  void sample_this_process() const;
  // In MiB. Files of the run folder go by their names.
  [[nodiscard]] Shares measure(pid_t process, const std::filesystem::path& run_folder) const;
  // All that `agent_memory` must cover: the process without what it inherited, and the run folder,
  // touched or not. It is cheap, and does not hold the process up.
  [[nodiscard]] std::uint64_t charged_bytes(pid_t process,
                                            const std::filesystem::path& run_folder) const;

 private:
  std::shared_ptr<HeapSamples> samples_;
};

}  // namespace hearsay::lone
