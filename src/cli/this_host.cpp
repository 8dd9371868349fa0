#include "cli/this_host.hpp"

#include <unistd.h>

#include <climits>
#include <thread>

#include "fleet/text.hpp"
#include "net/socket.hpp"
#include "os/lock.hpp"

namespace hearsay::cli {
namespace {

constexpr Duration kLookAgainAfter = std::chrono::milliseconds(50);
// With a margin.
constexpr Duration kHeardAfterDeath = std::chrono::seconds(3);

bool is_there(const std::filesystem::path& folder) {
  std::error_code ignored;
  return std::filesystem::exists(folder, ignored);
}

// Names are not looked up: a fleet has thousands, and they may lead to a bridge that each host has.
bool is_own(Address address, const std::set<std::string>& own_hosts) {
  if (address.is_wildcard()) return false;
  if (address.is_loopback() || own_hosts.contains(address.host)) return true;
  address.port = 0;
  return address.numeric &&
         resolve(address).and_then([](const SocketAddresses& found) { return listen_on(found); });
}

bool has_no_agent(const os::RunFolder& folder) {
  if (!is_there(folder.path)) return true;
  const auto lock = os::LockFile::open(folder.agent_lock(), os::LockFile::IfMissing::fail);
  return lock && !lock->held_by_another();
}

// `moved` keeps only the machines that are heard, though they have no run folder in use here.
ThisHost look_around(const Names& names, const std::string& only, std::set<MachineId>& moved) {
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
  const std::string name = host_name();
  const auto seems_here = [&](const MachineEntry& machine) {
    const Address address = must(parse_address(machine.address));
    return machine.name == only || is_named_like(machine.name, name) ||
           is_named_like(address.host, name) || is_there(fleet.state_dir_of(machine)) ||
           is_own(address, own_hosts) || is_own(must(parse_address(machine.listen)), own_hosts);
  };
  for (const MachineEntry* machine : others) {
    if (is_there(fleet.run_dir_of(*machine)) || seems_here(*machine))
      host.missing.insert(machine->id);
  }
  // An agent makes its run folder before it can be heard, so this must be looked at second.
  std::erase_if(moved, [&](MachineId id) {
    return !heard.contains(id) || !has_no_agent({fleet.run_dir_of(*fleet.machine(id))});
  });
  return host;
}

}  // namespace

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  if (gethostname(buffer.data(), HOST_NAME_MAX) != 0) throw_errno("read this host's name");
  return lower_case(buffer.data());
}

bool is_named_like(std::string_view machine, const std::string& host) {
  const std::string name = lower_case(machine);
  return name == host || name.starts_with(host + '.') || host.starts_with(name + '.');
}

ThisHost await_agents(const Names& names, const std::string& only, Deadline deadline) {
  std::set<MachineId> moved;
  for (const MachineEntry& machine : names.fleet().machines) moved.insert(machine.id);
  for (const Deadline proof_at = Clock::now() + kHeardAfterDeath;;
       std::this_thread::sleep_for(kLookAgainAfter)) {
    const bool is_proof = Clock::now() >= proof_at;
    ThisHost host = look_around(names, only, moved);
    if (is_proof) std::erase_if(host.missing, [&](MachineId id) { return moved.contains(id); });
    if ((host.missing.empty() && !host.running.empty()) || Clock::now() >= deadline) return host;
  }
}

void note_latecomers(const Names& names, const std::string& only, ThisHost& host) {
  std::set<MachineId> moved;
  for (const MachineId id : look_around(names, only, moved).running) {
    if (!host.running.contains(id)) host.missing.insert(id);
  }
}

}  // namespace hearsay::cli
