// The rule for doubtful disks: whose answers are enough.
#pragma once

#include <map>

#include "protocol/record/surroundings.hpp"

namespace hearsay::consensus {

using Voices = std::map<MachineId, Voice>;

// Whether these voices meet any others that are enough on a disk that has forgotten nothing, while
// at most two are lost. That takes a majority of the witnesses, named. Or else it takes all, and no
// entry may fit on those whose disks are empty or are written off, in the record or in the list.
//
// Two of three are enough only in a fleet that stays at three machines, where each has every copy.
bool are_enough(const FleetRecord& record, const Voices& voices,
                const MachineList& written_off = {}, bool adds_machine = false);

// Those that must all vote for the first entry, and become its witnesses: the ones that the file
// marks, and the lowest others to make three, so that two empty disks cannot found a second fleet.
MachineList founders_for(const Surroundings& world);

// What the witnesses in reach would probably answer with.
Voices expected_voices(const FleetRecord& record, const Surroundings& world);

// The lowest witness in reach, and a named one if there is any, after so many of those have been
// `passed` in turn. Only progress depends on all machines choosing the same.
std::optional<MachineId> leader_of(const FleetRecord& record, const Surroundings& world,
                                   std::size_t passed = 0);

// Whether a route leads to the machine, in the run folder of a recorded life with a disk.
bool is_heard_named(const RecordedMachine& machine, const Surroundings& world);

}  // namespace hearsay::consensus
