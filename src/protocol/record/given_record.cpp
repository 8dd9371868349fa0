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

Result<> check_may_follow(const FleetRecord& own, const FleetRecord& later,
                          bool are_copies_vouched_for) {
  if (const RecordedWorker* worker = find_outranked(own, later))
    return fail(disk_that_outranks(worker->name));
  const RecordedWorker* worker = are_copies_vouched_for ? nullptr : find_contested(own, later);
  if (worker == nullptr) return {};
  return fail(
      Errc::superseded,
      fmt::format("most witnesses were rolled back, and this disk went on from the same point with "
                  "another history, in which {0} moved or retired. If {0} has saved nothing since "
                  "the rollback, make an empty file `keep-copies` in this machine's state folder, "
                  "and that history's state returns. Otherwise move the folder aside",
                  worker->name));
}

Result<> take_given_record(StoredRecord& stored, FleetRecord given, const MachineEntry& self) {
  FleetRecord& own = stored.record;
  if (outranks(position_of(given), own) && !is_another_branch(own, given)) {
    if (Result<> safe = check_may_follow(own, given, stored.are_copies_vouched_for); !safe)
      return safe;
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
