// Which witnesses the record should have: five, or as many as are marked, or all of a smaller
// fleet. Marked machines come first, and then those that spread the witnesses over zones. The
// leader moves towards that by one change at a time.
#pragma once

#include "protocol/record/quorum.hpp"

namespace hearsay::consensus {

class Seats {
 public:
  Seats(const Surroundings& world, const FleetRecord& record) : world_(world), record_(record) {}

  // Call several times a second on every witness, so that a new leader knows who has been away.
  void watch();
  // It looks at every machine.
  [[nodiscard]] std::optional<ChangeWitness> next_change() const;
  // So that one of the others can boot meanwhile.
  [[nodiscard]] std::optional<Sideline> absent_witness() const;

 private:
  [[nodiscard]] bool is_gone(const RecordedMachine& witness) const;
  [[nodiscard]] std::ptrdiff_t witnesses_in(const std::string& zone) const;
  [[nodiscard]] const RecordedMachine* best_candidate() const;
  [[nodiscard]] std::vector<MachineId> worst_first() const;
  [[nodiscard]] bool can_spare(MachineId witness) const;

  const Surroundings& world_;
  const FleetRecord& record_;
  std::map<MachineId, Time> absent_for_;  // While most witnesses were in reach.
  Time watched_at_ = 0;
  EntryNumber seated_ = 0;
  Time seated_at_ = 0;
};

}  // namespace hearsay::consensus
