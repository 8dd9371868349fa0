// Who keeps each subject's state, from the claims of every machine. Workers that `hold` are ranked
// in the view, for `freshest`.
#pragma once

#include "protocol/state/placement.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

// All that one keeper keeps of one subject. It replaces the keeper's last claim, so an empty one
// lets go.
struct KeeperClaim {
  static constexpr WorkerId kAgent = 0xffff;

  WorkerId keeper = kAgent;  // A worker of the claiming machine, or its agent.
  WorkerId subject = 0;
  Incarnation incarnation = 0;  // The worker's.
  FixedList<Keeping, kKeptIncarnations> kept{};
};

class KeeperTables {
 public:
  KeeperTables(Context& context, const Roster& roster, const Placement& placement)
      : context_(context), roster_(roster), placement_(placement) {}
  void grow();

  void place(MachineId origin, const KeeperClaim& claim);
  // Call ten times a second or so.
  void review_crowded();

  [[nodiscard]] bool lists(const KeeperClaim& claim) const;
  // The subjects whose table has had to leave a worker out.
  [[nodiscard]] std::span<const WorkerId> crowded() const { return crowded_; }

 private:
  void place_hold(const KeeperClaim& claim);
  [[nodiscard]] bool has_ended(const Keeping& held) const;

  Context& context_;
  const Roster& roster_;
  const Placement& placement_;
  std::vector<WorkerId> crowded_;
  std::vector<bool> is_crowded_;
  std::vector<Keeping> scratch_;
};

}  // namespace hearsay
