// Which of the fleet's machines are on this host.
#pragma once

#include <set>

#include "cli/view.hpp"

namespace hearsay::cli {

struct ThisHost {
  std::set<MachineId> running;
  // They could run here, but their agents neither answer here nor are heard to run elsewhere.
  std::set<MachineId> missing;

  [[nodiscard]] bool has(MachineId id) const {
    return running.contains(id) || missing.contains(id);
  }
};

// In lower case.
std::string host_name();
// Either may lack the other's domain.
bool is_named_like(std::string_view machine, const std::string& host);

// Waits while none runs or any is missing, since `hearsay up &` may have come just before. If
// `only` names a machine, no other counts. The proof that a machine which is heard runs elsewhere
// takes 3 s, whatever the deadline.
ThisHost await_agents(const Names& names, const std::string& only, Deadline deadline);
// Adds those that have started here since to the missing. No other sign of them need have shown.
void note_latecomers(const Names& names, const std::string& only, ThisHost& host);

}  // namespace hearsay::cli
