#include "protocol/common/topology.hpp"

#include <algorithm>
#include <array>
#include <map>

namespace hearsay {
namespace {

std::size_t power(std::size_t base, unsigned exponent) {
  std::size_t result = 1;
  while (exponent-- > 0) result *= base;
  return result;
}

// A place is a number whose digits in base `side` are the coordinates. The last has no limit, and
// the places that share it are a layer.
struct Layout {
  // Of the machines that are not retired, in order of id.
  std::vector<std::pair<MachineId, std::size_t>> places;
  std::size_t side = 1;
};

// A machine's place is its id, so that adding or retiring one moves no other. Only a grid that
// would be a quarter holes is closed up.
Layout lay_out_by_id(const std::vector<MachineId>& live, unsigned dimensions) {
  const bool sparse = dimensions == 1 || 4 * live.size() < 3 * (live.back() + std::size_t{1});
  Layout layout;
  for (std::size_t rank = 0; rank < live.size(); ++rank)
    layout.places.emplace_back(live[rank], sparse ? rank : live[rank]);
  while (power(layout.side, dimensions) <= layout.places.back().second) ++layout.side;
  return layout;
}

// Gives each zone whole layers, so that it is a grid in itself, and its traffic need not leave it.
// Zones that are much smaller than a layer would need too many links for that.
void group_by_zone(const Fleet& fleet, unsigned dimensions, Layout& layout) {
  const auto is_elsewhere = [&](const MachineEntry& machine) {
    return machine.zone != fleet.machines.front().zone;
  };
  if (std::ranges::none_of(fleet.machines, is_elsewhere)) return;
  const bool keeps_holes = 4 * layout.places.size() >= 3 * fleet.machines.size();
  std::map<std::string_view, std::vector<MachineId>> zones;
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.retired || keeps_holes) zones[machine.zone].push_back(machine.id);
  }
  if (zones.size() == 1) return;
  const std::size_t layer = power(layout.side, dimensions - 1);
  std::map<MachineId, std::size_t> places;
  std::size_t next = 0;
  for (const auto& [zone, machines] : zones) {
    for (const MachineId machine : machines) places[machine] = next++;
    next = (next + layer - 1) / layer * layer;
  }
  if (next / layer > 2 * layout.side) return;
  for (auto& [machine, place] : layout.places) place = places[machine];
}

}  // namespace

Topology::Topology(const Fleet& fleet, MachineId self, const ShapeTuning& tuning) {
  std::vector<MachineId> live;
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.retired) live.push_back(machine.id);
  }
  if (live.empty()) return;
  for (const std::size_t most : {tuning.largest_mesh, tuning.largest_square, tuning.largest_cube}) {
    if (live.size() <= most) break;
    ++dimensions_;
  }
  Layout layout = lay_out_by_id(live, dimensions_);
  if (dimensions_ > 1) group_by_zone(fleet, dimensions_, layout);

  const unsigned last = dimensions_ - 1;
  const auto coordinates = [&](std::size_t place) {
    std::array<std::size_t, kMaxDimensions> digits{};
    for (unsigned dimension = 0; dimension < last; ++dimension, place /= layout.side)
      digits[dimension] = place % layout.side;
    digits[last] = place;
    return digits;
  };
  // A retired machine has no place of its own, and takes the next one's.
  const auto own = std::ranges::lower_bound(layout.places, std::pair(self, std::size_t{0}));
  const auto here = coordinates(own != layout.places.end() ? own->second : 0);
  std::size_t last_layer = 0;
  for (const auto& [machine, place] : layout.places) {
    const auto there = coordinates(place);
    last_layer = std::max(last_layer, there[last]);
    unsigned differences = 0;
    unsigned along = 0;
    for (unsigned dimension = 0; dimension < dimensions_; ++dimension) {
      if (there[dimension] == here[dimension]) continue;
      ++differences;
      along = dimension;
    }
    if (differences != 1) continue;
    neighbours_.push_back(machine);
    neighbour_dimensions_.push_back(along);
  }
  nominal_links_ = last * (layout.side - 1) + last_layer;
}

bool Topology::is_neighbour(MachineId machine) const {
  return std::ranges::binary_search(neighbours_, machine);
}

unsigned Topology::dimension_of(MachineId machine) const {
  const auto found = std::ranges::lower_bound(neighbours_, machine);
  if (found == neighbours_.end() || *found != machine) return kMaxDimensions;
  return neighbour_dimensions_[found - neighbours_.begin()];
}

}  // namespace hearsay
