// What one copy on this disk is worth, by the record alone. The store asks at its scan, before it
// answers for a worker, and after each entry. `CopyJudge` in tests/sim enumerates it.
#pragma once

#include "protocol/record/fleet_record.hpp"

namespace hearsay {

// All that this machine knows of a copy.
struct CopyFacts {
  Incarnation incarnation = 0;
  bool could_bury = false;  // It names another history, and could outrank a save of this one.
  // The scan found it, it is from after a move, and no operator has vouched for it. Only such a
  // copy can be another branch's and yet outrank this one's saves.
  bool is_unproven = false;
  bool is_of_this_life = false;     // Its worker published it here, since this machine booted.
  bool is_promised = false;         // A later set than the record's may count on it.
  bool knows_of_later_set = false;  // Than the record's, which may have this machine.
};

enum class CopyVerdict : std::uint8_t {
  counts,
  spare,    // It counts, and no set needs it.
  retired,  // Its worker is, so it is freed.
  // These three are neither given nor passed on.
  ahead,    // The record lacks its stay or its set, and must first catch up or be amended.
  foreign,  // The set has all that this history has saved, so it is unsaved or another branch's.
  aside,    // It is kept, unclaimed: only an operator's word says that it is not needed.
};

constexpr bool is_withheld(CopyVerdict verdict) { return verdict >= CopyVerdict::ahead; }

// `spare` and `foreign` allow it to be freed only if the record names this machine's life.
CopyVerdict judge_copy(const FleetRecord& record, MachineId self, WorkerId subject,
                       const CopyFacts& copy);

}  // namespace hearsay
