// Tells a machine that is gone from one whose word is only late, by what its neighbours say.
//
// Each roll names the neighbours that its machine misses, so every beat renews that or ends it. Of
// a machine that they have not given up, this one knows nothing past its last word. So a slow asker
// or relay can only withhold testimony, and convicts nobody. journal/evidence.md has the reasons.
#pragma once

#include <bitset>

#include "protocol/common/context.hpp"

namespace hearsay {

class Roster;
class Routes;

class Absences {
 public:
  explicit Absences(const Context& context);

  // Call each tick, with the machines that are not retired.
  void review(const Roster& roster, const Routes& routes, std::span<const MachineId> machines);

  // This machine's testimony, for its roll. It takes no bytes unless it misses any.
  [[nodiscard]] bool misses_any() const { return !entries_[context_.self].misses.empty(); }
  void put(Buffer& out) const;
  // `in` is null if that machine names none.
  void take(MachineId machine, bool testifies, Reader* in);

  [[nodiscard]] bool is_gone(MachineId machine) const { return gone_[machine]; }
  [[nodiscard]] Evidence evidence() const { return evidence_; }

 private:
  struct Entry {
    // In order of id. A machine that is unfit to judge names itself too.
    std::vector<MachineId> misses;
    bool testifies = true;
    Time word_at = kLongAgo;    // When its last word was due here, by the length of its way.
    Time round_trip = 0;        // Of the last link to it, if it is far.
    Time late_for = 0;          // For how long this agent, while listening, has found that late.
    Time missed_at = kLongAgo;  // When most of all its neighbours were last known to miss it.
  };

  void testify(const Roster& roster, const Routes& routes);
  void judge(const Routes& routes, std::span<const MachineId> machines);
  [[nodiscard]] bool is_late(MachineId machine) const;
  [[nodiscard]] bool is_overdue(MachineId machine) const;
  [[nodiscard]] bool is_neighbour(MachineId machine, const Routes& routes) const;
  [[nodiscard]] bool names(MachineId judge, MachineId machine) const;
  [[nodiscard]] bool accuses(MachineId judge, MachineId machine) const;
  void remember_misses(MachineId machine, const Routes& routes);
  [[nodiscard]] bool is_given_up(MachineId machine, const Routes& routes);
  [[nodiscard]] bool is_claimed(MachineId machine, const Routes& routes);

  const Context& context_;
  std::vector<Entry> entries_;
  std::bitset<kMaxMachines> gone_;
  std::optional<std::bitset<kMaxMachines>> claimed_;  // Found at most once in each review.
  std::vector<MachineId> suspects_;
  Time reviewed_at_;
  Evidence evidence_{kLongAgo};
};

}  // namespace hearsay
