// Which side of a cut may call its answers reliable.
#pragma once

#include <algorithm>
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

}  // namespace hearsay
