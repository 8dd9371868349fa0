#include "protocol/state/membership.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

// In place of the digest of a file that this machine has never had. It is odd, as digests are.
constexpr std::uint64_t kUnseenFile = 3;

}  // namespace

void Membership::follow_fleet() {
  witnesses_ = Witnesses(context_.fleet);
  Buffer members;
  leaving_.clear();
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!machine.retired) members.varint(2U * machine.id + (machine.witness ? 1 : 0));
    if (machine.retired && !has_left(machine)) leaving_.push_back(machine.id);
  }
  digest_ = XXH3_64bits(members.data(), members.size()) | 1;
  if (floors_.settled() == 0) settle();
}

bool Membership::lacks_machine_that_has_run() const {
  return !std::ranges::includes(floors_.accounted_for(), floors_.strangers_to(context_.fleet));
}

bool Membership::are_members_agreed_on() const {
  return floors_.agreed_limit() >= machine_limit() &&
         std::ranges::includes(floors_.accounted_for(), leaving_);
}

Attendance Membership::attendance(const Test& is_here, const Test& counts) const {
  Attendance all;
  for (const MachineEntry& machine : context_.fleet.machines) {
    // An empty disk knows of no other machines than its first file's.
    if (floors_.agreed_limit() != 0 && !is_agreed_on(machine.id)) break;
    if (has_left(machine)) continue;
    ++(counts(machine.id) ? all.here : all.missed);
    if (!is_here(machine.id) && !machine.written_off) all.awaited.insert(machine.id);
  }
  return all;
}

void Membership::put_sets(Buffer& out) const {
  put_machines(out, witnesses_.all());
  put_machines(out, are_witnesses_changing() ? floors_.settled_witnesses() : MachineList{});
  const bool has_agreed = !are_witnesses_changing() && witnesses_.all().contains(context_.self);
  put_machines(out, has_agreed ? MachineList{context_.self} : MachineList{});
  out.varint(floors_.agreed_limit());
}

WitnessSets Membership::take_sets(Reader& in) {
  const MachineList of_file = take_machines(in);
  const MachineList earlier = take_machines(in);
  WitnessSets sets{.in_use = {of_file, earlier}};
  sets.in_use.erase(MachineList{});
  if (MachineList sender = take_machines(in); !sender.empty())
    sets.agreed_by[of_file] = std::move(sender);
  const std::size_t limit = in.below(kMaxMachines + 1);
  if (!in.ok() || limit == 0) return sets;
  // An empty disk's first file may be one that the fleet has yet to agree on.
  const MachineList& agreed = earlier.empty() ? of_file : earlier;
  if (floors_.agreed_limit() == 0 && !agreed.empty() && agreed != floors_.settled_witnesses())
    floors_.settle(kUnseenFile, agreed);
  floors_.agree_on(limit);
  return sets;
}

MachineList Membership::rivals_among(MachineList set, const Test& is_here,
                                     const Test& is_proven) const {
  // A majority has agreed to each of those retirements.
  std::erase_if(set, [&](MachineId one) { return floors_.accounted_for().contains(one); });
  std::vector<MachineId> changed;
  std::ranges::set_symmetric_difference(set, witnesses_.all(), std::back_inserter(changed));
  const auto proven = std::ranges::count_if(set, is_proven);
  if (changed.empty() || 2 * proven > std::ssize(set)) return {};
  // Across one change, half of them will do. But the other half can make a change of its own, so
  // most of the machines must be here too.
  if (changed.size() == 1 && 2 * proven == std::ssize(set)) {
    if (const Attendance machines = attendance(is_here); machines.here > machines.missed) return {};
  }
  // Only the operator can know that a machine is dead.
  std::erase_if(set, [&](MachineId one) {
    const MachineEntry* entry = context_.fleet.machine(one);
    return is_here(one) || (entry != nullptr && entry->written_off);
  });
  return set;
}

MachineList Membership::rivals(const WitnessSets& told, const Test& is_here,
                               const Test& is_proven) const {
  // A machine that was away for a change need not wait for witnesses that may since have gone.
  const auto agreed = told.agreed_by.find(witnesses_.all());
  if (agreed != told.agreed_by.end() && witnesses_.are_most([&](MachineId one) {
        return agreed->second.contains(one) && is_proven(one);
      })) {
    return {};
  }
  MachineList all = rivals_among(floors_.settled_witnesses(), is_here, is_proven);
  for (const MachineList& set : told.in_use) all.merge(rivals_among(set, is_here, is_proven));
  return all;
}

}  // namespace hearsay
