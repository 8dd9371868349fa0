// Whether the answers to a survey show that all the machines which it cannot go by are leavers.
// See journal/rules/leavers-hold-nothing-alone.md.
#pragma once

#include <map>
#include <optional>

#include "protocol/common/machine_list.hpp"

namespace hearsay {

// What one machine tells a survey.
struct LeaverReport {
  MachineList gone;  // Leavers that it has had nothing to do with since they left.
  MachineList back;  // The rest. They count only if they answer.
  // Leavers that it has had to do with, and any machine since it booted or was last settled.
  MachineList touched;
  bool may_have_lost = false;  // A copy that it was given since it booted.

  void put(Buffer& out) const;
  static LeaverReport take(Reader& in);
};

struct LeaverAnswer {
  LeaverReport report;
  bool is_caught_up = false;
  bool may_have_clone = false;
};

// The machines that a survey cannot go by, all of which are leavers to all the rest.
struct LeaverProof {
  MachineList missing;
  MachineList back;
};

// `missing` has every machine without an answer that may have run.
std::optional<LeaverProof> prove_leavers(const Fleet& fleet, const MachineList& missing,
                                         const std::map<MachineId, LeaverAnswer>& answers);

}  // namespace hearsay
