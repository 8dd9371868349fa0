// The parts of `hearsay fleet` that go by a running agent.
#pragma once

#include "cli/command.hpp"
#include "fleet/fleet.hpp"

namespace hearsay::cli {

// Adds `show`, `finalize` and `recover`.
// Throws if this host's agent says that a write-off of that machine may lose saved state.
void check_keeps_no_last_copy(const std::string& file, const std::string& machine);

void add_record_commands(CLI::App& fleet);

struct RunningFleet {
  Fleet fleet;  // As in a file, its witnesses are those that are marked.
  bool has_record = false;
  bool has_judged_file = false;  // Nothing waits of what the agent's own file asks for.
  bool refuses_file = false;
};
// What an agent of this host has in force. It is given a moment to judge the file's last edit.
std::optional<RunningFleet> running_fleet(const std::string& file);

// Leaves out the workers that joined by themselves, and the machines of that kind that are gone, if
// the record has them just so.
Fleet without_joiners(Fleet file, const RunningFleet& running);

// The file, with all that the fleet has taken from other copies of it.
Fleet brought_up_to_date(Fleet file, const RunningFleet& running);

}  // namespace hearsay::cli
