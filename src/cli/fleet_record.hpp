// The parts of `hearsay fleet` that go by a running agent.
#pragma once

#include "cli/command.hpp"
#include "fleet/fleet.hpp"

namespace hearsay::cli {

// Adds `show` and `recover`.
// Leaves out those of the workers that joined by themselves, and the machines of that kind that are
// gone.
Fleet without_joiners(Fleet fleet, const std::function<bool(const WorkerEntry&)>& is_needless);

void add_record_commands(CLI::App& fleet);

// The fleet that an agent of this host has in force, once it has judged the file's last edit.
std::optional<Fleet> fleet_in_force(const std::string& file);

// The file, with all that the fleet has taken from other copies of it.
Fleet brought_up_to_date(Fleet file, const Fleet& in_force);

}  // namespace hearsay::cli
