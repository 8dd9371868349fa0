// What a fleet file asks of the record.
//
// Copies of the file may be of any age, so only what accumulates counts: new names, higher `moves`
// and `edits`, retirements and write-offs. An old file therefore asks for nothing. Fields that were
// changed by hand, under the same `edits`, go to whichever file is read last.
#pragma once

#include "protocol/record/changes.hpp"

namespace hearsay {

struct FileChanges {
  std::vector<RecordChange> changes;  // In the order in which they can be made.
  FleetRecord result;                 // Empty if there are none.
};

// Fails with `bad_config` if the file contradicts the record, or any change would be refused.
Result<FileChanges> changes_for(const Fleet& file, const FleetRecord& record, MachineId self);

}  // namespace hearsay
