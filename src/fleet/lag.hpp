// Whether a fleet file has fallen behind the fleet.
#pragma once

#include <algorithm>

#include "fleet/fleet.hpp"

namespace hearsay {

// Whether it lacks an addition, a move or a retirement among these, or a machine's edit. Those that
// joined by themselves do not count, since no file keeps up with them.
inline bool is_out_of_date(const Fleet& file, const auto& machines, const auto& workers) {
  const auto lacks = [](const auto* line, const auto& known, auto count) {
    return !known.joined &&
           (line == nullptr || line->*count < known.*count || (known.retired && !line->retired));
  };
  const auto lacks_machine = [&](const MachineEntry& known) {
    return lacks(file.machine(known.id), known, &MachineEntry::edits);
  };
  const auto lacks_worker = [&](const WorkerEntry& known) {
    return lacks(file.worker(known.id), known, &WorkerEntry::moves);
  };
  return std::ranges::any_of(machines, lacks_machine) || std::ranges::any_of(workers, lacks_worker);
}

}  // namespace hearsay
