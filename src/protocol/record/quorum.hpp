// The rule for doubtful disks: whose answers are enough.
#pragma once

#include <map>

#include "protocol/record/surroundings.hpp"

namespace hearsay::consensus {

using Voices = std::map<MachineId, Voice>;

// Whether these voices meet any others that are enough on a disk that has forgotten nothing, while
// at most two are lost. That takes a majority of the witnesses, named. Or else it takes three of
// every majority, which is all of up to five. No entry may then fit on those that are absent, have
// empty disks or are written off, in the record or in the list.
//
// Half of them, named, will do if none of those is the one that is sidelined, and one more answers.
//
// Two of three are enough only while the fleet has no other machine, so that each has every copy.
// They may have replaced the third, so its disk alone is not enough if a file says that they did.
bool are_enough(const FleetRecord& record, const Voices& voices,
                const MachineList& written_off = {}, bool adds_machine = false);

// If so, they are enough however many disks are lost.
bool are_most_named(const FleetRecord& record, const Voices& voices);

// A machine that `may_claim_seat`, if there is one. The fleet must not grow meanwhile.
const RecordedMachine* seat_claimant(const FleetRecord& record);
// How many are not written off.
std::size_t witnesses_left(const FleetRecord& record);

// Whether so many have promised that the change may go into an entry. A fleet must not grow by a
// vote that cannot end, nor give up a seat until enough of those that stay have synced the record.
bool is_backed(const FleetRecord& record, const Voices& promises, const MachineList& written_off,
               const RecordChange& change);

// Those that must all vote for the first entry, and become its witnesses: the ones that the file
// marks, and the lowest others to make three, so that two empty disks cannot found a second fleet.
MachineList founders_for(const Surroundings& world);
// All that must vote for it: also the three oldest machines, of which one has any earlier release's
// folder, whichever are marked.
MachineList electors_for(const Surroundings& world);

// Whether this machine's file has replaced one of the record's first three machines.
bool is_file_ahead(const FleetRecord& record, const Surroundings& world);

// What the witnesses in reach would probably answer with.
Voices expected_voices(const FleetRecord& record, const Surroundings& world);

// The lowest witness in reach, and a named one if there is any, after so many of those have been
// `passed` in turn. Only progress depends on all machines choosing the same.
std::optional<MachineId> leader_of(const FleetRecord& record, const Surroundings& world,
                                   std::size_t passed = 0);

// Whether a route leads to the machine, in the run folder of a recorded life with a disk.
bool is_heard_named(const RecordedMachine& machine, const Surroundings& world);

}  // namespace hearsay::consensus
