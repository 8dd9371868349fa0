#include "sim/checks/homes.hpp"

#include "protocol/epochs/numbers.hpp"

namespace hearsay::sim {

bool Homes::is_cloned(MachineId machine) const {
  return std::ranges::count(site_.computers, machine, &Computer::machine) > 1;
}

bool Homes::is_excused(const Lifetime& old, const Lifetime& moved) const {
  const auto forced = forced_moves_.upper_bound({old.worker, old.stay});
  if (forced != forced_moves_.end() && *forced <= std::pair(old.worker, moved.stay)) return true;
  return written_off_.contains(old.computer->machine()) || is_cloned(old.computer->machine());
}

void Homes::check(const Computer& computer) {
  for (const WorkerEntry& worker : computer.fleet.workers) {
    if (worker.takes_over) forced_moves_.emplace(worker.id, worker.moves);
  }
  for (const MachineEntry& machine : computer.fleet.machines) {
    if (machine.written_off) written_off_.insert(machine.id);
  }
  // Until the fleet has a record, a machine that has just booted knows of no old home.
  if (!computer.view() || computer.view()->header->record.load().entry == 0) return;
  for (const Lifetime* life : lives_.residents(computer)) {
    if (life->permitted_at != site_.timeline.now()) continue;
    for (const Lifetime* other : lives_.of(life->worker)) {
      if (other->computer->machine() == computer.machine() || other->endpoint == nullptr ||
          other->endpoint->evicted()) {
        continue;
      }
      const auto [old, moved] = std::ranges::minmax(life, other, {}, &Lifetime::incarnation);
      if (is_excused(*old, *moved)) continue;
      violate("two homes", "c{} permits {} while {} is open on c{}", computer.index(),
              life->label(), other->label(), other->computer->index());
    }
  }
}

}  // namespace hearsay::sim
