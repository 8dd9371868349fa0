// Removes the machines and workers that joined by themselves and have long been away, and lets the
// ids that were given up be reused.
//
// Every agent counts the time, and the record's leader acts. Time does not count while much of the
// fleet is unheard, and only a small part of the fleet goes at once. So an outage, or a fault of
// the leader's own, removes nobody.
//
// A worker's absence counts from when this agent first saw it, never from a time in a report: the
// worker may have been idle then, or have run since while this agent was cut off. A witness
// leaves its counts to its next agent, which keeps those that the record, or the worker's own
// machine, shows to be unbroken.
#pragma once

#include "protocol/liveness/roster.hpp"
#include "protocol/membership/horizon.hpp"
#include "protocol/record/record_service.hpp"
#include "protocol/state/retirements.hpp"

namespace hearsay {

class Janitor {
 public:
  Janitor(Context& context, RecordService& record, const Roster& roster, Retirements& retirements)
      : context_(context), record_(record), roster_(roster), retirements_(retirements) {
    resume();
  }

  void tick();

 private:
  struct Absentee {
    Owner owner = kAnyOwner;
    Incarnation incarnation = 0;  // This and `phase` are of the last report on it.
    Time since = 0;
    Stamp newest = {};  // Of its versions, and when that was first read.
    Time newest_since = 0;
    Phase phase = Phase::never_started;
    bool is_surveyed = false;
    bool has_home_told = false;  // In the last reading.

    [[nodiscard]] bool is_of(const Life& life) const {
      return life.incarnation == incarnation && life.phase == phase;
    }
  };

  void put_counts(Buffer& out) const;
  void leave_counts();
  void resume();
  void review_resumed();
  [[nodiscard]] Time heard_at(MachineId machine) const;
  [[nodiscard]] bool is_outage_wide() const;
  [[nodiscard]] bool is_gone(const RecordedWorker& worker) const;
  void watch_workers();
  void note(WorkerId worker, const Retirements::Findings& findings);
  void retire_machines();
  void retire_unstarted_machines();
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
  Horizon unstarted_;  // The same span, which goes on in an outage.
  Horizon retention_;
  Horizon rest_;
  std::map<WorkerId, Absentee> absentees_;  // Only while this agent may remove them.
  // Since when this has been the lowest witness, whose `state_retention` alone counts.
  Time lowest_since_ = kEndOfTime;
  Time leave_counts_at_ = 0;
  Time watching_since_ = context_.now;       // Since its start, or since it last heard nobody.
  std::map<MachineId, Time> heard_before_;   // By the last agent, of machines that were retired.
  EntryNumber resumed_entry_ = kEntryLimit;  // The last agent's, until its counts are reviewed.
};

}  // namespace hearsay
