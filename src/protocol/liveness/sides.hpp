// Which side of a cut may call its answers reliable.
#pragma once

#include <algorithm>
#include <set>
#include <span>

#include "fleet/fleet.hpp"

namespace hearsay {

// Whether the machines that `is_heard` picks outweigh the rest. Of three or more, no set does
// together with its complement. Of two each does, or neither could report the other's loss.
template <class IsHeard>
bool outweighs_the_rest(std::span<const MachineId> machines, std::span<const MachineId> witnesses,
                        const IsHeard& is_heard) {
  const auto lead = [&](std::span<const MachineId> all) {
    return 2 * std::ranges::count_if(all, is_heard) - std::ssize(all);
  };
  if (const auto by_machines = lead(machines); by_machines != 0) return by_machines > 0;
  if (machines.size() <= 2) return true;
  // That half can change the record, and so replace the other's workers.
  if (const auto by_witnesses = lead(witnesses); by_witnesses != 0) return by_witnesses > 0;
  return is_heard(witnesses.empty() ? machines.front() : witnesses.front());
}

// The same, as if the fleet lacked some.
template <class IsHeard>
bool outweighs_the_rest(std::span<const MachineId> machines, const std::set<MachineId>& uncounted,
                        std::span<const MachineId> witnesses, const IsHeard& is_heard) {
  if (uncounted.empty()) return outweighs_the_rest(machines, witnesses, is_heard);
  std::vector<MachineId> counted;
  std::ranges::set_difference(machines, uncounted, std::back_inserter(counted));
  return outweighs_the_rest(counted, witnesses, is_heard);
}

}  // namespace hearsay
