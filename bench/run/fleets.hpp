// The fleets that the benchmark makes.
#pragma once

#include <hearsay/agent.hpp>

#include "fleet/create.hpp"

namespace hearsay::bench {

// A fleet on loopback ports, in a temporary folder. All of it is removed when this ends.
class TemporaryFleet {
 public:
  explicit TemporaryFleet(const FleetPlan& plan);
  TemporaryFleet(const TemporaryFleet&) = delete;
  TemporaryFleet& operator=(const TemporaryFleet&) = delete;
  ~TemporaryFleet();

  [[nodiscard]] std::filesystem::path file() const { return folder_ / "fleet.toml"; }
  [[nodiscard]] const Fleet& fleet() const { return fleet_; }

 private:
  std::filesystem::path folder_;
  Fleet fleet_;
};

// Machines on the hosts that `pattern` names, with "{}" standing for 0, 1 and so on. Those of one
// host have consecutive ids and consecutive ports, and listen on all of its addresses.
std::vector<MachineEntry> machines_on_hosts(const std::string& pattern, std::uint32_t machines,
                                            std::uint32_t machines_per_host, std::uint16_t port);

// The machines of one host, where hosts are numbered in the order that the fleet first names them.
std::vector<MachineId> machines_of_host(const Fleet& fleet, std::uint32_t host_index);

// Also of one that joins during the run.
std::string worker_name(const Fleet& fleet, WorkerId worker);
inline std::string replacement_name(const MachineEntry& old) { return old.name + "-new"; }
// For a machine on the same host, at another port.
JoinOptions options_to_replace(const Fleet& fleet, MachineId machine, Duration timeout);

}  // namespace hearsay::bench
