// What a fleet file asks of the record.
//
// Copies of the file may be of any age, so only what accumulates counts: new names, higher `moves`
// and `edits`, retirements and write-offs. An old file therefore asks for nothing. Under the same
// `edits`, it asks only for its own machine's addresses, and once for what was just changed by
// hand. So no two files undo each other.
#pragma once

#include "protocol/membership/hand_edits.hpp"
#include "protocol/membership/verdicts.hpp"

namespace hearsay {

struct FileChanges {
  std::vector<RecordChange> changes;  // In the order in which they can be made.
  FleetRecord result;                 // Empty if there are none.
  std::string delay = {};             // For a person: why a further one cannot be made yet. Or "".
};

// Fails with `bad_config` if the file contradicts the record, or any change would be refused. The
// digest is that of its text.
Result<FileChanges> changes_for(const Fleet& file, std::uint64_t digest, const FleetRecord& record,
                                MachineId self, const HandEdits& by_hand, const Verdicts& verdicts);

// An entry whose line differs from the record's under the same `edits`, for a person. Or "".
std::string first_uncounted_edit(const Fleet& file, const FleetRecord& record);
// Likewise one that is ignored only since it is of another lineage.
std::string first_line_of_namesake(const Fleet& file, const FleetRecord& record, MachineId self);

}  // namespace hearsay
