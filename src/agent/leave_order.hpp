// The file by which `hearsay leave` tells the agent to go.
#pragma once

#include <unistd.h>

#include <fstream>

#include "fleet/files.hpp"
#include "ipc/departure.hpp"
#include "os/folders.hpp"

namespace hearsay::agent {

// An order can stand for any time, so it is judged again until the machine is retired. Unless it is
// forced, it waits for messages, and ends if a worker opens.
inline bool may_follow_leave_order(const os::RunFolder& run, const View& view) {
  const Result<std::string> order = read_config(run.leave_order(), Readers::anyone);
  if (order && *order != kLeaveIfIdle) return true;
  const std::vector<Hindrance> hindrances = hindrances_to_leaving(view);
  if (std::ranges::count(hindrances, Hindrance::Kind::runs, &Hindrance::kind) != 0)
    unlink(run.leave_order().c_str());
  return hindrances.empty();
}

inline void answer_leave_order(const os::RunFolder& run) {
  std::ofstream(run.agent_lock()) << kHasLeft;
}

}  // namespace hearsay::agent
