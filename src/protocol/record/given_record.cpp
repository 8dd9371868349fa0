#include "protocol/record/given_record.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "protocol/record/lost_changes.hpp"
#include "protocol/record/spreading.hpp"

namespace hearsay::consensus {

Error disk_of_another_founding(std::string_view reason) {
  return {Errc::superseded,
          fmt::format("this disk is from before the fleet was founded again, and {}: move this "
                      "machine's state folder aside, and start it with an empty one",
                      reason)};
}

Error disk_that_outranks(const std::string& worker) {
  return disk_of_another_founding(
      fmt::format("its state of {} could pass for newer than what has been saved since", worker));
}

Result<> take_given_record(StoredRecord& stored, FleetRecord given, const MachineEntry& self) {
  FleetRecord& own = stored.record;
  if (outranks(position_of(given), own) && !is_another_branch(own, given)) {
    if (const RecordedWorker* worker = find_outranked(own, given))
      return fail(disk_that_outranks(worker->name));
    if (has_gone_back(own, given))
      stored.superseded.push_back(with_vote(std::move(own), stored.pledge));
    own = std::move(given);
    return {};
  }
  const RecordedMachine* listed = own.machines.find(self.id);
  const bool is_displaced = listed != nullptr && listed->name != self.name;
  // It cannot run by its own record, and so cannot wait for the operator to choose one.
  if (own.entry != 0 && own.origin != given.origin && (listed == nullptr || is_displaced))
    return fail(disk_of_another_founding("has this machine under another id"));
  if (given.entry > own.entry && is_displaced) own = std::move(given);
  return {};
}

}  // namespace hearsay::consensus
