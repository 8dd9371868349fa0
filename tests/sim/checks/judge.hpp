// All the checks of one run.
#pragma once

#include "sim/checks/audit.hpp"
#include "sim/checks/homes.hpp"
#include "sim/checks/messages.hpp"
#include "sim/checks/pauses.hpp"
#include "sim/checks/records.hpp"
#include "sim/checks/states.hpp"

namespace hearsay::sim {

class Judge {
 public:
  Judge(Site& site, std::vector<WorkerId> ids);

  // From now on, checks each step of the computer's agents.
  void watch(Computer& computer);
  [[nodiscard]] Audit start_audit() { return {site_, tally, lives, health, answers}; }
  // From now on, keeps asking questions as observers, and starts an audit now and then.
  void keep_asking();

  Tally tally;
  Lives lives;
  Health health;
  Messages messages;
  Answers answers;
  States states;
  Records records;

 private:
  void notice_clocks(const Computer& computer);
  void after_step(Computer& computer);
  void audit_later();
  // Looks every half second, until there is no complaint or the time is up.
  void expect(std::string_view check, Time within, const std::function<Complaint()>& complaint);

  Site& site_;
  Pauses pauses_;
  Homes homes_{site_, lives};
};

}  // namespace hearsay::sim
