// With HEARSAY_PLANT=as_logs, a planted program keeps every published version as a log. So heads
// and pages meet all the faults, and all the checks, that there are for published state.
//
// A version is changed into a head in its mailbox, before the agent sees it. The planted fetch
// gives that head, which is changed back. Rings and desks have no part in it: see `--failover`.
#pragma once

#include <hearsay/state.hpp>
#include <map>
#include <memory>

#include "ipc/log_format.hpp"

namespace hearsay::sim {

class Computer;
class WorkerProcess;

bool keeps_all_as_logs();

// The state that each head stands for, by its last page's sum. A site's computers share it.
using StatesByHead = std::map<std::uint64_t, std::vector<std::byte>>;

// One incarnation's log.
class LogInPlace {
 public:
  // Call before the agent can see what has been published.
  void replace_new_versions(WorkerProcess& process);

 private:
  std::optional<PageWriter> pages_;
  std::uint64_t owner_ = 0;
  PageNumber first_ = 0;
  Stamp replaced_;
};

// Null if it stands for none.
const std::vector<std::byte>* state_of(const Computer& computer, const LogHead& head);
void restore_state(const Computer& computer, State& state);

}  // namespace hearsay::sim
