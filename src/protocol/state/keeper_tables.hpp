// Who keeps each subject's state, from the claims of every machine. Workers that `hold` are ranked
// in the view, for `freshest`. Agents with copies are ranked here, for fetches and repairs.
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
  // Another agent runs that machine now, and will claim its copies afresh.
  void forget_copies(MachineId origin);
  // Call ten times a second or so.
  void review_crowded();

  [[nodiscard]] std::span<const Keeping> copies(WorkerId subject) const { return copies_[subject]; }
  // What the machine claims of this incarnation of the subject.
  [[nodiscard]] Stamp copy_on(MachineId machine, Store::Key key) const;
  [[nodiscard]] bool lists(const KeeperClaim& claim) const;
  // The subjects whose table has had to leave a worker out.
  [[nodiscard]] std::span<const WorkerId> crowded() const { return crowded_; }

 private:
  // One in hand for each incarnation's copies, for those that are moving or out of reach.
  static constexpr std::size_t kMostCopies = (kCopies + 1) * kKeptIncarnations;

  void place_hold(const KeeperClaim& claim);
  [[nodiscard]] bool has_ended(const Keeping& held) const;

  Context& context_;
  const Roster& roster_;
  const Placement& placement_;
  std::vector<std::vector<Keeping>> copies_;
  std::vector<WorkerId> crowded_;
  std::vector<bool> is_crowded_;
  std::vector<bool> has_copies_;  // By machine.
  std::vector<Keeping> scratch_;
};

}  // namespace hearsay
