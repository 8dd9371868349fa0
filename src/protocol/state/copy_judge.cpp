#include "protocol/state/copy_judge.hpp"

#include "protocol/record/lost_changes.hpp"

namespace hearsay {

CopyVerdict judge_copy(const FleetRecord& record, MachineId self, WorkerId subject,
                       const CopyFacts& copy) {
  using enum CopyVerdict;
  if (copy.could_bury) return aside;
  const RecordedWorker* worker = record.workers.find(subject);
  if (worker == nullptr) return counts;
  if (worker->retired) return retired;
  const bool is_outside =
      worker->set.size != 0 && !record.includes(worker->set, self) && !copy.is_promised;
  const bool is_stray = is_outside && copy.is_unproven && !copy.is_of_this_life;
  const bool is_beyond = copy.is_unproven && consensus::is_beyond(copy.incarnation, *worker);
  if (!is_outside || copy.knows_of_later_set) return is_beyond || is_stray ? ahead : counts;
  // A write-off counts this disk as empty, so the set may have been made without what it has.
  const RecordedMachine* machine = record.machines.find(self);
  if (machine != nullptr && machine->written_off) return aside;
  if (is_beyond) return ahead;
  return is_stray ? foreign : spare;
}

}  // namespace hearsay
