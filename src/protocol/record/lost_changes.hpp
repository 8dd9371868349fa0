// A recovery starts from the latest record in reach, and other machines may have had a later one.
#pragma once

#include "protocol/record/changes.hpp"

namespace hearsay::consensus {

struct LostChanges {
  std::vector<RecordChange> changes;
  std::vector<std::string> ousted;  // Workers whose names now belong to others, which must stay.
};

// The next steps that give `recovered` the machines, workers and moves that only `old` has. Without
// them a worker would lose its saved state, and a moved one could open nowhere. Ask again once they
// are made or refused, until there are none.
LostChanges lost_changes(const FleetRecord& old, const FleetRecord& recovered);

// Whether `later` cannot have followed from `old` by entries alone. No id leaves a record, and no
// count falls.
bool has_gone_back(const FleetRecord& old, const FleetRecord& later);

}  // namespace hearsay::consensus
