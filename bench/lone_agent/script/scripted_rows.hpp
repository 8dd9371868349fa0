// The scripted machines' reports on their workers' rows, on the schedule of `Reporter`: one source
// of landmarks, which busy workers pass, and inventories once all are idle.
#pragma once

#include "bench/lone_agent/script/scripted_knowledge.hpp"
#include "protocol/gossip/repairs.hpp"
#include "protocol/rows/row_wire.hpp"

namespace hearsay::lone {

class ScriptedRows {
 public:
  ScriptedRows(Cast& cast, Neighbours& neighbours, const ScriptedKnowledge& knowledge)
      : cast_(cast),
        neighbours_(neighbours),
        knowledge_(knowledge),
        reporters_(cast.machines.size()),
        reported_(cast.workers.size()) {}

  void tick();
  // For the machine that the cast speaks as.
  void put_repair(const Ask& ask, Lane& lane) const;

 private:
  struct Schedule {
    std::uint64_t sequence = 0;
    std::uint64_t passed = 0;  // The last landmark that all its workers have.
    Time passed_at = 0;
    Time listed_at = 0;
  };
  [[nodiscard]] RowOwner present_owner(WorkerId id) const;
  void offer_landmark();
  void cut(MachineId machine);
  void publish(MachineId machine, RowReport::Form form, std::uint64_t landmark);

  Cast& cast_;
  Neighbours& neighbours_;
  const ScriptedKnowledge& knowledge_;
  std::vector<Schedule> reporters_;
  std::vector<RowOwner> reported_;
  std::vector<RowOwner> owners_;  // Of the next report.
  std::size_t ticks_ = 0;
  // A landmark's name is the version of the common row that it has.
  std::uint64_t offered_ = 0;
  std::uint64_t spread_ = 0;
};

}  // namespace hearsay::lone
