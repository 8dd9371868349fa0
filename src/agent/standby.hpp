// A successor that prepares while the machine's agent still serves, and then waits at its lock.
//
// The two share only that lock. A standby writes nothing that the protocol reads, so a hand-over
// is a stop and then a start, and either process may die at any point. See journal/standby.md.
#pragma once

#include <hearsay/agent.hpp>

#include "os/folders.hpp"
#include "os/lock.hpp"

namespace hearsay::agent {

struct Preparation;

// Both are called on the agent's thread.
struct Standby {
  // Once: the old agent may now be stopped. Not called if there is none.
  std::function<void()> on_ready;
  // Asked often. The start then fails with `closed`.
  std::function<bool()> is_called_off;
};

// As `Agent::start`, which it becomes once the machine has no agent. Whatever it can tell of a
// failure to start, it tells while the old agent serves.
Result<std::unique_ptr<Agent>> start_as_standby(const AgentOptions& options,
                                                const Standby& standby);

// The waiting part of that.
Result<Preparation> stand_by(const AgentOptions& options, const Standby& standby);

// Whether a successor is ready. Only the agent's user and root can tell.
inline bool has_standby(const os::RunFolder& folder) {
  const auto lock = os::LockFile::open(folder.standby_lock(), os::LockFile::IfMissing::fail);
  return lock && lock->held_by_another();
}

}  // namespace hearsay::agent
