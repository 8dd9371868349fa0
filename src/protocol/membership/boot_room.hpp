// A boot takes the richest mailboxes that fit its workers. If joins then spent what it had given
// up, each boot would step further down, until none fitted.
#pragma once

#include "protocol/common/memory_plan.hpp"

namespace hearsay {

// Whether a boot with that many workers would lose nothing to those that have joined. Fails as
// `check_memory` does.
inline Result<> check_boot_room(const Fleet& fleet, MachineId machine, std::size_t workers) {
  const std::size_t chosen = 1 + std::ranges::count_if(fleet.workers, [&](const WorkerEntry& one) {
                               return one.machine == machine && !one.retired && !one.joined;
                             });
  if (workers <= chosen) return {};
  if (check_side_tracks(fleet, machine, chosen)) return check_side_tracks(fleet, machine, workers);
  return check_memory(fleet, machine, workers, mailboxes_for(fleet, machine, chosen));
}

}  // namespace hearsay
