#include "bench/run/fleets.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <map>

#include "bench/load/failure.hpp"
#include "fleet/address.hpp"

namespace hearsay::bench {

TemporaryFleet::TemporaryFleet(const FleetPlan& plan) {
  std::string folder = std::filesystem::temp_directory_path() / "hearsay-bench-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) throw_errno("cannot create " + folder);
  folder_ = folder;
  auto fleet = create_fleet(file(), plan);
  if (!fleet) std::filesystem::remove_all(folder_);
  fleet_ = must(std::move(fleet));
}

TemporaryFleet::~TemporaryFleet() {
  remove_fleet_data(fleet_);
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
  std::filesystem::remove_all(fleet_.run_dir, ignored);  // With those of machines that joined.
}

std::vector<MachineEntry> machines_on_hosts(const std::string& pattern, std::uint32_t machines,
                                            std::uint32_t machines_per_host, std::uint16_t port) {
  const std::size_t hole = pattern.find("{}");
  if (hole == std::string::npos) {
    throw BadUsage("--hosts needs {} where each host's number goes, as in \"host{}\"");
  }
  std::vector<MachineEntry> entries;
  for (std::uint32_t machine = 0; machine < machines; ++machine) {
    const auto host =
        std::string(pattern).replace(hole, 2, std::to_string(machine / machines_per_host));
    const std::uint32_t own_port = port + machine % machines_per_host;
    entries.push_back({.address = fmt::format("{}:{}", host, own_port),
                       .listen = fmt::format("0.0.0.0:{}", own_port)});
  }
  return entries;
}

std::vector<MachineId> machines_of_host(const Fleet& fleet, std::uint32_t host_index) {
  std::map<std::string, std::size_t> indexes;
  std::vector<MachineId> machines;
  for (const MachineEntry& machine : fleet.machines) {
    const std::string host = must(parse_address(machine.address)).host;
    if (indexes.try_emplace(host, indexes.size()).first->second == host_index) {
      machines.push_back(machine.id);
    }
  }
  if (machines.empty()) {
    throw BadUsage(fmt::format("--host-index is {}, but the fleet's hosts are 0 to {}", host_index,
                               indexes.size() - 1));
  }
  return machines;
}

std::string worker_name(const Fleet& fleet, WorkerId worker) {
  return worker < fleet.workers.size() ? fleet.workers[worker].name : fmt::format("new-{}", worker);
}

JoinOptions options_to_replace(const Fleet& fleet, MachineId machine, Duration timeout) {
  constexpr std::uint16_t kPortsAbove = 500;
  const MachineEntry& old = fleet.machines[machine];
  JoinOptions options{
      .through = fleet.machines.front().address + "," + fleet.machines.back().address,
      .key_file = fleet.key_file,
      .state_dir = fleet.state_dir,
      .run_dir = fleet.run_dir,
      .zone = old.zone,
      .timeout = timeout};
  if (must(parse_address(old.address)).is_loopback()) return options;
  const auto beside = [](const std::string& text) {
    Address address = must(parse_address(text));
    address.port += kPortsAbove;
    return address.to_string();
  };
  options.address = beside(old.address);
  options.listen = beside(old.listen);
  return options;
}

}  // namespace hearsay::bench
