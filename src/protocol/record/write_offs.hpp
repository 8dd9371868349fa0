// A written-off disk counts as empty. Once all of a set's do, its worker surely has no state.
#pragma once

#include "protocol/record/fleet_record.hpp"

namespace hearsay {

// For a person: whose saved state may have no copy left once that machine is written off, besides
// those that are about to be. Nothing if nobody's.
std::optional<std::string> loss_by_write_off(const FleetRecord& record, MachineId machine,
                                             const MachineList& also = {});

}  // namespace hearsay
