// Who keeps each subject's state, from the claims of every machine. Workers that `hold` are ranked
// in the view, for `freshest`.
#pragma once

#include "protocol/common/state_plan.hpp"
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
  KeeperTables(Context& context, const Roster& roster, const Placement& placement)
      : context_(context), roster_(roster), placement_(placement) {}
  void grow();

  void place(const KeeperClaim& claim);
  // Call ten times a second or so.
  void review_crowded();

  // What the table has from that incarnation of the keeper, or null.
  [[nodiscard]] const Keeping* listed(const KeeperClaim& claim) const;
  // The subjects whose table has had to leave a worker out.
  [[nodiscard]] std::span<const WorkerId> crowded() const { return crowded_; }

 private:
  void set_aside(WorkerId subject, const Keeping& held);
  void bring_back(WorkerId subject);
  [[nodiscard]] bool has_ended(const Keeping& held) const;

  Context& context_;
  const Roster& roster_;
  const Placement& placement_;
  std::vector<WorkerId> crowded_;
  std::vector<bool> is_crowded_;
  std::vector<Keeping> scratch_;
  // By subject, the best claims that were left out. A keeper's machine repeats a claim only if its
  // own table was crowded, and it may have heard of a release before the claim that crowded this.
  // There is one for each claim that can overtake a release. With more, every table is crowded.
  std::vector<std::array<Keeping, kMostSpareKeepers>> spares_;
};

}  // namespace hearsay
