#include "sim/checks/shape.hpp"

#include "protocol/common/topology.hpp"
#include "protocol/membership/steward.hpp"
#include "sim/checks/health.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

bool is_in_service(const Computer& computer) {
  if (!computer.serving()) return false;
  const MachineEntry* entry =
      computer.agent()->record().current().machines.find(computer.machine());
  return entry != nullptr && !entry->retired;
}

Topology layout_of(const Computer& computer) {
  return {members_of(computer.agent()->record().current()), computer.machine(),
          computer.tuning.network.shape};
}

Complaint misshapen(Site& site) {
  for (const Computer& here : site.computers) {
    if (!is_in_service(here)) continue;
    if (here.agent()->fleet().planned_machines != here.agent()->record().current().planned_machines)
      return fmt::format("c{} plans for another size than its record", here.index());
    const Topology layout = layout_of(here);
    for (const Computer& there : site.computers) {
      const auto leads_there = [&](LinkId link) {
        return site.network.peer_station(link) == &there.station;
      };
      if (is_in_service(there) && layout.is_neighbour(there.machine()) &&
          std::ranges::none_of(here.station.links, leads_there))
        return fmt::format("c{} has no link to c{}", here.index(), there.index());
    }
  }
  return std::nullopt;
}

}  // namespace

void require_one_shape(Site& site, std::size_t founded_with, Tally& tally) {
  const ShapeTuning& tuning = site.computers.front().tuning.network.shape;
  if (!site.timeline.run_until([&] { return !misshapen(site); }, tuning.reshaping + kRecovery,
                               100 * kMillisecond))
    violate("shape", "{}", misshapen(site).value_or(""));
  const auto found = std::ranges::find_if(site.computers, is_in_service);
  if (found == site.computers.end()) return;
  Fleet founded = members_of(found->agent()->record().current());
  founded.planned_machines = founded_with;
  if (Topology(founded, 0, tuning).dimensions() != layout_of(*found).dimensions())
    ++tally.new_shapes;
}

}  // namespace hearsay::sim
