#include "fleet/create.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "fleet/files.hpp"
#include "fleet/keys.hpp"
#include "fleet/ports.hpp"
#include "fleet/save.hpp"
#include "os/accounts.hpp"
#include "os/procfs.hpp"

namespace hearsay {
namespace {

// More would let a few large fleets use up the host's ports.
constexpr std::size_t kMostLingeringPorts = 256;

// No port stays open, since a large fleet has more of them than a process may hold.
Result<std::vector<MachineEntry>> local_machines(const FleetPlan& plan) {
  std::set<std::string> addresses;
  while (addresses.size() < plan.machines * (plan.local_metrics ? 2 : 1)) {
    auto port = ReservedPort::reserve();
    if (!port) return fail(port.error());
    addresses.insert(port->address());
    if (addresses.size() <= kMostLingeringPorts) std::move(*port).linger();
  }
  std::vector<MachineEntry> machines(plan.machines);
  auto next = addresses.begin();
  for (MachineEntry& machine : machines) {
    machine.address = *next++;
    if (plan.local_metrics) machine.metrics = *next++;
  }
  return machines;
}

// Only in a folder that is plainly meant for this host and this user.
void mark_as_new(const std::filesystem::path& file, const Fleet& fleet) {
  const auto is_local = [](const MachineEntry& one) { return one.address.starts_with("127."); };
  const std::string& user = fleet.access.agent_user;
  if (fleet.machines.size() >= 3 || (!user.empty() && os::user_id(user) != geteuid())) return;
  const std::filesystem::path parent = fleet.state_dir.parent_path();
  struct stat about {};
  const bool is_own = stat(parent.c_str(), &about) == 0 && about.st_uid == geteuid();
  if (parent != folder_of(file) && !(is_own && std::ranges::all_of(fleet.machines, is_local)))
    return;
  mkdir(fleet.state_dir.c_str(), 0700);
  // Without its mark a machine only waits.
  for (const MachineEntry& machine : fleet.machines)
    (void)write_config(mark_of_novelty(fleet, machine), {}, Readers::owner, Outlasts::process);
}

}  // namespace

Result<Fleet> plan_fleet(const std::filesystem::path& file, const FleetPlan& plan) {
  const std::size_t machines = plan.hosts.empty() ? plan.machines : plan.hosts.size();
  const std::size_t workers = plan.worker_names.empty() ? plan.workers : plan.worker_names.size();
  if (machines == 0 || machines > kMaxMachines || workers > kMaxWorkers) {
    return fail(Errc::invalid_argument, "a fleet has 1 to " + std::to_string(kMaxMachines) +
                                            " machines and at most " + std::to_string(kMaxWorkers) +
                                            " workers");
  }
  const auto id = random_number();
  if (!id) return fail(id.error());
  auto hosts = plan.hosts.empty() ? local_machines(plan) : plan.hosts;
  if (!hosts) return fail(hosts.error());

  const auto path = [&](const std::filesystem::path& given, const std::filesystem::path& usual) {
    return (given.empty() ? usual : given).string();
  };
  const WrittenPaths written{path(plan.key_file, file.stem().string() + ".key"),
                             path(plan.state_dir, file.stem().string() + ".state"),
                             path(plan.run_dir, default_run_dir(*id))};
  const std::filesystem::path folder = folder_of(file);
  Fleet fleet{.id = *id,
              .key_file = resolve_path(folder, written.key_file),
              .state_dir = resolve_path(folder, written.state_dir),
              .run_dir = resolve_path(folder, written.run_dir),
              .settings = plan.settings,
              .machines = std::move(*hosts),
              .access = plan.access,
              .written = written};
  for (MachineId index = 0; MachineEntry & machine : fleet.machines) {
    machine.id = index++;
    if (machine.name.empty()) machine.name = default_machine_name(machine.id);
    if (plan.zones != 0) machine.zone = 'z' + std::to_string(machine.id % plan.zones);
  }
  if (std::ranges::none_of(fleet.machines, &MachineEntry::witness)) {
    choose_witnesses(fleet.machines);
  }
  // The file says so only where that spares the founding a wait for machines that are no witnesses.
  fleet.may_be_upgraded = std::ranges::all_of(
      std::span(fleet.machines).first(std::min<std::size_t>(machines, 3)), &MachineEntry::witness);
  for (std::size_t index = 0; index < workers; ++index) {
    fleet.workers.push_back({
        .id = static_cast<WorkerId>(index),
        .name = plan.worker_names.empty() ? 'w' + std::to_string(index) : plan.worker_names[index],
        .machine = static_cast<MachineId>(index % machines),
    });
  }
  return parse_fleet(format_fleet(fleet, file), file);
}

Result<> write_new_fleet(const std::filesystem::path& file, const Fleet& fleet) {
  for (const std::filesystem::path& target : {file, fleet.key_file}) {
    std::error_code error;
    if (std::filesystem::exists(target, error)) {
      return fail(Errc::invalid_argument, target.string() + " already exists");
    }
    const std::filesystem::path folder = folder_of(target);
    std::filesystem::create_directories(folder, error);
    if (error) return fail(Errc::io, "cannot create " + folder.string() + ": " + error.message());
  }
  return random_key()
      .and_then([&](const Key& key) {
        return save_keys(fleet.key_file, {&key, 1});
      })
      .and_then([&] { return save_fleet(fleet, file); })
      .map([&] { mark_as_new(file, fleet); });
}

Result<Fleet> create_fleet(const std::filesystem::path& file, const FleetPlan& plan) {
  return plan_fleet(file, plan).and_then([&](const Fleet& fleet) {
    return write_new_fleet(file, fleet).map([&] { return fleet; });
  });
}

std::filesystem::path mark_of_novelty(const Fleet& fleet, const MachineEntry& machine) {
  const std::string stem = ".new-" + machine.name + "-";
  // A backup may bring back the mark of an earlier boot, which matters if the fleet could grow.
  if (std::error_code ignored; !fleet.is_joinable()) {
    for (const auto& entry : std::filesystem::directory_iterator(fleet.state_dir, ignored)) {
      const std::string name = entry.path().filename();
      if (name.substr(0, name.rfind('-') + 1) == stem) return entry.path();
    }
  }
  return fleet.state_dir / (stem + std::to_string(os::boot_id().value_or(0)));
}

void remove_fleet_data(const Fleet& fleet) {
  std::error_code ignored;
  for (const MachineEntry& machine : fleet.machines) {
    std::filesystem::remove_all(fleet.state_dir_of(machine), ignored);
    std::filesystem::remove_all(fleet.run_dir_of(machine), ignored);
    std::filesystem::remove(mark_of_novelty(fleet, machine), ignored);
  }
  // Only if empty: the two folders may be shared with other things.
  std::filesystem::remove(fleet.state_dir, ignored);
  std::filesystem::remove(fleet.run_dir, ignored);
}

}  // namespace hearsay
