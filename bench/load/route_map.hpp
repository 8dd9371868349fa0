// The routes that messages take while every link is well.
#pragma once

#include <vector>

#include "fleet/fleet.hpp"

namespace hearsay::bench {

class RouteMap {
 public:
  // Every route is one hop.
  RouteMap() = default;
  // Of a fleet whose ids count from 0 with no gaps.
  explicit RouteMap(const Fleet& fleet);

  [[nodiscard]] MachineId next_hop(MachineId from, MachineId to) const {
    return next_hops_.empty() ? to : next_hops_[to][from];
  }
  // Whether any of these relays the route.
  [[nodiscard]] bool crosses(MachineId from, MachineId to, std::span<const MachineId> relays) const;

 private:
  std::vector<std::vector<MachineId>> next_hops_;  // By destination.
};

}  // namespace hearsay::bench
