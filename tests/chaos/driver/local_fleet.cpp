#include "driver/local_fleet.hpp"

#include <sys/resource.h>

#include "check/digest.hpp"
#include "fleet/save.hpp"

namespace hearsay::chaos {

namespace fs = std::filesystem;

LocalFleet::LocalFleet(LocalFleetOptions options)
    : options_(std::move(options)), files_(options_.plan), proxy_(options_.load.seed) {
  // The proxy has a few descriptors for every pair of machines.
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);

  if (options_.record.empty()) options_.record = folder() / "record";
  fs::create_directories(options_.record);
  for (const MachineEntry& machine : fleet().machines) publish(machine.id);
}

fs::path LocalFleet::file_of(MachineId machine) const {
  return folder() / fmt::format("machine-{}.toml", machine);
}

fs::path LocalFleet::key_file_of(MachineId machine) const {
  return file_of(machine).replace_extension(".key");
}

void LocalFleet::publish(MachineId machine) {
  Fleet copy = fleet();
  copy.key_file = key_file_of(machine);
  fs::copy_file(fleet().key_file, copy.key_file, fs::copy_options::skip_existing);
  for (MachineEntry& other : copy.machines) {
    if (other.id == machine || !options_.proxied) continue;
    const Pair pair{machine, other.id};
    if (!links_.contains(pair)) {
      const std::string address = reserve_address();
      links_[pair] = {proxy_.add_link(address, other.address), address};
      apply_conditions(pair);
    }
    other.address = other.listen = links_[pair].address;
  }
  // While the driver waited for a sync, it would restart no agent.
  test::must(save_fleet(copy, file_of(machine), Outlasts::process));

  const HostOptions options{
      file_of(machine),  fleet().machine(machine)->name, options_.record,    options_.load,
      options_.recorded, options_.program_bytes,         options_.disk_bytes};
  hosts_.try_emplace(machine, options).first->second.follow_fleet();
}

MachineId LocalFleet::add_joiner() {
  const auto place = static_cast<MachineId>(hosts_.size());
  std::string members = fleet().machines.front().address + "," + fleet().machines.back().address;
  hosts_.try_emplace(place, HostOptions{file_of(0),
                                        joiner_name(place),
                                        options_.record,
                                        options_.load,
                                        options_.recorded,
                                        options_.program_bytes,
                                        0,
                                        {"--join", std::move(members), "--key", key_file_of(0),
                                         "--address", reserve_address(), "--state-dir",
                                         fleet().state_dir, "--run-dir", fleet().run_dir}});
  return place;
}

void LocalFleet::tend() {
  for (auto& [id, host] : hosts_) host.tend();
}

bool LocalFleet::run_until(const std::function<bool()>& condition, Duration limit) {
  return test::eventually(
      [&] {
        tend();
        return condition();
      },
      limit);
}

void LocalFleet::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

void LocalFleet::apply_conditions(Pair dialled) {
  if (const auto link = links_.find(dialled); link != links_.end()) {
    proxy_.set(link->second.id, conditions_[dialled], conditions_[{dialled.second, dialled.first}]);
  }
}

void LocalFleet::set_link(MachineId from, MachineId to, const Conditions& conditions) {
  conditions_[{from, to}] = conditions;
  apply_conditions({from, to});
  apply_conditions({to, from});
}

void LocalFleet::set_both_ways(MachineId one, MachineId other, const Conditions& conditions) {
  set_link(one, other, conditions);
  set_link(other, one, conditions);
}

void LocalFleet::isolate(MachineId machine, const Conditions& conditions) {
  for (const auto& [other, host] : hosts_) set_both_ways(machine, other, conditions);
}

Traffic LocalFleet::traffic(MachineId dialler, MachineId target) const {
  return proxy_.traffic(links_.at({dialler, target}).id);
}

std::uint64_t LocalFleet::bytes_moved(MachineId machine) const {
  std::uint64_t bytes = 0;
  for (const auto& [pair, link] : links_) {
    if (pair.first == machine || pair.second == machine) bytes += proxy_.traffic(link.id).bytes;
  }
  return bytes;
}

void LocalFleet::heal() {
  conditions_.clear();
  for (const auto& [pair, link] : links_) apply_conditions(pair);
  for (auto& [id, host] : hosts_) host.heal();
}

std::vector<Life> LocalFleet::finish() {
  for (auto& [id, host] : hosts_) host.end_load();
  // A client that never closes is killed below, and the checker reports it.
  std::ignore = run_until([&] {
    return std::ranges::none_of(hosts_, [](auto& host) { return host.second.workers_running(); });
  });
  for (auto& [id, host] : hosts_) host.reboot(Disk::kept, kForever);
  return load_lives({options_.record}, {});
}

}  // namespace hearsay::chaos
