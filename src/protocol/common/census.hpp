// Sums over a fleet's entries, which an agent keeps up to date as single entries change.
#pragma once

#include "fleet/amendment.hpp"

namespace hearsay {

// All that one machine's memory plan takes from the fleet.
struct Census {
  Census(const Fleet& fleet, MachineId own_id);
  // `fleet` has been amended already.
  void follow(const Fleet& fleet, const Amendment& amendment, const Amendment& replaced);

  [[nodiscard]] std::size_t workers_in_service() const { return workers - retired_workers; }

  Settings settings;
  MachineId machine;
  std::size_t workers = 0;
  std::size_t retired_workers = 0;
  std::size_t own_workers = 0;  // In service.
  std::size_t columns = 0;
  std::size_t long_name_bytes = 0;  // The heap of one copy of the workers' names and groups.
  std::size_t machines = 0;
  std::size_t machines_in_service = 0;
  std::size_t machine_ids = 0;  // One more than the highest.
  std::size_t links = 0;
  bool has_short_lived = false;
  bool is_retired = false;

  friend bool operator==(const Census&, const Census&) = default;

 private:
  void count_machines(const Fleet& fleet);
  void count(const WorkerEntry& worker, int sign);
};

// One more than the highest worker id.
inline std::size_t columns_of(const Fleet& fleet) {
  return fleet.workers.empty() ? 0 : fleet.workers.back().id + std::size_t{1};
}

// Equal for fleets that name the same machines and workers in the same places. It is the sum of its
// entries' digests.
std::uint64_t digest_of(const FleetNews& entries);
inline std::uint64_t digest_of(const Fleet& fleet) { return digest_of(FleetNews(fleet)); }

}  // namespace hearsay
