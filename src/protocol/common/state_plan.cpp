#include "protocol/common/state_plan.hpp"

#include "ipc/view.hpp"

namespace hearsay {
namespace {

// The agent's heap: for each keeper's claim about a subject, another machine, and a lookup.
constexpr std::size_t kOwnClaimBytes = 48;
constexpr std::size_t kPeerBytes = 384;
constexpr std::size_t kLookupBytes = 1664;
// Clients take turns at the desks, so these bound only how many fetch at the same instant.
constexpr std::size_t kMostFetchDesks = 10;
constexpr std::size_t kMostSnapshotDesks = 96;

// The most that a snapshot adds to its client's resident memory, however many desks it has.
std::size_t most_resident_bytes(const StateGeometry& geometry) {
  return kMostSnapshotDesks * sizeof(Desk) + kResidentAreaBytes + geometry.area_bytes();
}

}  // namespace

StatePlan::StatePlan(const Census& census, std::size_t residents, bool has_buffers,
                     const StateGeometry* fixed)
    : geometry_{.max_state_bytes = static_cast<std::uint32_t>(census.settings.max_state_bytes)},
      residents_(residents),
      machines_(census.machines) {
  const std::size_t workers = census.workers_in_service();
  const auto machines = std::max<std::size_t>(1, census.machines_in_service);
  // Twice the mean, and once more for when a third of the machines are gone.
  guests_ = 3 * ((workers + machines - 1) / machines);
  if (census.has_short_lived) guests_ += most_anchored(census.settings);
  guests_ = std::min(guests_, workers - std::min(workers, residents));

  // A snapshot's speed is its desks' room for each round trip.
  const std::size_t desk = geometry_.desk_bytes();
  const std::size_t affordable = std::max<std::size_t>(1, census.settings.agent_memory / 32 / desk);
  const std::size_t for_fetches = std::min({residents + 2, kMostFetchDesks, affordable});
  const std::size_t worker_share = census.settings.worker_memory / 16;
  const std::size_t mappable =
      most_resident_bytes(geometry_) <= worker_share ? kMostSnapshotDesks : worker_share / desk;
  const std::size_t for_snapshots =
      std::min({workers / 16 + 1, mappable, affordable - for_fetches});
  geometry_.snapshot_desks = static_cast<std::uint8_t>(for_snapshots);
  geometry_.desks = static_cast<std::uint16_t>(for_fetches + for_snapshots);
  geometry_.has_buffers = true;
  if (!has_buffers) geometry_ = {.max_state_bytes = geometry_.max_state_bytes, .desks = 1};
  if (fixed != nullptr) geometry_ = *fixed;
}

std::size_t StatePlan::mailbox_bytes() const {
  return geometry_.has_buffers ? 2 * geometry_.area_bytes() : 4096;
}

// The one desk that every machine has is counted with the process itself.
std::size_t StatePlan::worker_bytes() const {
  return std::min(geometry_.snapshot_desks * geometry_.desk_bytes(),
                  most_resident_bytes(geometry_));
}

std::size_t StatePlan::agent_bytes(std::size_t columns) const {
  const std::size_t claims = columns * residents_ * kOwnClaimBytes;
  if (!geometry_.has_buffers) return claims;
  // Besides the store: a group that is being written, and a version each being taken and read.
  return claims + columns * kSubjectNoteBytes + (kMostVettings + kMostSetChanges) * kLookupBytes +
         (geometry_.desks - 1U) * geometry_.desk_bytes() +
         std::min((geometry_.desks - 1U) * kDeskPlaces, kMostLookups) * kLookupBytes +
         machines_ * kPeerBytes + store_bytes() * 5 / 4 + 4 * geometry_.area_bytes();
}

// Other machines' versions may take half of it for their index, and a quarter for their bytes.
std::size_t StatePlan::store_bytes() const {
  if (!geometry_.has_buffers) return 0;
  const std::size_t index = (residents_ + guests_) * 4 * version_index_bytes(geometry_);
  return std::max(2 * index, 4 * geometry_.area_bytes() + (64 << 10));
}

}  // namespace hearsay
