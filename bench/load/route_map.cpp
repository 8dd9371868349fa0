#include "bench/load/route_map.hpp"

#include <algorithm>

#include "protocol/common/topology.hpp"

namespace hearsay::bench {
namespace {

using Neighbours = std::vector<std::vector<MachineId>>;

// For each machine, the first of its neighbours that is nearer to `to`, as an agent chooses.
std::vector<MachineId> next_hops_to(MachineId to, const Neighbours& neighbours) {
  constexpr std::size_t kUnreached = SIZE_MAX;
  std::vector<std::size_t> distance(neighbours.size(), kUnreached);
  std::vector<MachineId> next_hops(neighbours.size(), to);
  std::vector<MachineId> reached{to};
  distance[to] = 0;
  for (std::size_t index = 0; index < reached.size(); ++index) {
    const MachineId from = reached[index];
    const auto nearer = std::ranges::find_if(
        neighbours[from], [&](MachineId other) { return distance[other] < distance[from]; });
    if (nearer != neighbours[from].end()) next_hops[from] = *nearer;
    for (const MachineId other : neighbours[from]) {
      if (distance[other] != kUnreached) continue;
      distance[other] = distance[from] + 1;
      reached.push_back(other);
    }
  }
  return next_hops;
}

}  // namespace

RouteMap::RouteMap(const Fleet& fleet) {
  Neighbours neighbours;
  for (const MachineEntry& machine : fleet.machines) {
    const Topology topology(fleet, machine.id);
    std::ranges::stable_sort(neighbours.emplace_back(topology.neighbours()), {},
                             [&](MachineId other) { return topology.dimension_of(other); });
  }
  for (const MachineEntry& machine : fleet.machines) {
    next_hops_.push_back(next_hops_to(machine.id, neighbours));
  }
}

bool RouteMap::crosses(MachineId from, MachineId to, std::span<const MachineId> relays) const {
  for (MachineId at = next_hop(from, to); at != to; at = next_hop(at, to)) {
    if (std::ranges::find(relays, at) != relays.end()) return true;
  }
  return false;
}

}  // namespace hearsay::bench
