// What an agent has of its `agent_memory`.
#pragma once

#include <cstdint>
#include <filesystem>

namespace hearsay::agent {

// This process's resident memory, and all that the run folder has allocated, whoever has touched
// it. A page that is both counts once. It looks at every file there.
std::uint64_t memory_in_use(const std::filesystem::path& run_folder);

}  // namespace hearsay::agent
