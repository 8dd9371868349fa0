#include "protocol/common/state_plan.hpp"

#include "ipc/view.hpp"

namespace hearsay {
namespace {

// The agent's heap: for a block of the store, a subject's table of copies, each keeper's claim
// about a subject, another machine, and a desk's open searches.
constexpr std::size_t kStoreBlockHeapBytes = 512;
constexpr std::size_t kCopyTableBytes = 736;
constexpr std::size_t kOwnClaimBytes = 48;
constexpr std::size_t kPeerBytes = 4 << 10;
constexpr std::size_t kSearchesBytes = kDeskPlaces * 384;
// Clients take turns at the desks, so these bound only how many fetch at the same instant.
constexpr std::size_t kMostFetchDesks = 10;
constexpr std::size_t kMostSnapshotDesks = 32;

}  // namespace

StatePlan::StatePlan(const Fleet& fleet, std::size_t residents, const StateGeometry* fixed)
    : geometry_{.max_state_bytes = static_cast<std::uint32_t>(fleet.settings.max_state_bytes)},
      residents_(residents),
      machines_(fleet.machines.size()),
      spare_bytes_(fleet.settings.agent_memory / 32) {
  const auto workers =
      static_cast<std::size_t>(std::ranges::count(fleet.workers, false, &WorkerEntry::retired));
  const auto machines =
      std::max<std::size_t>(1, std::ranges::count(fleet.machines, false, &MachineEntry::retired));
  // Twice the mean, and once more for when a third of the machines are gone.
  guests_ =
      std::min(workers - std::min(workers, residents), 3 * ((workers + machines - 1) / machines));

  // A snapshot's speed is its desks' room for each round trip.
  const std::size_t desk = geometry_.desk_bytes();
  const std::size_t affordable = std::max<std::size_t>(1, fleet.settings.agent_memory / 64 / desk);
  const std::size_t for_fetches = std::min({residents + 2, kMostFetchDesks, affordable});
  const std::size_t for_snapshots =
      std::min({workers / 16 + 1, fleet.settings.worker_memory / 16 / desk, kMostSnapshotDesks,
                affordable - for_fetches});
  geometry_.snapshot_desks = static_cast<std::uint16_t>(for_snapshots);
  geometry_.desks = static_cast<std::uint16_t>(for_fetches + for_snapshots);
  is_fixed_ = fixed != nullptr;
  if (fixed != nullptr) geometry_ = *fixed;
}

StateGeometry StatePlan::geometry() const {
  return keeps_state || is_fixed_ ? geometry_ : StateGeometry{geometry_.max_state_bytes, 1, 0};
}

std::size_t StatePlan::mailbox_bytes() const {
  return keeps_state ? 2 * geometry_.area_bytes() : 4096;
}

// The one desk that every machine has is counted with the process itself.
std::size_t StatePlan::worker_bytes() const {
  return geometry().snapshot_desks * geometry_.desk_bytes();
}

std::size_t StatePlan::agent_bytes(std::size_t columns) const {
  const std::size_t always =
      std::max(store_blocks(), blocks_in_use) * (kStoreBlockBytes + kStoreBlockHeapBytes) +
      columns * residents_ * kOwnClaimBytes +
      (geometry().desks - 1U) * (geometry_.desk_bytes() + kSearchesBytes);
  if (!keeps_state) return always;
  return always + geometry_.max_state_bytes + machines_ * kPeerBytes +
         columns * (kCopyTableBytes + kOwnClaimBytes);
}

std::size_t StatePlan::store_blocks() const {
  if (!keeps_state) return 0;
  const std::size_t least =
      (residents_ + guests_ + 1) * store_blocks_for(geometry_.max_state_bytes);
  const std::size_t most =
      (kMappingReserve - std::min(kMappingReserve, geometry_.desks_bytes())) / kStoreBlockBytes;
  return std::min(most, least + spare_bytes_ / (kStoreBlockBytes + kStoreBlockHeapBytes));
}

std::size_t StatePlan::own_store_blocks() const {
  return residents_ * store_blocks_for(geometry_.max_state_bytes);
}

}  // namespace hearsay
