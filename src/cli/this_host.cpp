#include "cli/this_host.hpp"

#include <thread>

#include "net/socket.hpp"

namespace hearsay::cli {
namespace {

constexpr Duration kLookAgainAfter = std::chrono::milliseconds(50);

bool is_there(const std::filesystem::path& folder) {
  std::error_code ignored;
  return std::filesystem::exists(folder, ignored);
}

// Names are not looked up: a fleet has thousands, and they may lead to a bridge that each host has.
bool is_own(Address address, const std::set<std::string>& own_hosts) {
  if (address.is_loopback() || own_hosts.contains(address.host)) return true;
  address.port = 0;
  return address.numeric &&
         resolve(address).and_then([](const SocketAddresses& found) { return listen_on(found); });
}

ThisHost look_around(const Names& names, const std::string& only) {
  const Fleet& fleet = names.fleet();
  ThisHost host;
  std::set<MachineId> heard;
  std::set<std::string> own_hosts;
  std::vector<const MachineEntry*> others;
  for (const MachineEntry& machine : fleet.machines) {
    if (machine.retired || (!only.empty() && machine.name != only)) continue;
    const std::optional<Status> status = local_status(names, machine);
    if (!status) {
      others.push_back(&machine);
      continue;
    }
    host.running.insert(machine.id);
    own_hosts.insert(must(parse_address(machine.address)).host);
    for (const MachineStatus& other : status->machines) {
      if (other.heard) heard.insert(other.machine);
    }
  }
  // An agent makes its run folder before it can be heard, so this must be looked at second.
  for (const MachineEntry* machine : others) {
    if (is_there(fleet.run_dir_of(*machine)) ||
        (!heard.contains(machine->id) &&
         (is_there(fleet.state_dir_of(*machine)) ||
          is_own(must(parse_address(machine->address)), own_hosts))))
      host.missing.insert(machine->id);
  }
  return host;
}

}  // namespace

ThisHost await_agents(const Names& names, const std::string& only, Deadline deadline) {
  for (;; std::this_thread::sleep_for(kLookAgainAfter)) {
    ThisHost host = look_around(names, only);
    if (host.missing.empty() || Clock::now() >= deadline) return host;
  }
}

}  // namespace hearsay::cli
