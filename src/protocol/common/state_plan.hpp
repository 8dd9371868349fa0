// The part of the memory bounds that holds, published state and fetches take.
//
// Published state is no part of the least that a machine needs. Where the bounds have no room for
// it, the machine keeps no copies and its workers cannot publish, but they can still hold and
// fetch.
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
  // For a machine with so many workers. `fixed` is of shared memory that already exists, or null.
  StatePlan(const Fleet& fleet, std::size_t residents, const StateGeometry* fixed = nullptr);

  [[nodiscard]] StateGeometry geometry() const;
  // A mailbox's buffers. Without them it still has the ends of their pages.
  [[nodiscard]] std::size_t mailbox_bytes() const;
  // These two are besides mailboxes and the view.
  [[nodiscard]] std::size_t worker_bytes() const;
  [[nodiscard]] std::size_t agent_bytes(std::size_t columns) const;
  // The store has room for the newest versions of the machine's workers and of its share of the
  // others, and a part of `agent_memory` for earlier incarnations.
  [[nodiscard]] std::size_t store_blocks() const;
  [[nodiscard]] std::size_t own_store_blocks() const;

  bool keeps_state = false;
  std::size_t blocks_in_use = 0;  // A store gives its memory back only once it is empty.

 private:
  StateGeometry geometry_;
  bool is_fixed_ = false;
  std::size_t residents_;
  std::size_t guests_;  // Other machines' workers whose copies must fit.
  std::size_t machines_;
  std::size_t spare_bytes_;
};

}  // namespace hearsay
