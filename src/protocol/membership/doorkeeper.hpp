// Has the record add the machines that ask this one to join, and hands each what it needs to start.
#pragma once

#include "protocol/links/links.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/membership/enrolment.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

class Doorkeeper {
 public:
  Doorkeeper(Context& context, RecordService& record, const Links& links, const Roster& roster)
      : context_(context), record_(record), links_(links), roster_(roster) {}

  void on_enrolment(LinkId link, Reader& in);
  // Call in each turn, after the record's own work.
  void update();

 private:
  struct Guest {
    LinkId link = 0;
    std::string name;
  };

  // Whether a member may come back at another address.
  [[nodiscard]] Result<> check_is_away(const MachineEntry& known) const;
  // Nothing if the machine can start by the record as it is.
  [[nodiscard]] Result<std::optional<RecordChange>> step_for(const Enrolment& enrolment) const;
  [[nodiscard]] std::string file_for(MachineEntry machine) const;
  [[nodiscard]] Result<Welcome> welcome_for(const std::string& name) const;
  void answer(LinkId link, const Result<Welcome>& welcome);

  Context& context_;
  RecordService& record_;
  const Links& links_;
  const Roster& roster_;
  std::deque<Guest> admitted_;
  std::vector<LinkId> welcomed_;  // Until they close. Each may hold a copy of the record.
};

}  // namespace hearsay
