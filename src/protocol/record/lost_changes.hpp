// A recovery starts from the latest record in reach, and other machines may have had a later one.
#pragma once

#include "protocol/record/changes.hpp"

namespace hearsay::consensus {

// The machines, workers and moves that only `old` has, as changes of `recovered`. Without them a
// worker would lose its saved state, and a moved one could open nowhere.
std::vector<RecordChange> lost_changes(const FleetRecord& old, const FleetRecord& recovered);

// Whether `later` cannot have followed from `old`, since no id leaves a record and no count falls.
bool has_gone_back(const FleetRecord& old, const FleetRecord& later);

}  // namespace hearsay::consensus
