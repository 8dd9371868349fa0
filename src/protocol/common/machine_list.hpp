// A few machines, in order of id, and their bytes.
#pragma once

#include <set>

#include "fleet/fleet.hpp"
#include "protocol/common/wire.hpp"

namespace hearsay {

using MachineList = std::set<MachineId>;

inline void put_machines(Buffer& out, const MachineList& machines) {
  out.varint(machines.size());
  for (const MachineId machine : machines) out.varint(machine);
}

inline MachineList take_machines(Reader& in) {
  MachineList machines;
  for (std::size_t left = in.below(kMaxMachines + 1); left != 0 && in.ok(); --left)
    machines.insert(take_machine(in));
  return machines;
}

}  // namespace hearsay
