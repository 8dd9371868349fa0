#include "fleet/amendment.hpp"

#include <algorithm>

namespace hearsay {
namespace {

template <class Entry>
void put_entries(std::vector<Entry>& all, const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    const auto place = std::ranges::lower_bound(all, entry.id, {}, &Entry::id);
    if (place != all.end() && place->id == entry.id) {
      *place = entry;
      continue;
    }
    const auto index = place - all.begin();
    // Doubling would take a large fleet past the memory plan.
    if (all.size() == all.capacity()) all.reserve(all.size() + all.size() / 8 + 1);
    all.insert(all.begin() + index, entry);
  }
}

template <class Entry>
void erase_entries(std::vector<Entry>& all, const std::vector<Entry>& entries) {
  std::erase_if(all, [&](const Entry& entry) {
    return std::ranges::binary_search(entries, entry.id, {}, &Entry::id);
  });
}

}  // namespace

Amendment replaced_by(const Amendment& amendment, const Fleet& fleet) {
  Amendment replaced{.planned_machines = fleet.planned_machines};
  for (const MachineEntry& entry : amendment.machines) {
    if (const MachineEntry* old = fleet.machine(entry.id)) replaced.machines.push_back(*old);
  }
  for (const WorkerEntry& entry : amendment.workers) {
    if (const WorkerEntry* old = fleet.worker(entry.id)) replaced.workers.push_back(*old);
  }
  return replaced;
}

void amend(Fleet& fleet, const Amendment& amendment) {
  put_entries(fleet.machines, amendment.machines);
  put_entries(fleet.workers, amendment.workers);
  fleet.planned_machines = amendment.planned_machines;
}

void take_back(Fleet& fleet, const Amendment& amendment, const Amendment& replaced) {
  erase_entries(fleet.machines, amendment.machines);
  erase_entries(fleet.workers, amendment.workers);
  amend(fleet, replaced);
}

}  // namespace hearsay
