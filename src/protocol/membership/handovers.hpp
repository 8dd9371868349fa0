// Keeps a moved worker from being open on two machines, and its stays from sharing numbers.
//
// The record has the machine that a worker left. That one releases it once it has evicted it, and
// only then may the new one let it open. No clock can stand in for that, since a queue is read with
// no lease. Only a person or a supervisor can, by stating that the old machine is off.
#pragma once

#include <set>

#include "protocol/common/context.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

class Handovers {
 public:
  // Whether a process that waits to open the worker states that its old machine is off.
  using IsTakenOver = std::function<bool(const WorkerEntry&)>;

  // It must hear of each entry before the fleet in force changes.
  Handovers(Context& context, RecordService& record, IsTakenOver is_taken_over);

  // Call before the residents follow `context.fleet`, unless all that is new is from the record.
  void follow_fleet();
  // Call in each turn, after the record's own work.
  void update();

 private:
  [[nodiscard]] std::optional<MachineId> holder_of(const RecordedWorker& worker) const;
  void review_fresh();
  void follow(const RecordNews& news);
  [[nodiscard]] std::optional<RecordChange> next_step(const RecordedWorker& worker) const;
  void propose(WorkerId worker, RecordChange change);
  void extend_stays();
  void pass_overruled_moves();
  void review_listed_moves();

  Context& context_;
  RecordService& record_;
  IsTakenOver is_taken_over_;
  bool awaits_entry_ = false;
  bool lacks_record_ = true;
  std::set<WorkerId> moving_;  // The held workers that leave this machine, or come to it.
  // The entry that a start of each of this machine's workers needs, until there is a later one. A
  // witness syncs each entry before it votes on the next, and a machine that boots asks most of
  // them. So a power loss can take only the last entry out of force.
  std::map<WorkerId, EntryNumber> fresh_;
  std::set<WorkerId> proposed_;
  std::set<WorkerId> fenced_;  // At the last review, by a move that the record lacks.
  RecordService::Question question_ = 0;
  Time review_at_ = 0;
};

}  // namespace hearsay
