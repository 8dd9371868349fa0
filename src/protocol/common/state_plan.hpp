// The part of the memory bounds that holds, published state and fetches take.
#pragma once

#include "fleet/fleet.hpp"
#include "ipc/desks.hpp"

namespace hearsay {

inline constexpr std::size_t kStoreBlockBytes = 4096;
inline constexpr std::size_t kStoreBlockHeaderBytes = 40;

constexpr std::size_t store_blocks_for(std::size_t state_bytes) {
  constexpr std::size_t kRoom = kStoreBlockBytes - kStoreBlockHeaderBytes;
  return std::max<std::size_t>(1, (state_bytes + kRoom - 1) / kRoom);
}

class StatePlan {
 public:
  // For a machine with so many workers.
  StatePlan(const Fleet& fleet, std::size_t residents);

  [[nodiscard]] const StateGeometry& geometry() const { return geometry_; }
  // Besides its mailbox and the view.
  [[nodiscard]] std::size_t worker_bytes() const;
  [[nodiscard]] std::size_t agent_bytes(std::size_t columns) const;
  // The store has room for the newest versions of the machine's workers and of its share of the
  // others, and a part of `agent_memory` for earlier incarnations. It never gives memory back, so
  // that part does not depend on what else the fleet needs.
  [[nodiscard]] std::size_t store_blocks() const;
  [[nodiscard]] std::size_t own_store_blocks() const;

 private:
  StateGeometry geometry_;
  std::size_t residents_;
  std::size_t guests_;  // Other machines' workers whose copies must fit.
  std::size_t machines_;
  std::size_t spare_bytes_;
};

}  // namespace hearsay
