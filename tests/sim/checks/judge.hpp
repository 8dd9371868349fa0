// All the checks of one run.
#pragma once

#include "sim/checks/audit.hpp"
#include "sim/checks/messages.hpp"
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

 private:
  // What a machine's wall clocks have been set to, and how much each of its boots has made up.
  struct WallClocks {
    Time least = kEndOfTime;
    Time most = -kEndOfTime;
    std::map<std::uint64_t, Time> boots;
  };

  [[nodiscard]] bool may_look_like_pause(const Computer& computer, Time span);
  void notice_clocks(const Computer& computer);
  void after_step(Computer& computer);
  void audit_later();
  // Looks every half second, until there is no complaint or the time is up.
  void expect(std::string_view check, Time within, const std::function<Complaint()>& complaint);

  Site& site_;
  std::map<MachineId, WallClocks> wall_clocks_;
};

}  // namespace hearsay::sim
