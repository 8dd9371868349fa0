#include "protocol/state/next_boot.hpp"

namespace hearsay {

BootTally::BootTally(const Context& context, const Membership::Test& knows,
                     const Membership::Test& may_have_run) {
  std::size_t witnesses = 0;
  std::size_t other_witnesses = 0;  // That know of the boot.
  for (const MachineEntry& machine : context.fleet.machines) {
    if (machine.retired) continue;
    ++members;
    witnesses += machine.witness ? 1 : 0;
    if (machine.id == context.self) continue;
    if (knows(machine.id)) {
      other_witnesses += machine.witness ? 1 : 0;
    } else {
      ++(may_have_run(machine.id) ? lacking : never_started);
    }
  }
  // No machine can start without one of those witnesses, which tells it of this boot.
  if (2 * other_witnesses < witnesses) lacking += std::exchange(never_started, 0);
}

void judge_next_boot(Context& context, const Roster& roster, const Membership& membership,
                     const Membership::Test& may_have_run) {
  const auto can_record = [&](MachineId one) {
    return one == context.self ||
           (roster.is_heard(one) && !context.failing_disks[one] && !context.unknown_boots[one]);
  };
  const bool would_be_known = BootTally(context, can_record, may_have_run).do_most_know() &&
                              membership.witnesses().are_most_besides(context.self, can_record) &&
                              !membership.has_rivals(can_record);
  context.metrics.next_boot_blocked = would_be_known ? 0 : 1;
  const auto count_heard = [&](const std::bitset<kMaxMachines>& among) {
    return static_cast<std::uint64_t>(
        std::ranges::count_if(context.fleet.machines, [&](const auto& one) {
          return !one.retired && one.id != context.self && roster.is_heard(one.id) && among[one.id];
        }));
  };
  context.metrics.peer_disks_failing = count_heard(context.failing_disks);
  context.metrics.peer_boots_unrecorded = count_heard(context.unknown_boots);
}

}  // namespace hearsay
