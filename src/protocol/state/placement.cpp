#include "protocol/state/placement.hpp"

#include <xxhash.h>

#include <map>

namespace hearsay {
namespace {

// Machines with neighbouring ids often share a rack, so the ring is not in order of id.
std::uint64_t ring_order(MachineId machine) { return XXH3_64bits(&machine, sizeof machine); }

}  // namespace

void Placement::follow_fleet() {
  ring_.clear();
  std::map<std::string_view, std::size_t> zones;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.retired) continue;
    const std::size_t zone = zones.emplace(machine.zone, zones.size()).first->second;
    ring_.push_back({ring_order(machine.id), machine.id, zone});
  }
  zones_ = zones.size();
  std::ranges::sort(ring_, {}, &Place::order);
  note_retired(std::exchange(retired_elsewhere_, {}));
}

// One that this file lacks may be in the next, and is not told of again.
void Placement::note_retired(const MachineList& machines) {
  bool is_news = false;
  for (const MachineId machine : machines) {
    const MachineEntry* entry = context_.fleet.machine(machine);
    if (entry == nullptr || !entry->retired) is_news |= retired_elsewhere_.insert(machine).second;
  }
  const auto is_left = [&](const Place& place) { return !is_passed_over(place.machine); };
  if (is_news && std::cmp_less(std::ranges::count_if(ring_, is_left), wanted())) {
    context_.warn(
        "this machine saves no published state until it gets the later fleet file that others "
        "have, which retires too many of the machines in its own");
  }
}

// Even if too few are left to save anything. It can be accounted for while this machine is away,
// and no other keeper need know of that.
bool Placement::is_passed_over(MachineId machine) const {
  return floors_.accounted_for().contains(machine) || retired_elsewhere_.contains(machine);
}

bool Placement::is_home(WorkerId subject) const {
  const WorkerEntry* entry = context_.fleet.worker(subject);
  return entry != nullptr && home_of(subject) == context_.self &&
         !context_.stays.is_outdated(*entry);
}

MachineId Placement::home_of(WorkerId subject) const {
  const WorkerEntry* entry = context_.fleet.worker(subject);
  if (subject >= context_.columns) return entry != nullptr ? entry->machine : context_.self;
  const bool is_file_current =
      entry != nullptr && roster_.life(subject).incarnation >> kMovesShift <= entry->moves;
  return is_file_current ? entry->machine : roster_.life(subject).machine;
}

bool Placement::may_answer(MachineId machine, Time since) const {
  return is_present(machine) &&
         (has_route(machine) || context_.now - context_.awake_since < kHeardWithin ||
          context_.now - since < context_.tuning.state.route_timeout);
}

Placement::Machines Placement::of(WorkerId subject,
                                  const std::function<bool(MachineId)>& usable) const {
  const auto start = static_cast<std::size_t>(
      std::ranges::lower_bound(ring_, ring_order(home_of(subject)), {}, &Place::order) -
      ring_.begin());
  Machines machines{};
  FixedList<std::size_t, kCopies> zones{};
  const auto has = [](const auto& list, auto item) {
    return std::ranges::count(list.span(), item) != 0;
  };
  for (const bool new_zones_only : {true, false}) {
    const std::size_t enough = std::min(wanted(), new_zones_only ? zones_ : kCopies);
    for (std::size_t step = 0; step < ring_.size() && machines.count < enough; ++step) {
      const Place& place = ring_[(start + step) % ring_.size()];
      if (new_zones_only ? has(zones, place.zone) : has(machines, place.machine)) continue;
      if (!usable(place.machine)) continue;
      machines.push(place.machine);
      zones.push(place.zone);
    }
  }
  return machines;
}

}  // namespace hearsay
