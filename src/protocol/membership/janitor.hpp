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

namespace hearsay {

class Janitor {
 public:
  Janitor(Context& context, RecordService& record, const Roster& roster)
      : context_(context), record_(record), roster_(roster) {}

  void tick();

 private:
  [[nodiscard]] bool is_outage_wide() const;
  [[nodiscard]] bool is_gone(const RecordedWorker& worker) const;
  void retire_machines();
  void retire_workers();
  void remove_machines();
  void rest_ids();
  void propose(RecordChange change, std::string news = {});

  Context& context_;
  RecordService& record_;
  const Roster& roster_;
  Time ticked_at_ = context_.now;
  Horizon absence_;
  Horizon retention_;
  Horizon rest_;
};

}  // namespace hearsay
