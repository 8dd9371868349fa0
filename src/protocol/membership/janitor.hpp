// Removes the machines and workers that joined by themselves and have long been away, and lets the
// ids that were given up be reused.
//
// Every agent counts the time, and the record's leader acts. Time does not count while much of the
// fleet is unheard, and only a small part of the fleet goes at once. So an outage, or a fault of
// the leader's own, removes nobody.
#pragma once

#include "protocol/liveness/roster.hpp"
#include "protocol/membership/horizon.hpp"
#include "protocol/record/record_service.hpp"
#include "protocol/state/retirements.hpp"

namespace hearsay {

class Janitor {
 public:
  Janitor(Context& context, RecordService& record, const Roster& roster, Retirements& retirements)
      : context_(context), record_(record), roster_(roster), retirements_(retirements) {}

  void tick();

 private:
  struct Seen {
    Stamp newest;
    Time since = 0;
  };

  [[nodiscard]] bool is_outage_wide() const;
  [[nodiscard]] bool is_gone(const RecordedWorker& worker) const;
  bool has_stopped_saving(WorkerId worker, Stamp newest);
  void retire_machines();
  void retire_workers();
  void remove_machines();
  void rest_ids();
  void propose(RecordChange change, std::string news = {});

  Context& context_;
  RecordService& record_;
  const Roster& roster_;
  Retirements& retirements_;
  Time ticked_at_ = context_.now;
  Horizon absence_;
  Horizon retention_;
  Horizon rest_;
  std::map<WorkerId, Seen> versions_;  // Of the workers that seem gone.
};

}  // namespace hearsay
