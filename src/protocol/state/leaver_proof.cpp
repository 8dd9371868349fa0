#include "protocol/state/leaver_proof.hpp"

#include "protocol/state/pledges.hpp"

namespace hearsay {
namespace {

using LeaverAnswers = std::map<MachineId, LeaverAnswer>;

// Moves each machine that cannot vouch for the leavers among them, until all the rest can.
MachineList find_those_back(const MachineList& missing, const LeaverAnswers& answers) {
  MachineList back;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const auto& [machine, answer] : answers) {
      const LeaverReport& report = answer.report;
      const auto is_listed = [&](MachineId one) {
        return report.gone.contains(one) || report.back.contains(one);
      };
      const bool vouches = answer.is_caught_up && !answer.may_have_clone &&
                           !back.contains(machine) && std::ranges::includes(report.gone, missing) &&
                           std::ranges::all_of(back, is_listed);
      if (!vouches) has_grown |= back.insert(machine).second;
    }
  }
  return back;
}

// With half of the witnesses, no leaver can have booted unseen.
bool do_enough_vouch(const Fleet& fleet, const MachineList& back, const LeaverAnswers& answers) {
  std::size_t members = 0;
  std::size_t witnesses = 0;
  std::size_t vouching_witnesses = 0;
  for (const MachineEntry& machine : fleet.machines) {
    if (machine.retired) continue;
    const bool vouches = answers.contains(machine.id) && !back.contains(machine.id);
    members += vouches ? 1 : 0;
    witnesses += machine.witness ? 1 : 0;
    vouching_witnesses += machine.witness && vouches ? 1 : 0;
  }
  return members >= kFewestHolders && 2 * vouching_witnesses >= witnesses;
}

}  // namespace

void LeaverReport::put(Buffer& out) const {
  put_machines(out, gone);
  put_machines(out, back);
  put_machines(out, touched);
  out.byte(may_have_lost ? 1 : 0);
}

LeaverReport LeaverReport::take(Reader& in) {
  return {take_machines(in), take_machines(in), take_machines(in), in.byte() != 0};
}

std::optional<LeaverProof> prove_leavers(const Fleet& fleet, const MachineList& missing,
                                         const LeaverAnswers& answers) {
  const MachineList back = find_those_back(missing, answers);
  if (!do_enough_vouch(fleet, back, answers)) return std::nullopt;
  const auto is_missing = [&](MachineId one) { return missing.contains(one); };
  std::size_t losers = 0;
  for (const MachineId machine : back) {
    const auto& [report, is_caught_up, may_have_clone] = answers.at(machine);
    if (std::ranges::any_of(report.touched, is_missing)) return std::nullopt;
    losers += !is_caught_up && report.may_have_lost ? 1 : 0;
  }
  // A version may since have come to rest on two of those that are back.
  if (losers >= kCopies - 1) return std::nullopt;
  return LeaverProof{missing, back};
}

}  // namespace hearsay
