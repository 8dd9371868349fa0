// A moved worker is never open on two machines, unless the operator has stated that its old one is
// off, or that one has a second computer, which can release it in the first one's name.
#pragma once

#include <set>

#include "sim/checks/lives.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {

class Homes {
 public:
  Homes(const Site& site, Lives& lives) : site_(site), lives_(lives) {}

  // After each step of the computer's agent, once its permits are noticed.
  void check(const Computer& computer);

 private:
  [[nodiscard]] bool is_cloned(MachineId machine) const;
  [[nodiscard]] bool is_excused(const Lifetime& old, const Lifetime& moved) const;

  const Site& site_;
  Lives& lives_;
  std::set<std::pair<WorkerId, std::uint64_t>> forced_moves_;
  std::set<MachineId> written_off_;
};

}  // namespace hearsay::sim
