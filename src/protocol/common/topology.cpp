#include "protocol/common/topology.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>

namespace hearsay {
namespace {

std::size_t power(std::size_t base, unsigned exponent) {
  std::size_t result = 1;
  while (exponent-- > 0) result *= base;
  return result;
}

// A place is a number whose digits, in the bases `sides`, are the coordinates. The last has no
// limit, and the places that share it are a layer.
struct Layout {
  // Of the machines that are not retired, in order of id.
  std::vector<std::pair<MachineId, std::size_t>> places;
  std::vector<std::size_t> sides;  // Of a layer.
};

// A machine's place is its id, so that adding or retiring one moves no other. Only a grid that
// would be a quarter holes is closed up.
Layout lay_out_by_id(const std::vector<MachineId>& live, unsigned dimensions) {
  const bool sparse = dimensions == 1 || 4 * live.size() < 3 * (live.back() + std::size_t{1});
  Layout layout;
  for (std::size_t rank = 0; rank < live.size(); ++rank)
    layout.places.emplace_back(live[rank], sparse ? rank : live[rank]);
  std::size_t side = 1;
  while (power(side, dimensions) <= layout.places.back().second) ++side;
  layout.sides.assign(dimensions - 1, side);
  return layout;
}

std::size_t product(const std::vector<std::size_t>& sides) {
  return std::accumulate(sides.begin(), sides.end(), std::size_t{1}, std::multiplies());
}

// Gives each zone whole layers, so that it is a grid in itself, and its traffic need not leave it.
// Layers are sized to fit the zones, since holes leave fewer ways and put more on each relay.
// Zones that are much smaller than a layer would need too many links for that.
void group_by_zone(const Fleet& fleet, Layout& layout) {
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
  const std::size_t side = layout.sides.front();
  const std::size_t total = keeps_holes ? fleet.machines.size() : layout.places.size();
  std::vector<std::size_t> sides(layout.sides.size(), 1);
  for (const auto& [zone, machines] : zones) {
    // Its share of about `side` layers. The quarter keeps zones of nearly one size alike.
    const std::size_t layers =
        std::max<std::size_t>(1, (4 * machines.size() * side / total + 1) / 4);
    while (product(sides) * layers < machines.size()) ++*std::ranges::min_element(sides);
  }
  const std::size_t layer = product(sides);
  std::vector<std::size_t> places(fleet.machines.back().id + std::size_t{1});
  std::size_t next = 0;
  for (const auto& [zone, machines] : zones) {
    for (const MachineId machine : machines) places[machine] = next++;
    next = (next + layer - 1) / layer * layer;
  }
  if (next / layer > 2 * side) return;
  layout.sides = sides;
  for (auto& [machine, place] : layout.places) place = places[machine];
}

}  // namespace

Topology::Topology(const Fleet& fleet, MachineId self, const ShapeTuning& tuning) {
  std::vector<MachineId> live;
  const MachineEntry* own_entry = fleet.machine(self);
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.retired) live.push_back(machine.id);
    elsewhere_[machine.id] = own_entry != nullptr && machine.zone != own_entry->zone;
  }
  if (live.empty()) return;
  for (const std::size_t most : {tuning.largest_mesh, tuning.largest_square, tuning.largest_cube}) {
    if (live.size() <= most) break;
    ++dimensions_;
  }
  Layout layout = lay_out_by_id(live, dimensions_);
  if (dimensions_ > 1) group_by_zone(fleet, layout);

  const unsigned last = dimensions_ - 1;
  const auto coordinates = [&](std::size_t place) {
    std::array<std::size_t, kMaxDimensions> digits{};
    for (unsigned dimension = 0; dimension < last; place /= layout.sides[dimension++])
      digits[dimension] = place % layout.sides[dimension];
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
  nominal_links_ = last_layer;
  for (const std::size_t side : layout.sides) nominal_links_ += side - 1;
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
