#include "bench/runs.hpp"

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "bench/control/follower.hpp"
#include "bench/control/leader.hpp"
#include "bench/results/report_file.hpp"
#include "bench/run/fleets.hpp"
#include "bench/run/generator_cost.hpp"
#include "bench/run/hearsay_system.hpp"
#include "bench/run/host.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

// How much earlier than the leader a host may have been started.
constexpr Duration kHeadStart = 60s;

double generator_cpu_us(const Plan& plan, std::span<const MachineId> machines,
                        const RunOptions& options) {
  if (plan.test != Workload::load || plan.rate == 0 || options.generator_seconds == 0) return 0;
  return measure_generator(plan, machines, options.generator_seconds);
}

std::vector<MachineId> own_machines(const Fleet& fleet, const FleetPart& part) {
  if (part.host_index) return machines_of_host(fleet, *part.host_index);
  std::set<MachineId> machines;
  for (const std::string& name : part.machines) {
    const MachineEntry* machine = fleet.machine(name);
    if (machine == nullptr) {
      throw BadUsage(fmt::format("{} has no machine named \"{}\"", part.fleet.string(), name));
    }
    machines.insert(machine->id);
  }
  if (machines.empty() && !part.lead) {
    throw BadUsage("--fleet needs --machine, --host-index or --lead");
  }
  return {machines.begin(), machines.end()};
}

Address leader_address(const Fleet& fleet, const FleetPart& part) {
  if (!part.leader.empty()) return must(parse_address(part.leader, part.control_port));
  Address address = must(parse_address(fleet.machines.front().address));
  address.port = part.control_port;
  return address;
}

std::unique_ptr<System> make_peer(const Plan& plan, const std::vector<Address>& hosts,
                                  const RunOptions& options) {
  if (!options.peer) return nullptr;
  if (plan.queries || plan.publish != 0 || !plan.outages.empty() || plan.churn != 0 ||
      plan.replace != 0 || plan.upgrade_batch != 0 || plan.test == Workload::backlog ||
      plan.threads > 1) {
    throw BadUsage(
        "--queries, --publish, --outage, --churn, --replace, --upgrade-batch, --threads and --test "
        "backlog "
        "are for Hearsay alone");
  }
  return options.peer(plan, hosts);
}

std::vector<Address> addresses_of(const Fleet& fleet) {
  std::vector<Address> addresses;
  addresses.reserve(fleet.machines.size());
  for (const MachineEntry& machine : fleet.machines) {
    addresses.push_back(must(parse_address(machine.address)));
  }
  return addresses;
}

}  // namespace

Report run_here(Plan plan, const FleetPlan& fleet, const RunOptions& options) {
  const TemporaryFleet temporary(fleet);
  HearsaySystem hearsay(temporary.file(), options.start_timeout, options.verbose);
  hearsay.spin = options.spin;
  hearsay.fit(plan);
  const auto peer = make_peer(plan, {}, options);
  System& system = peer ? *peer : hearsay;
  const std::vector<MachineId> machines = all_machines(plan);
  const double generator_us = generator_cpu_us(plan, machines, options);
  SoloLink link(options.start_timeout);
  Report report = run_host(plan, machines, system, link);
  report.hosts.front().generator_cpu_us = generator_us;
  return report;
}

std::optional<Report> run_fleet_part(Plan plan, const FleetPart& part, const RunOptions& options) {
  if (plan.test == Workload::backlog)
    throw BadUsage("--test backlog runs on one host, without --fleet");
  const Duration patience = options.start_timeout + kHeadStart;
  HearsaySystem hearsay(part.fleet, patience, options.verbose);
  hearsay.spin = options.spin;
  hearsay.fit(plan);
  const Fleet& fleet = hearsay.fleet();
  const auto peer = make_peer(plan, addresses_of(fleet), options);
  System& system = peer ? *peer : hearsay;
  const std::vector<MachineId> machines = own_machines(fleet, part);
  const Address leader = leader_address(fleet, part);
  const Ticket ticket{fleet.id, fingerprint(plan)};

  const auto follow = [&] {
    const auto link = Follower::make(leader, ticket, plan, machines, patience);
    const double generator_us = generator_cpu_us(plan, machines, options);
    Report report = run_host(plan, machines, system, *link);
    report.hosts.front().generator_cpu_us = generator_us;
    report.hosts.front().name = must(parse_address(fleet.machines[machines.front()].address)).host;
    const std::string usual = "bench-" + fleet.machines[machines.front()].name + ".json";
    const std::filesystem::path file = part.output.empty() ? usual : part.output.string();
    // The leader first, so that a file that cannot be written costs no result.
    const bool handed_in = link->hand_in(format_report(report));
    save_report(report, file);
    if (!handed_in) throw Failure("the leader did not take the result; it is in " + file.string());
  };
  if (!part.lead && !(part.leader.empty() && machines.front() == 0)) {
    follow();
    return std::nullopt;
  }

  Children children;
  if (!machines.empty()) children.spawn(Role::host, "host", follow);
  const Barrier barrier(plan, ticket, Clock::now() + options.start_timeout, system.drain_time());
  Report merged = lead(barrier, ticket, leader.port);
  children.await(Role::host, Clock::now() + 10s);
  return merged;
}

void save_report(const Report& report, const std::filesystem::path& file) {
  std::ofstream out(file);
  if (!(out << format_report(report) << std::flush)) throw_errno("cannot write " + file.string());
}

Report merge_files(const std::vector<std::filesystem::path>& files) {
  Report merged;
  for (const std::filesystem::path& file : files) {
    std::ifstream in(file);
    if (!in) throw_errno("cannot read " + file.string());
    try {
      merged.merge(parse_report(std::string(std::istreambuf_iterator<char>(in), {})));
    } catch (const std::exception& error) {
      throw Failure(file.string() + ": " + error.what());
    }
  }
  return merged;
}

}  // namespace hearsay::bench
