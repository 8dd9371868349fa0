// A recovery starts from the latest record in reach, and other machines may have had a later one.
#pragma once

#include "protocol/record/record_service.hpp"

namespace hearsay::consensus {

struct LostChanges {
  std::vector<RecordChange> changes;
  std::vector<std::string> ousted;  // Workers whose names now belong to others, which must stay.
};

// The next steps that give `recovered` the machines, workers and moves that only `old` has. Without
// them a worker would lose its saved state, and a moved one could open nowhere. Ask again once they
// are made or refused, until there are none.
LostChanges lost_changes(const FleetRecord& old, const FleetRecord& recovered);

// Those that were named without this machine, whose copies from the time of `old` may be the
// latest.
std::vector<RecordChange> sets_to_reread(const FleetRecord& old, const FleetRecord& recovered,
                                         MachineId self);

// Whether a worker of `old` may have moved in an entry that `recovered` lacks.
bool has_lost_stays(const FleetRecord& old, const FleetRecord& recovered);
// As in `RecordService`, for a disk that had `old`.
std::vector<LostStays> overtaken_stays(const FleetRecord& old, const FleetRecord& recovered);

// Two foundings count moves apart, and stamps rank by those. Returns a worker that may have saved
// under `later`, and whose older copies from the time of `old` could pass for newer ones, or null.
const RecordedWorker* find_outranked(const FleetRecord& old, const FleetRecord& later);
// The same where `later` was recovered from another branch than that of `old`. The worker may have
// saved on both, and only the operator knows which to keep.
const RecordedWorker* find_contested(const FleetRecord& old, const FleetRecord& later);
// As `find_outranked`, for one version, which another founding made after so many moves.
bool could_outrank(Moves old_moves, const RecordedWorker& worker);
// Whether that is above every incarnation of the worker's present stay.
bool is_beyond(Incarnation incarnation, const RecordedWorker& worker);
bool could_outrank_a_save(Incarnation incarnation, const RecordedWorker& worker);

// Whether `later` cannot have followed from `old` by entries alone. No id leaves a record, and no
// count falls.
bool has_gone_back(const FleetRecord& old, const FleetRecord& later);

}  // namespace hearsay::consensus
