// Whose saved state is. Unlike an id or a name, an owner stays with one worker for life.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

using Owner = std::uint64_t;
inline constexpr Owner kAnyOwner = 0;  // Copies from before version 0.5 go by their ids.

// That of a worker which is first added as this. From then on, `RecordedWorker::owner` has it.
Owner owner_of(const WorkerEntry& worker);

}  // namespace hearsay
