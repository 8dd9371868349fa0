// What format 1 meant. Disks have it as snapshots of different entries, with the entries since and
// perhaps a vote, and all of those must lead to one record.
#pragma once

#include "protocol/record/changes.hpp"

namespace hearsay::first_format {

// Why it refused a change that a later format may take.
std::optional<ChangeRefusal> own_refusal_of(const FleetRecord& record, const RecordChange& change);

// The id that it gave to a worker for which any would do.
std::size_t next_worker_id(const FleetRecord& record, const AddWorker& change);

// Sets the fields that it lacked, from those that it had and nothing else.
void complete(FleetRecord& record, const RecordNews& news);

}  // namespace hearsay::first_format
