// What an agent has of its `agent_memory`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace hearsay::agent {

// Counts this process's resident memory, and all that the run folder has allocated, whoever has
// touched it. A page that is both counts once.
class MemoryMeter {
 public:
  explicit MemoryMeter(std::filesystem::path run_folder) : folder_(std::move(run_folder)) {}

  // Counts anew at the first call and at every fifth. That takes a system call for each file, so a
  // folder of hundreds is counted more seldom, at the same cost for each call.
  std::uint64_t sample();

 private:
  const std::filesystem::path folder_;
  std::uint64_t bytes_ = 0;
  std::size_t calls_left_ = 1;
};

}  // namespace hearsay::agent
