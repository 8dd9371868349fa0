// Who keeps each subject's state, from the claims of every machine. Workers that `hold` are ranked
// in the view, for `freshest`.
//
// Every machine hears every claim, and drops those that do not fit. A claimant cannot know that, so
// whoever has dropped one asks for it again: when its keeper comes back to life, and in a recount
// when its table has room for it.
#pragma once

#include <bitset>

#include "protocol/common/state_plan.hpp"
#include "protocol/common/worker_set.hpp"
#include "protocol/state/placement.hpp"

namespace hearsay {

// What one worker keeps of one subject. It replaces that worker's last claim, so one with no stamp
// lets go.
struct KeeperClaim {
  WorkerId subject = 0;
  Keeping kept;
};

class KeeperTables {
 public:
  using Machines = std::bitset<kMaxMachines>;

  KeeperTables(Context& context, const Roster& roster, const Placement& placement)
      : context_(context), roster_(roster), placement_(placement) {}
  void grow();

  void place(const KeeperClaim& claim);
  // Call ten times a second or so.
  void review_crowded();
  // Those with a keeper that was dropped as silent, and has come back since the last call.
  Machines take_returns();
  // Of the tables that are short of keepers now, and were at the last call, if there are any.
  // Returns the machines whose claims must all be placed again before `end_recount`.
  std::optional<Machines> begin_recount();
  void end_recount();

  // What the table has from that incarnation of the keeper, or null.
  [[nodiscard]] const Keeping* listed(const KeeperClaim& claim) const;
  // The subjects whose table has had to leave a worker out.
  [[nodiscard]] std::span<const WorkerId> crowded() const { return crowded_; }

 private:
  Stamp drop_one(WorkerId subject);
  [[nodiscard]] bool is_short(WorkerId subject) const;
  void set_aside(WorkerId subject, const Keeping& held);
  void bring_back(WorkerId subject);
  [[nodiscard]] bool has_ended(const Keeping& held) const;

  Context& context_;
  const Roster& roster_;
  const Placement& placement_;
  std::vector<WorkerId> crowded_;
  std::vector<bool> is_crowded_;
  std::vector<bool> is_short_;
  WorkerSet away_;   // Keepers with a claim that was dropped while they did not count as alive.
  Machines lacked_;  // Those with any other claim that was dropped.
  std::uint64_t roster_version_ = 0;
  std::vector<Keeping> scratch_;
  // By subject, the best claims that were left out, which spare most tables the wait for a recount.
  // There is one for each claim that can overtake a release.
  std::vector<std::array<Keeping, kMostSpareKeepers>> spares_;
};

}  // namespace hearsay
