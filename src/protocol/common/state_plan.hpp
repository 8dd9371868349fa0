// The part of the memory bounds that holds, published state and fetches take. Copies are on disk,
// so this does not grow with what is kept.
#pragma once

#include "ipc/desks.hpp"
#include "ipc/state.hpp"
#include "protocol/common/census.hpp"

namespace hearsay {

// The agent's heap for a kept version, besides its bytes: where it lies, and who else has it.
constexpr std::size_t version_index_bytes(const StateGeometry& geometry) {
  return 1024 + geometry.max_state_bytes / 512;
}

// The most workers of other machines that one lasting machine is the anchor of. Their index takes
// about a fortieth of its agent's memory.
inline std::size_t most_anchored(const Settings& settings) {
  const StateGeometry geometry{.max_state_bytes =
                                   static_cast<std::uint32_t>(settings.max_state_bytes)};
  return settings.agent_memory / 400 / version_index_bytes(geometry);
}

// Quick clients and slow ones each need a desk of their own.
inline constexpr std::size_t kLeastDesks = 2;

// Lookups at one time for the stamps that keepers hold.
inline constexpr std::size_t kMostVettings = 32;
// Changes of set that one agent makes at a time.
inline constexpr std::size_t kMostSetChanges = 16;
// The keepers that an agent sets aside for each subject whose table is full.
inline constexpr std::size_t kMostSpareKeepers = 2;

// The agent's heap for each subject: those keepers, and what lookups have seen of it.
inline constexpr std::size_t kSubjectNoteBytes =
    kMostSpareKeepers * sizeof(Keeping) + sizeof(Stamp);

class StatePlan {
 public:
  // For a machine with so many workers. `fixed` is of shared memory that already exists, or null.
  StatePlan(const Census& census, std::size_t residents, bool has_buffers,
            const StateGeometry* fixed = nullptr);

  [[nodiscard]] const StateGeometry& geometry() const { return geometry_; }
  // A mailbox's buffers. Without them it still has the ends of their pages.
  [[nodiscard]] std::size_t mailbox_bytes() const;
  // These two are besides mailboxes and the view. The agent's has the least store.
  [[nodiscard]] std::size_t worker_bytes() const;
  [[nodiscard]] std::size_t agent_bytes(std::size_t columns) const;
  // The least memory for the store's index and cache.
  [[nodiscard]] std::size_t store_bytes() const;
  // Those for snapshots go first. False if no more than `kept` are left.
  bool drop_desk(std::size_t kept) {
    if (geometry_.desks <= kept) return false;
    if (geometry_.snapshot_desks != 0) --geometry_.snapshot_desks;
    --geometry_.desks;
    return true;
  }

 private:
  StateGeometry geometry_;
  std::size_t residents_;
  std::size_t guests_;  // Other machines' workers whose copies must fit.
  std::size_t machines_;
};

}  // namespace hearsay
