#include "http/worker_figures.hpp"

#include <algorithm>

#include "http/excused_machines.hpp"

namespace hearsay::http {
namespace {

constexpr std::size_t kMostUnheardInDetail = 8;

std::vector<MachineId> stood_in_for(const Status& status, std::size_t most_unheard) {
  const auto& machines = status.machines;
  const auto self = std::ranges::find(machines, status.machine, &MachineStatus::machine);
  if (status.state != AgentState::running || self == machines.end()) return {};
  const Coverage& coverage = status.coverage;
  const bool stands_in =
      self->witness || coverage.reliable ||
      (coverage.reliable_in_view && 10 * coverage.machines_heard >= coverage.machines);
  std::vector<MachineId> exported{status.machine};
  std::size_t unheard = 0;
  for (std::size_t back = 1; back < machines.size(); ++back) {
    const MachineStatus& other =
        machines[(self - machines.begin() + machines.size() - back) % machines.size()];
    if (other.heard && other.serves_metrics) break;
    if (other.heard || (stands_in && ++unheard <= most_unheard)) exported.push_back(other.machine);
  }
  std::ranges::sort(exported);
  return exported;
}

// A worker can outlast its machine. The next in service then has it.
MachineId heir_of(MachineId machine, std::span<const MachineId> in_service) {
  if (in_service.empty()) return machine;
  const auto next = std::ranges::lower_bound(in_service, machine);
  return next != in_service.end() ? *next : in_service.front();
}

}  // namespace

std::vector<MachineId> exported_machines(const Status& status) {
  return stood_in_for(status, status.machines.size());
}

std::vector<MachineId> machines_in_detail(const Status& status) {
  return stood_in_for(status, kMostUnheardInDetail);
}

MachineFigures machine_figures(Queries& queries, const Status& status,
                               const std::function<std::string(MachineId)>& name_of) {
  MachineFigures figures{.excused = excused_machines(queries, status).size()};
  const std::vector<MachineId> exported = exported_machines(status);
  for (const MachineStatus& lost : lost_machines(queries, status)) {
    if (std::ranges::binary_search(exported, lost.machine))
      figures.unheard.push_back(name_of(lost.machine));
  }
  return figures;
}

FigurePages worker_figures(Queries& queries, const Status& status, MemberPages members) {
  constexpr std::size_t kPage = 128;
  std::vector<WorkerId> loops;
  for (const CrashLoop& loop : queries.health().crash_loops) loops.push_back(loop.worker);
  std::vector<MachineId> in_service;
  in_service.reserve(status.machines.size());
  for (const MachineStatus& one : status.machines) in_service.push_back(one.machine);
  return [&queries, machines = machines_in_detail(status), in_service = std::move(in_service),
          loops = std::move(loops), members = std::move(members)](WorkerId first) {
    std::vector<WorkerFigures> figures;
    for (std::vector<Member> page; figures.empty() && !(page = members(first, kPage)).empty();) {
      first = page.back().id + 1;
      for (Member& member : page) {
        if (!std::ranges::binary_search(machines, heir_of(member.machine, in_service))) continue;
        const WorkerId id = member.id;
        figures.push_back(
            {std::move(member), queries.presence(id), std::ranges::binary_search(loops, id)});
      }
    }
    return figures;
  };
}

}  // namespace hearsay::http
