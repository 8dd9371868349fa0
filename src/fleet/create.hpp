// Making a new fleet.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

struct FleetPlan {
  // This many machines on free loopback ports, unless `hosts` lists them.
  std::size_t machines = 1;
  bool local_metrics = false;  // Give each of those a port for metrics too.
  // Each needs only an `address`. Ids are given in order, a missing name becomes m0, m1, ...
  // and witnesses are chosen unless some are marked.
  std::vector<MachineEntry> hosts = {};

  std::size_t zones = 0;  // Deal the machines in turn to so many zones, named z0, z1, ...

  // This many workers named w0, w1, ..., unless `worker_names` lists them. They are dealt out
  // like cards: worker i lives on machine i % machines.
  std::size_t workers = 0;
  std::vector<std::string> worker_names = {};

  Settings settings = {};
  Access access = {};
  // Written as given, so relative to the fleet file's folder. For fleet.toml the defaults are
  // fleet.key, fleet.state and a folder in /dev/shm.
  std::filesystem::path key_file = {};
  std::filesystem::path state_dir = {};
  std::filesystem::path run_dir = {};
};

inline std::string default_machine_name(std::size_t id) { return 'm' + std::to_string(id); }

// Writes a fleet file with a new id, and a new key file, making their folders. Replaces neither:
// fails with `invalid_argument` if one exists, and otherwise with `bad_config` or `io`.
Result<Fleet> create_fleet(const std::filesystem::path& file, const FleetPlan& plan);

// Its two halves. The first writes nothing.
Result<Fleet> plan_fleet(const std::filesystem::path& file, const FleetPlan& plan);
Result<> write_new_fleet(const std::filesystem::path& file, const Fleet& fleet);

// Deletes the state and run folders of a fleet's machines. Its agents must have stopped for good.
void remove_fleet_data(const Fleet& fleet);

// It lies there until that machine of a new fleet first starts, to show that it has lost no disk.
// Its name has the host's boot, so that no image of the disk brings it back to a joinable fleet.
std::filesystem::path mark_of_novelty(const Fleet& fleet, const MachineEntry& machine);

}  // namespace hearsay
