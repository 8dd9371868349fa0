#include "cli/this_host.hpp"

#include <unistd.h>

#include <climits>
#include <map>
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
bool could_listen_here(Address address) {
  if (!address.numeric) return true;
  address.port = 0;
  return resolve(address)
      .and_then([](const SocketAddresses& found) { return listen_on(found); })
      .has_value();
}

// Its own address may not be up yet, so the signs that it belongs here count too.
bool could_run_here(const Finder& finder, const MachineEntry& machine, const std::string& host) {
  const std::optional<Fleet>& file = finder.hints();
  return is_there(finder.site(machine.name).folder.path) ||
         (file && is_there(file->state_dir_of(machine))) || is_named_like(machine.name, host) ||
         is_named_like(must(parse_address(machine.address)).host, host) ||
         could_listen_here(must(parse_address(machine.listen)));
}

bool has_no_agent(const os::RunFolder& folder) {
  if (!is_there(folder.path)) return true;
  const auto lock = os::LockFile::open(folder.agent_lock(), os::LockFile::IfMissing::fail);
  return lock && !lock->held_by_another();
}

// Takes every machine that could run here for missing.
ThisHost look_around(const Names& names, const std::string& only, std::set<MachineId>& heard) {
  const std::string name = host_name();
  ThisHost host;
  for (const MachineEntry& machine : names.fleet().machines) {
    if (machine.retired || (!only.empty() && machine.name != only)) continue;
    if (const std::optional<Status> status = local_status(names.finder(), machine)) {
      host.running.insert(machine.id);
      for (const MachineStatus& other : status->machines) {
        if (other.heard) heard.insert(other.machine);
      }
    } else if (!only.empty() || could_run_here(names.finder(), machine, name)) {
      host.missing.insert(machine.id);
    }
  }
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
  const Fleet& fleet = names.fleet();
  std::map<MachineId, Deadline> absent_since;
  std::set<MachineId> elsewhere;
  for (;; std::this_thread::sleep_for(kLookAgainAfter)) {
    const Deadline now = Clock::now();
    std::set<MachineId> heard;
    ThisHost host = look_around(names, only, heard);
    bool awaits_proof = false;
    for (const MachineEntry& machine : fleet.machines) {
      // An agent makes its run folder before it can be heard, so this must be looked at second.
      if (!host.missing.contains(machine.id) ||
          !has_no_agent(names.finder().site(machine.name).folder)) {
        absent_since.erase(machine.id);
        elsewhere.erase(machine.id);
        continue;
      }
      const Deadline since = absent_since.try_emplace(machine.id, Clock::now()).first->second;
      if (!heard.contains(machine.id)) continue;
      if (now - since >= kHeardAfterDeath) {
        elsewhere.insert(machine.id);
      } else {
        awaits_proof |= since <= deadline;
      }
    }
    for (const MachineId id : elsewhere) host.missing.erase(id);
    if (host.missing.empty() && !host.running.empty()) return host;
    if (now >= deadline && !awaits_proof) return host;
  }
}

void note_latecomers(const Names& names, const std::string& only, ThisHost& host) {
  std::set<MachineId> heard;
  for (const MachineId id : look_around(names, only, heard).running) {
    if (!host.running.contains(id)) host.missing.insert(id);
  }
  // One that has joined may have a run folder of its own.
  for (const MachineEntry& machine : names.fleet().machines) {
    if (machine.retired || host.running.contains(machine.id) || !only.empty()) continue;
    Site usual = names.finder().site(machine.name);
    usual.folder = {std::filesystem::path(kJoinersRunDir) / machine.name};
    usual.fleet_id = names.fleet().id;
    if (is_there(usual.folder.path) && LocalAgent::open(usual)) host.missing.insert(machine.id);
  }
}

}  // namespace hearsay::cli
