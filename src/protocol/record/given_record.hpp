// The record with which a member welcomes a machine that joins, beside the one on that one's disk.
#pragma once

#include "protocol/record/record_file.hpp"

namespace hearsay::consensus {

// As if a neighbour had brought it. But of two rivals, the agent needs one in which it has its id.
// Fails with `superseded`, and changes nothing, if the disk must stay out of that fleet.
Result<> take_given_record(StoredRecord& stored, FleetRecord given, const MachineEntry& self);

// Fails with `superseded` if a disk that had `own` could bury what was saved under `later`.
Result<> check_may_follow(const FleetRecord& own, const FleetRecord& later,
                          bool are_copies_vouched_for);

// Why an agent stops if its disk is of another founding. `reason` ends the sentence.
Error disk_of_another_founding(std::string_view reason);
// The same for one that `find_outranked` has named.
Error disk_that_outranks(const std::string& worker);

}  // namespace hearsay::consensus
