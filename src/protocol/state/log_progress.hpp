// Tells those who wait for a head at this machine's gate that its pages are coming, or that its
// agent is only restarting.
//
// A member that holds up a save or a change of set is soon replaced. A log can take minutes to
// copy, and a replacement would only begin again, so such waits count from the last progress. A
// mistake here costs only time.
#pragma once

#include "protocol/state/log_gate.hpp"

namespace hearsay {

class LogProgress {
 public:
  LogProgress(const Context& context, Sessions& sessions, Placement& placement, const LogGate& gate)
      : context_(context), sessions_(sessions), placement_(placement), gate_(gate) {}

  void tick();
  // Call when the agent is about to stop.
  void tell_of_stop(const Store& store);

  // As in `SessionUser`. What a reset loses is soon told again.
  bool fill(Session& session);
  void on_record(MachineId machine, Reader& in);

 private:
  // Whoever saves it or changes its set is among these.
  void for_each_concerned(WorkerId subject, const std::function<void(MachineId)>& visit);

  const Context& context_;
  Sessions& sessions_;
  Placement& placement_;
  const LogGate& gate_;
  std::map<MachineId, std::set<WorkerId>> untold_;
  std::uint64_t pages_told_of_ = 0;
  Time tell_at_ = 0;
  bool is_stopping_ = false;
};

}  // namespace hearsay
