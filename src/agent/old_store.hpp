// Moves the published state that version 0.2 kept in shared memory to the disk.
#pragma once

#include "agent/machine_folders.hpp"
#include "protocol/common/machine_list.hpp"

namespace hearsay::agent {

// Whether that incarnation record is from before published state was on disk. An agent that
// started on it would deny whatever the run folder has, or had.
bool needs_upgrade(std::string_view record);

// Whether the run folder is that version's.
bool has_old_store(const os::RunFolder& run, std::uint64_t fleet_id);

// Adds to the file of copies whatever the run folder has and the file lacks, and syncs it. Returns
// how many versions that was: 0 if the run folder is not that version's. It changes nothing there.
Result<std::size_t> import_old_store(const os::RunFolder& run, const std::filesystem::path& copies,
                                     std::uint64_t fleet_id);

// The machines that were retired in the fleet file of that version's last agent. It had shut them
// out, so they have no copy that matters. Empty if the run folder is not that version's.
MachineList retired_before_upgrade(const os::RunFolder& run, std::uint64_t fleet_id);

// Rewrites the incarnation record in this version's format, and notes those in it, so that no fetch
// waits for them. An agent can then start, so this comes last.
Result<> upgrade_record(const MachineFolders& folders, const Fleet& fleet);

}  // namespace hearsay::agent
