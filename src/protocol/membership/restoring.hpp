// What `hearsay restore` asks of the record.
#pragma once

#include "protocol/record/changes.hpp"

namespace hearsay {

// Whether this is the worker that had that public id, and its name, in an earlier lineage. Fails
// with `unknown_worker` if it is another, and with `out_of_reach` if the record cannot tell.
Result<> check_was(const FleetRecord& record, const RecordedWorker& worker, std::uint64_t id,
                   std::uint64_t lineage);

// For a worker that is on this machine only to be restored. Another machine may have taken the id
// or the name of its old one meanwhile, and then any that has gone will do.
std::optional<HandBackWorker> hand_back(const FleetRecord& record, const RecordedWorker& worker,
                                        std::string_view old_home);

}  // namespace hearsay
