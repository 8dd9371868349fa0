// Tells the machines that have been scaled in from those that are lost.
#pragma once

#include <algorithm>
#include <functional>
#include <hearsay/observer.hpp>
#include <map>

namespace hearsay::http {

// Those that are unheard, are no witnesses, and have workers, all of them excused. In order of id.
inline std::vector<MachineId> excused_machines(Queries& queries, const Status& status) {
  std::map<MachineId, std::optional<bool>> all_excused;
  for (const MachineStatus& machine : status.machines) {
    if (!machine.heard && !machine.witness) all_excused[machine.machine];
  }
  if (all_excused.empty()) return {};
  for (const Member& member : queries.members()) {
    if (const auto found = all_excused.find(member.machine); found != all_excused.end())
      found->second = found->second.value_or(true) && queries.presence(member.id).is_excused();
  }
  std::vector<MachineId> excused;
  for (const auto& [machine, verdict] : all_excused) {
    if (verdict.value_or(false)) excused.push_back(machine);
  }
  return excused;
}

// The other unheard machines, in order of id.
inline std::vector<MachineStatus> lost_machines(Queries& queries, const Status& status) {
  const std::vector<MachineId> excused = excused_machines(queries, status);
  std::vector<MachineStatus> lost = status.machines;
  std::erase_if(lost, std::mem_fn(&MachineStatus::heard));
  // The list is a moment older than the count, so after a start it has machines that are heard.
  const bool is_behind = lost.size() + status.coverage.machines_heard > status.coverage.machines;
  std::erase_if(lost, [&](const MachineStatus& one) {
    return (is_behind && one.unheard_for == kUnknownAge) ||
           std::ranges::binary_search(excused, one.machine);
  });
  return lost;
}

}  // namespace hearsay::http
