// Whether the agents of a calm fleet have come to one layout of the grid.
#pragma once

#include "sim/checks/tally.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {

// Waits for as long as a change of layout may take. Fails with `shape` unless every machine then
// has each link that its record calls for. The fleet began with `founded_with` machines.
void require_one_shape(Site& site, std::size_t founded_with, Tally& tally);

}  // namespace hearsay::sim
