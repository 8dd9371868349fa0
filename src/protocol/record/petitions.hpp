// The changes that this agent has proposed, until it finds each in an entry or gives it up.
#pragma once

#include <map>

#include "protocol/record/record_service.hpp"
#include "protocol/record/surroundings.hpp"

namespace hearsay::consensus {

class Petitions {
 public:
  Petitions(Surroundings& world, const FleetRecord& record)
      : world_(world), record_(record), next_tag_(world.random() / 2 + 1) {}

  void add(RecordChange change, Time deadline, RecordService::Done done);
  [[nodiscard]] bool is_empty() const { return pending_.empty(); }

  // These three call back.
  void on_entry(const RecordEntry& entry, const AppliedEntry& applied);
  // The record was replaced whole, by one that may have any change that was asked for.
  void on_jump();
  void update(bool may_send);

 private:
  struct Pending {
    RecordChange change;
    Time deadline = 0;
    RecordService::Done done;
    std::size_t bytes = 0;  // 0 if it cannot be encoded.
    bool was_sent = false;
  };

  void finish_if(const ChangeOutcome& outcome, const std::function<bool(const Pending&)>& is_over);
  [[nodiscard]] MachineList written_off() const;
  void refuse_what_would_stick();
  std::optional<MachineId> choose_leader();
  void send(MachineId leader, std::uint64_t below_tag);

  Surroundings& world_;
  const FleetRecord& record_;
  std::uint64_t next_tag_;
  std::map<std::uint64_t, Pending> pending_;  // By tag, and so in order.
  Time next_deadline_ = kEndOfTime;
  bool has_more_ = false;   // A petition would now have something that the last did not.
  Time stalled_since_ = 0;  // None has been decided since, though enough witnesses were in reach.
  Time sent_at_ = kLongAgo;
  MachineId sent_to_ = 0;
};

}  // namespace hearsay::consensus
