// Asks the witnesses whether this agent's record is the latest.
//
// If the next entry was decided before a round began, enough witnesses had accepted it that any
// who are enough include one that says so. That holds for whichever record the agent has when it
// counts, so replies stay good while it catches up with them. A witness of another history says
// nothing of this one, and so does not count.
#pragma once

#include "protocol/record/history.hpp"
#include "protocol/record/quorum.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay::consensus {

class Questions {
 public:
  using Round = RecordService::Question;

  Questions(Surroundings& world, const History& history)
      : world_(world), history_(history), record_(history.record()) {}

  // Returns a round that has yet to begin.
  Round ask(Time deadline);
  [[nodiscard]] bool is_confirmed(Round round) const { return round <= confirmed_; }

  void on_reply(MachineId witness, const Reply& reply);
  void update();

 private:
  [[nodiscard]] bool has_enough() const;

  Surroundings& world_;
  const History& history_;
  const FleetRecord& record_;
  Round wanted_ = 0;
  Round begun_ = 0;
  Round confirmed_ = 0;
  Time wanted_until_ = kLongAgo;
  bool is_asking_ = false;
  std::uint64_t nonce_ = 0;
  Time sent_at_ = 0;
  std::map<MachineId, Reply> replies_;
};

}  // namespace hearsay::consensus
