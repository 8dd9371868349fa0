#include "http/worker_figures.hpp"

#include <algorithm>

namespace hearsay::http {

std::vector<MachineId> exported_machines(const Status& status) {
  const auto& machines = status.machines;
  const auto self = std::ranges::find(machines, status.machine, &MachineStatus::machine);
  if (status.state != AgentState::running || self == machines.end()) return {};
  std::vector<MachineId> exported{status.machine};
  for (std::size_t back = 1; back < machines.size(); ++back) {
    const MachineStatus& other =
        machines[(self - machines.begin() + machines.size() - back) % machines.size()];
    if (other.heard && other.serves_metrics) break;
    if (other.heard || status.coverage.reliable || self->witness) exported.push_back(other.machine);
  }
  std::ranges::sort(exported);
  return exported;
}

std::vector<WorkerFigures> worker_figures(Queries& queries, const Status& status) {
  const std::vector<MachineId> machines = exported_machines(status);
  const std::vector<CrashLoop> loops = queries.health().crash_loops;
  std::vector<WorkerFigures> figures;
  for (Member& member : queries.members()) {
    if (!std::ranges::binary_search(machines, member.machine)) continue;
    const WorkerId id = member.id;
    figures.push_back({std::move(member), queries.presence(id),
                       std::ranges::binary_search(loops, id, {}, &CrashLoop::worker)});
  }
  return figures;
}

}  // namespace hearsay::http
