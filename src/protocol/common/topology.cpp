#include "protocol/common/topology.hpp"

#include <algorithm>

namespace hearsay {
namespace {

// Each dimension more costs a hop, and saves links, whose number sets the length of a cycle.
constexpr std::size_t kLargestMesh = 16;
constexpr std::size_t kLargestSquare = 64;

std::size_t power(std::size_t base, unsigned exponent) {
  std::size_t result = 1;
  while (exponent-- > 0) result *= base;
  return result;
}

}  // namespace

Topology::Topology(const Fleet& fleet, MachineId self) {
  std::vector<MachineId> live;
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.retired) live.push_back(machine.id);
  }
  if (live.empty()) return;
  dimensions_ = live.size() <= kLargestMesh ? 1 : live.size() <= kLargestSquare ? 2 : 3;

  // A machine's place is its id, so that adding or retiring one moves no other. Only a grid that
  // would be a quarter holes is closed up.
  const bool by_id = dimensions_ > 1 && 4 * live.size() >= 3 * (live.back() + std::size_t{1});
  const auto place_of = [&](MachineId machine) -> std::size_t {
    return by_id ? machine : std::ranges::lower_bound(live, machine) - live.begin();
  };
  std::size_t side = 1;
  while (power(side, dimensions_) <= place_of(live.back())) ++side;
  const std::size_t layers = place_of(live.back()) / power(side, dimensions_ - 1) + 1;
  nominal_links_ = (dimensions_ - 1) * (side - 1) + layers - 1;

  for (const MachineId machine : live) {
    unsigned differences = 0;
    unsigned along = 0;
    for (unsigned dimension = 0; dimension < dimensions_; ++dimension) {
      const std::size_t stride = power(side, dimension);
      if (place_of(machine) / stride % side == place_of(self) / stride % side) continue;
      ++differences;
      along = dimension;
    }
    if (differences != 1) continue;
    neighbours_.push_back(machine);
    neighbour_dimensions_.push_back(along);
  }
}

bool Topology::is_neighbour(MachineId machine) const {
  return std::ranges::binary_search(neighbours_, machine);
}

unsigned Topology::dimension_of(MachineId machine) const {
  const auto found = std::ranges::lower_bound(neighbours_, machine);
  if (found == neighbours_.end() || *found != machine) return dimensions_ - 1;
  return neighbour_dimensions_[found - neighbours_.begin()];
}

}  // namespace hearsay
