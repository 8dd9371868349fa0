// Machines that have been scaled in, which the metrics and the dashboard do not count as lost.
#pragma once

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

}  // namespace hearsay::http
