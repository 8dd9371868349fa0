#include "protocol/state/placement.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

// Machines with neighbouring ids often share a rack, so the ring is not in order of id.
std::uint64_t ring_order(MachineId machine) { return XXH3_64bits(&machine, sizeof machine); }

}  // namespace

void Placement::follow_machines() {
  ring_.clear();
  std::map<std::string_view, std::size_t> zones;
  for (const RecordedMachine& machine : record().machines) {
    if (machine.retired) continue;
    const std::size_t zone = zones.emplace(machine.zone, zones.size()).first->second;
    ring_.push_back({ring_order(machine.id), machine.id, zone});
  }
  zones_ = zones.size();
  std::ranges::sort(ring_, {}, &Place::order);
}

CopySet Placement::set_of(WorkerId subject) const {
  const RecordedWorker* worker = record().workers.find(subject);
  return worker != nullptr ? worker->set : CopySet{};
}

bool Placement::is_named(const CopySet& set, MachineId machine) const {
  const RecordedMachine* entry = record().machines.find(machine);
  return entry != nullptr && entry->admitted != 0 && entry->admitted < set.term &&
         (machine != context_.self || record_.is_named());
}

bool Placement::has_rightful_writer(WorkerId subject) const {
  const RecordedWorker* worker = record().workers.find(subject);
  return worker != nullptr && worker->set.has_writer && worker->set.moves == worker->moves &&
         is_named(worker->set, worker->set.writer);
}

MachineId Placement::home_of(WorkerId subject) const {
  const WorkerEntry* entry = record().workers.find(subject);
  const WorkerEntry* listed = context_.fleet.worker(subject);
  if (entry == nullptr || (listed != nullptr && listed->moves > entry->moves)) entry = listed;
  if (subject >= context_.columns) return entry != nullptr ? entry->machine : context_.self;
  const bool is_current =
      entry != nullptr && roster_.life(subject).incarnation >> kMovesShift <= entry->moves;
  return is_current ? entry->machine : roster_.life(subject).machine;
}

Placement::Machines Placement::around(MachineId home, const Test& usable) const {
  const auto start = static_cast<std::size_t>(
      std::ranges::lower_bound(ring_, ring_order(home), {}, &Place::order) - ring_.begin());
  Machines machines{};
  FixedList<std::size_t, kSetSize> zones{};
  const auto has = [](const auto& list, auto item) {
    return std::ranges::count(list.span(), item) != 0;
  };
  for (const bool new_zones_only : {true, false}) {
    const std::size_t enough = std::min(wanted(), new_zones_only ? zones_ : kSetSize);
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

bool Placement::can_keep(MachineId machine) const {
  const RecordedMachine* entry = record().machines.find(machine);
  return entry != nullptr && !entry->retired && entry->admitted != 0 && is_present(machine) &&
         !context_.failing_disks[machine];
}

// A refusal comes at once, so asking again costs little. Slowness shows only by holding up a save.
void Placement::pass_over(MachineId machine, WorkerId subject, Fault fault) {
  const StateTuning& tuning = context_.tuning.state;
  const auto [least, most] = fault == Fault::is_slow ? tuning.slow_rest : tuning.refusal_rest;
  PassedOver& last = passed_over_[machine];
  if (context_.now >= last.until || last.fault != fault) {
    const bool is_relapse = last.fault == fault && context_.now - last.until < most;
    const Time span = is_relapse ? std::min(4 * last.span, most) : least;
    last = {fault, span, context_.now + span, {}};
    if (fault == Fault::is_slow)
      context_.warn(context_.machine_name(machine) + " is slow to keep published state");
  }
  last.subjects.insert(subject);
}

std::optional<Placement::Fault> Placement::fault_of(MachineId machine, WorkerId subject) const {
  const auto found = passed_over_.find(machine);
  if (found == passed_over_.end() || context_.now >= found->second.until) return std::nullopt;
  // One that has no room for another set can still serve those that it is in.
  const CopySet set = set_of(subject);
  if (std::ranges::count(set.members(), machine) != 0 && !found->second.subjects.contains(subject))
    return std::nullopt;
  return found->second.fault;
}

std::vector<MachineId> Placement::slow_machines() const {
  const StateTuning& tuning = context_.tuning.state;
  std::vector<MachineId> slow;
  for (const auto& [machine, passed] : passed_over_) {
    if (passed.fault == Fault::is_slow && passed.span > tuning.slow_rest.first &&
        context_.now < passed.until + 2 * tuning.change_hold_down && is_present(machine))
      slow.push_back(machine);
  }
  return slow;
}

}  // namespace hearsay
