// What `hearsay restore` asks of the record.
#pragma once

#include "protocol/record/changes.hpp"

namespace hearsay {

// Whether this is the worker that had that public id, and its name, in an earlier lineage. Fails
// with `unknown_worker` if it is another, and with `out_of_reach` if the record cannot tell.
Result<> check_was(const FleetRecord& record, const RecordedWorker& worker, std::uint64_t id,
                   std::uint64_t lineage);

// The next change for a worker that is on its machine only to be restored, or nothing if it must
// stay. It goes back to its old machine, if that is still written off. A machine that joins again
// inherits its name's workers, so any other goes where no machine will: to a fleet file's that is
// written off, or to the shelf, an entry that is added as removed and never runs. Only a joinable
// fleet may gain that.
std::optional<RecordChange> hand_back(const FleetRecord& record, const RecordedWorker& worker,
                                      std::string_view old_home, bool is_joinable);

}  // namespace hearsay
