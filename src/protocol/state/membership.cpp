#include "protocol/state/membership.hpp"

#include <xxhash.h>

namespace hearsay {

void Membership::follow_fleet() {
  witnesses_ = Witnesses(context_.fleet);
  Buffer members;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!machine.retired) members.varint(2U * machine.id + (machine.witness ? 1 : 0));
  }
  digest_ = XXH3_64bits(members.data(), members.size()) | 1;
  if (floors_.settled() == 0) settle();
}

bool Membership::is_in_doubt() const {
  return is_changing() ||
         !std::ranges::includes(floors_.accounted_for(), floors_.strangers_to(context_.fleet));
}

void Membership::put_sets(Buffer& out) const {
  put_machines(out, witnesses_.all());
  put_machines(out, are_witnesses_changing() ? floors_.settled_witnesses() : MachineList{});
  const bool has_agreed = !are_witnesses_changing() && witnesses_.all().contains(context_.self);
  put_machines(out, has_agreed ? MachineList{context_.self} : MachineList{});
}

WitnessSets Membership::take_sets(Reader& in) {
  const MachineList of_file = take_machines(in);
  WitnessSets sets{.in_use = {of_file, take_machines(in)}};
  sets.in_use.erase(MachineList{});
  if (MachineList sender = take_machines(in); !sender.empty())
    sets.agreed_by[of_file] = std::move(sender);
  return sets;
}

MachineList Membership::rivals_among(MachineList set, const Test& is_here,
                                     const Test& is_proven) const {
  // A majority has agreed to each of those retirements.
  std::erase_if(set, [&](MachineId one) { return floors_.accounted_for().contains(one); });
  std::vector<MachineId> changed;
  std::ranges::set_symmetric_difference(set, witnesses_.all(), std::back_inserter(changed));
  // Half of them meet every majority, but not another half. Across one change, the majorities of
  // this file's own witnesses see to that.
  const auto proven = static_cast<std::size_t>(std::ranges::count_if(set, is_proven));
  if (changed.empty() || 2 * proven + (changed.size() == 1 ? 1 : 0) > set.size()) return {};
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
