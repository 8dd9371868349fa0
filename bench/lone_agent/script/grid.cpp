#include "bench/lone_agent/script/grid.hpp"

#include <queue>

#include "bench/lone_agent/options.hpp"

namespace hearsay::lone {

Grid::Grid(const Fleet& fleet) : places_(fleet.machines.size()) {
  const ShapeTuning shape = tuning_in_force().network.shape;
  constexpr std::uint8_t kWithinZone = 1;
  constexpr std::uint8_t kBetweenZones = 33;
  for (const MachineEntry& machine : fleet.machines) {
    const Topology topology(fleet, machine.id, shape);
    for (const MachineId other : topology.neighbours()) {
      places_[machine.id].edges.push_back(
          {other, fleet.machine(other)->zone == machine.zone ? kWithinZone : kBetweenZones});
    }
  }
  for (const LinkStates::Edge link : places_[kReal].edges)
    add_neighbour(link, Topology(fleet, link.to, shape));
  lengths_.clear();
}

const std::vector<Grid::Length>& Grid::lengths_from(MachineId origin) {
  std::vector<Length>& lengths = lengths_[origin];
  if (!lengths.empty()) return lengths;
  lengths.assign(places_.size(), std::numeric_limits<Length>::max());
  lengths[origin] = 0;
  for (std::queue<MachineId> improved({origin}); !improved.empty(); improved.pop()) {
    for (const LinkStates::Edge edge : places_[improved.front()].edges) {
      const Length length = lengths[improved.front()] + length_of(edge);
      if (length >= lengths[edge.to]) continue;
      lengths[edge.to] = length;
      improved.push(edge.to);
    }
  }
  return lengths;
}

void Grid::add_neighbour(LinkStates::Edge link, const Topology& topology) {
  const std::vector<Length>& from_real = lengths_from(kReal);
  const std::vector<Length>& from_there = lengths_from(link.to);
  // As in `Routes::last_hop`: of its links on cheapest ways, the first by dimension.
  std::vector<LinkStates::Edge> edges = places_[link.to].edges;
  std::ranges::stable_sort(edges, std::greater(),
                           [&](LinkStates::Edge edge) { return topology.dimension_of(edge.to); });
  std::vector<MachineId> sources(places_.size(), link.to);
  for (const LinkStates::Edge edge : edges) {
    const std::vector<Length>& onward = lengths_from(edge.to);
    for (std::size_t machine = 0; machine < places_.size(); ++machine) {
      if (length_of(edge) + onward[machine] == from_there[machine]) sources[machine] = edge.to;
    }
  }
  for (std::size_t machine = 0; machine < places_.size(); ++machine) {
    Place& place = places_[machine];
    place.hops = from_real[machine] % kHopLimit;
    if (length_of(link) + from_there[machine] == from_real[machine])
      place.entrances.push_back(link.to);
    if (machine != kReal && length_of(link) + from_real[machine] == from_there[machine])
      place.relayed_for.push_back(link.to);
    if (sources[machine] == kReal) place.subscribers.push_back(link.to);
    arriving_[link.to][topology.dimension_of(sources[machine])].add(
        static_cast<MachineId>(machine));
  }
}

}  // namespace hearsay::lone
