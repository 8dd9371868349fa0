// Some seeds run a fleet of the level before, and an operator who finalizes it amid the faults.
#pragma once

#include "sim/world/site.hpp"

namespace hearsay::sim {

// One seed in four founds its fleet at the oldest level, and one in eight at the last release's.
Levels levels_for(std::uint64_t seed);

// Half of those seeds run `hearsay fleet finalize` each second, from some time within `span` on.
void plan_upgrade(Site& site, std::uint64_t seed, Time span);

}  // namespace hearsay::sim
