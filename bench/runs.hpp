// The two ways to run a plan: a whole fleet on this host, or this host's part of a
// real one. Both throw `Failure`.
#pragma once

#include "bench/run/system.hpp"
#include "fleet/address.hpp"
#include "fleet/create.hpp"

namespace hearsay::bench {

// Makes a system to run in Hearsay's place. `hosts` has each machine's address, with a port above
// which the system may listen; it is empty if all are on this host.
using MakePeer =
    std::function<std::unique_ptr<System>(const Plan& plan, const std::vector<Address>& hosts)>;

struct RunOptions {
  std::chrono::seconds start_timeout{120};
  std::uint32_t generator_seconds = 1;  // To measure the generator's own CPU; 0 not to.
  bool verbose = false;
  bool spin = false;   // As in `AgentOptions`.
  MakePeer peer = {};  // Unset: Hearsay.
};

// On a temporary fleet, which decides the plan's workers and machines.
Report run_here(Plan plan, const FleetPlan& fleet, const RunOptions& options);

struct FleetPart {
  std::filesystem::path fleet;
  // This host's machines, by name or by the host's place in the fleet file. It may have none.
  std::vector<std::string> machines;
  std::optional<std::uint32_t> host_index;
  std::string leader;  // By default, the host of the fleet's first machine.
  bool lead = false;   // That host leads without being told to, unless `leader` is given.
  std::uint16_t control_port = 7399;
  std::filesystem::path output;  // For this host's result. By default named after its machine.
};

// Returns all hosts' results on the leader, and nothing elsewhere.
std::optional<Report> run_fleet_part(Plan plan, const FleetPart& part, const RunOptions& options);

void save_report(const Report& report, const std::filesystem::path& file);
Report merge_files(const std::vector<std::filesystem::path>& files);

}  // namespace hearsay::bench
