// Changes a few entries of a fleet in place, at a cost that does not depend on its size.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

// Entries, in order of id, that take the places of those with their ids or are added.
struct Amendment {
  std::vector<MachineEntry> machines = {};
  std::vector<WorkerEntry> workers = {};
  std::size_t planned_machines = 0;  // It replaces the fleet's.

  [[nodiscard]] bool is_empty() const { return machines.empty() && workers.empty(); }
};

// The entries that it would replace.
Amendment replaced_by(const Amendment& amendment, const Fleet& fleet);
void amend(Fleet& fleet, const Amendment& amendment);
void take_back(Fleet& fleet, const Amendment& amendment, const Amendment& replaced);

// The entries of a fleet that may differ from the fleet before.
struct FleetNews {
  explicit FleetNews(const Fleet& fleet)
      : machines(fleet.machines), workers(fleet.workers), is_all_new(true) {}
  explicit FleetNews(const Amendment& amendment)
      : machines(amendment.machines), workers(amendment.workers), is_all_new(false) {}

  std::span<const MachineEntry> machines;
  std::span<const WorkerEntry> workers;
  bool is_all_new;  // Then so may the settings, and entries may have gone.
};

}  // namespace hearsay
