// A recovery starts from the latest record in reach, and other machines may have had a later one.
#pragma once

#include "protocol/record/changes.hpp"

namespace hearsay::consensus {

// The machines, workers and moves that only `old` has, as changes of `recovered`. Without them an
// id would be given out again while disks have copies under it, and a moved worker could open
// nowhere.
std::vector<RecordChange> lost_changes(const FleetRecord& old, const FleetRecord& recovered);

}  // namespace hearsay::consensus
