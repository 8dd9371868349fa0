// Whether this process may use a machine's run folder, and may trust it.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

enum class Use : std::uint8_t { ask, work };

// Fails with `io`, naming the group that this process lacks, or with `bad_config`. Otherwise it
// returns the user who must own the folder: anyone can make one of that name in /dev/shm.
Result<uid_t> check_permission(const Access& access, Use use);

}  // namespace hearsay
