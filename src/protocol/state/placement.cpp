#include "protocol/state/placement.hpp"

#include <xxhash.h>

#include "protocol/common/state_plan.hpp"

namespace hearsay {
namespace {

// Machines with neighbouring ids often share a rack, so the ring is not in order of id.
std::uint64_t ring_order(MachineId machine) { return XXH3_64bits(&machine, sizeof machine); }

}  // namespace

void Placement::follow_machines() {
  ring_.clear();
  has_short_lived_ = false;
  std::map<std::string_view, std::size_t> zones;
  for (const RecordedMachine& machine : record().machines) {
    if (machine.retired) continue;
    const std::size_t zone = zones.emplace(machine.zone, zones.size()).first->second;
    ring_.push_back({ring_order(machine.id), machine.id, zone});
    has_short_lived_ |= machine.short_lived;
  }
  zones_ = zones.size();
  std::ranges::sort(ring_, {}, &Place::order);
  review_anchors();
}

std::size_t Placement::place_of(MachineId home) const {
  const auto next = std::ranges::lower_bound(ring_, ring_order(home), {}, &Place::order);
  return next != ring_.end() ? static_cast<std::size_t>(next - ring_.begin()) : 0;
}

void Placement::review_anchors() {
  if (!has_short_lived_) return;
  bool has_changed = false;
  for (Place& place : ring_) {
    const RecordedMachine& machine = *record().machines.find(place.machine);
    const bool can_anchor = !machine.short_lived && can_keep(machine.id);
    has_changed |= std::exchange(place.can_anchor, can_anchor) != can_anchor;
    has_changed |= std::exchange(place.workers, machine.workers) != machine.workers;
  }
  if (has_changed) assign_anchors();
}

// The next round the ring that has room, and in another zone if any such has.
void Placement::assign_anchors() {
  std::vector<std::pair<const Place*, std::size_t>> rooms;
  for (const Place& place : ring_) {
    if (place.can_anchor) rooms.emplace_back(&place, most_anchored(context_.fleet.settings));
  }
  std::size_t next = 0;
  for (Place& place : ring_) {
    place.anchor = place.can_anchor ? &place : nullptr;
    next += place.can_anchor ? 1 : 0;
    for (std::size_t step = 0; step < 2 * rooms.size() && place.anchor == nullptr; ++step) {
      auto& [anchor, room] = rooms[(next + step) % rooms.size()];
      if (room < place.workers || (step < rooms.size() && anchor->zone == place.zone)) continue;
      room -= place.workers;
      place.anchor = anchor;
    }
  }
}

std::size_t Placement::count_unanchored() const {
  if (!has_short_lived_) return 0;
  const auto is_short_lived = [&](MachineId one) {
    return record().machines.find(one)->short_lived;
  };
  return std::ranges::count_if(record().workers, [&](const RecordedWorker& worker) {
    return !worker.retired && worker.set.size != 0 &&
           std::ranges::all_of(worker.set.members(), is_short_lived);
  });
}

CopySet Placement::set_of(WorkerId subject) const {
  const RecordedWorker* worker = record().workers.find(subject);
  return worker != nullptr ? worker->set : CopySet{};
}

EntryNumber Placement::marked_term(WorkerId subject) const {
  const RecordedWorker* worker = record().workers.find(subject);
  if (worker == nullptr) return 0;
  return worker->set.term != 0 ? worker->set.term : worker->revision;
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
  const bool is_current = entry != nullptr && roster_.life(subject).stay <= entry->moves;
  return is_current ? entry->machine : roster_.life(subject).machine;
}

Placement::Machines Placement::earlier_homes(WorkerId subject) const {
  const RecordedWorker* worker = record().workers.find(subject);
  if (worker == nullptr || worker->retired || worker->moves == worker->first_moves) return {};
  Machines homes =
      around(worker->machine, [&](MachineId one) { return can_keep(one) && has_route(one); });
  if (homes.count == wanted()) homes = {};
  if (record().is_held(*worker)) homes.push(*worker->held_by);
  return homes;
}

Placement::Machines Placement::around(MachineId home, const Test& usable) const {
  if (ring_.empty()) return {};
  const std::size_t start = place_of(home);
  Machines machines{};
  FixedList<std::size_t, kSetSize> zones{};
  const auto has = [](const auto& list, auto item) {
    return std::ranges::count(list.span(), item) != 0;
  };
  const auto take = [&](const Place& place) {
    if (has(machines, place.machine) || !usable(place.machine)) return false;
    machines.push(place.machine);
    if (!has(zones, place.zone)) zones.push(place.zone);
    return true;
  };
  if (const Place& first = ring_[start]; first.anchor != nullptr) {
    bool is_anchored = (take(first) && first.can_anchor) || take(*first.anchor);
    for (std::size_t step = 1; step < ring_.size() && !is_anchored; ++step) {
      const Place& place = ring_[(start + step) % ring_.size()];
      is_anchored = place.can_anchor && take(place);
    }
  }
  for (const bool new_zones_only : {true, false}) {
    for (std::size_t step = 0; step < ring_.size() && machines.count < wanted(); ++step) {
      if (new_zones_only && zones.count == zones_) break;
      const Place& place = ring_[(start + step) % ring_.size()];
      if (!new_zones_only || !has(zones, place.zone)) take(place);
    }
  }
  return machines;
}

bool Placement::can_keep(MachineId machine) const {
  const RecordedMachine* entry = record().machines.find(machine);
  return entry != nullptr && !entry->retired && entry->admitted != 0 && is_present(machine) &&
         !context_.failing_disks[machine];
}

bool Placement::may_be_restarting(MachineId machine) const {
  const RecordedMachine* entry = record().machines.find(machine);
  const Time heard_at = std::max(roster_.heard_at(machine), context_.awake_since);
  // One that has said nothing is more likely lost, and a crashed agent is soon started again.
  const Time longest = context_.tuning.logs.member_grace;
  const auto stop = stopping_at_.find(machine);
  const bool has_told =
      stop != stopping_at_.end() && roster_.heard_at(machine) - stop->second < longest;
  const Time grace = has_told ? longest : context_.tuning.state.slow_after;
  return entry != nullptr && !entry->retired && !(is_present(machine) && has_route(machine)) &&
         context_.now - heard_at < grace;
}

void Placement::note_pulling(MachineId machine, WorkerId subject) {
  const Time kept_for = context_.tuning.state.slow_rest.second;
  if (context_.now - pulling_pruned_at_ > kept_for) {
    pulling_pruned_at_ = context_.now;
    std::erase_if(pulling_at_,
                  [&](const auto& one) { return context_.now - one.second > kept_for; });
  }
  pulling_at_[{machine, subject}] = context_.now;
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

std::size_t Placement::count_lately_slow() const {
  const Time lately = context_.now - 8 * context_.tuning.state.slow_rest.first;
  return std::ranges::count_if(passed_over_, [&](const auto& one) {
    return one.second.fault == Fault::is_slow && one.second.until > lately && is_present(one.first);
  });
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
