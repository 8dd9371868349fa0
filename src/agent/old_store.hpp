// Moves the published state that version 0.2 kept in shared memory to the disk.
#pragma once

#include "agent/machine_folders.hpp"

namespace hearsay::agent {

// Adds to the file of copies whatever the run folder has and the file lacks, and syncs it. Returns
// how many versions that was: 0 if the run folder is not that version's. It changes nothing there.
Result<std::size_t> import_old_store(const os::RunFolder& run, const std::filesystem::path& copies,
                                     std::uint64_t fleet_id);

}  // namespace hearsay::agent
