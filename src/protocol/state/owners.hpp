// Whose copies a column stands for.
#pragma once

#include "protocol/record/fleet_record.hpp"

namespace hearsay {

// By the record, or else by the fleet in force. `kAnyOwner` if no worker is known to have it.
inline Owner owner_of_column(const FleetRecord& record, const Fleet& fleet, WorkerId column) {
  if (const RecordedWorker* worker = record.workers.find(column)) return worker->owner;
  const WorkerEntry* listed = fleet.worker(column);
  return listed != nullptr ? owner_of(*listed) : kAnyOwner;
}

}  // namespace hearsay
