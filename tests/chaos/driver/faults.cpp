#include "driver/faults.hpp"

#include <csignal>

namespace hearsay::chaos {

using namespace std::chrono_literals;

Faults::Faults(LocalFleet& fleet, unsigned kinds, std::uint64_t seed, Duration mean_gap,
               Duration longest)
    : fleet_(fleet),
      random_(seed),
      mean_gap_(mean_gap),
      longest_(longest),
      log_(fleet.record() / "faults.log"),
      next_fault_(Clock::now()),
      key_(test::must(load_keys(fleet.fleet().key_file)).front()) {
  const auto offer = [&](FaultKind kind, std::size_t weight, void (Faults::*fault)()) {
    if ((kinds & kind) != 0) menu_.insert(menu_.end(), weight, fault);
  };
  offer(kWorkerFaults, 10, &Faults::hurt_worker);
  offer(kAgentFaults, 5, &Faults::hurt_agent);
  offer(kMachineFaults, 3, &Faults::hurt_machine);
  offer(kLinkFaults, 8, &Faults::hurt_link);
  offer(kLinkFaults, 1, &Faults::split_fleet);
  offer(kFleetChanges, 3, &Faults::change_fleet);
  offer(kKeyRotations, 1, &Faults::rotate_key);
  offer(kRollingRestarts, 3, &Faults::restart_next_agent);
  offer(kMistakes, 1, &Faults::start_clone);
  offer(kClones, 3, &Faults::clone_across_cut);
  offer(kRollingReboots, 8, &Faults::reboot_next_machine);
  offer(kReplacements, 4, &Faults::replace_machine);
  offer(kBlackouts, 1, &Faults::black_out);
  offer(kWideOutages, 1, &Faults::lose_many_machines);
  offer(kFullDisks, 4, &Faults::fill_disk);
  offer(kJoins, 6, &Faults::churn_workers);
  offer(kJoins, 3, &Faults::churn_machines);
  offer(kMistakes, 2, &Faults::ship_bad_file);
  offer(kStandbys, 10, &Faults::succeed_agent);
  may_kill_agents_ = (kinds & kAgentFaults) != 0;
}

void Faults::log(const std::string& text) { log_ << wall_now() << ' ' << text << std::endl; }

void Faults::step() {
  while (!planned_.empty() && planned_.begin()->first <= Clock::now()) {
    planned_.extract(planned_.begin()).mapped()();
  }
  learn_ids();
  if (menu_.empty()) return;
  bury_the_dead();
  if (Clock::now() >= grow_at_ && !rotating_) grow_fleet();
  if (Clock::now() < next_fault_) return;
  next_fault_ = Clock::now() + below(2 * mean_gap_.count()) * 1ns;
  ++count_;
  (this->*menu_[below(menu_.size())])();
}

void Faults::finish() {
  menu_.clear();
  fleet_.heal();
  std::ignore = fleet_.run_until([&] {
    step();
    return planned_.empty() &&
           std::ranges::all_of(lodgers_, [](const auto& one) { return one.second.id.has_value(); });
  });
  if (in_upkeep_ && !joiners_.empty()) ++machines_stuck_;
  log("healed");
}

// No gap at all; under the silence threshold; over it; and over the delivery timeout.
Duration Faults::any_duration() {
  constexpr std::array kLongest{1ms, 1ms, 300ms, 300ms, 300ms, 2000ms, 2000ms, 7000ms};
  const Duration longest = std::min<Duration>(longest_, kLongest.at(below(kLongest.size())));
  return below(longest / 1ms) * 1ms;
}

MachineId Faults::any_machine() {
  const std::vector<MachineEntry>& machines = fleet_.fleet().machines;
  while (true) {
    if (const MachineEntry& drawn = machines[below(machines.size())]; !drawn.retired) {
      return drawn.id;
    }
  }
}

void Faults::hurt(Service& service, const std::string& name) {
  const Duration duration = any_duration();
  const std::size_t draw = below(4);
  log(fmt::format("{} {} for {} ms", std::array{"pause", "stop", "kill", "kill"}.at(draw), name,
                  duration / 1ms));
  if (draw == 0) return service.pause(duration);
  service.end(draw == 1 ? SIGTERM : SIGKILL, duration);
}

void Faults::hurt_worker() {
  const WorkerEntry& worker = fleet_.fleet().workers[below(fleet_.fleet().workers.size())];
  if (worker.retired) return;
  std::map<WorkerId, Service>& workers = fleet_.host(worker.machine).workers();
  if (const auto found = workers.find(worker.id); found != workers.end()) {
    hurt(found->second, fmt::format("worker {}", worker.id));
  }
}

void Faults::hurt_agent() {
  const MachineId machine = any_machine();
  hurt(fleet_.host(machine).agent(), fmt::format("agent {}", machine));
}

void Faults::hurt_machine() {
  const MachineId machine = any_machine();
  Host& host = fleet_.host(machine);
  const Duration duration = any_duration();
  const std::size_t draw = below(4);
  log(fmt::format("{} machine {} for {} ms",
                  std::array{"reboot", "wipe", "roll back", "pause"}.at(draw), machine,
                  duration / 1ms));
  if (draw == 3) return host.pause(duration);
  if (static_cast<Disk>(draw) == Disk::kept) {
    host.back_up();
  } else {
    lost_disks_.insert(machine);
  }
  host.reboot(static_cast<Disk>(draw), duration);
}

void Faults::break_for(Duration duration, MachineId from, MachineId to,
                       const Conditions& conditions) {
  fleet_.set_link(from, to, conditions);
  planned_.emplace(Clock::now() + duration, [=, this] { fleet_.set_link(from, to, {}); });
}

void Faults::hurt_link() {
  constexpr std::array<std::pair<std::string_view, Conditions>, 5> kHarms{{
      {"cut", {.blocked = true}},
      {"refuse", {.refused = true}},
      {"reset often", {.mean_bytes_to_reset = 5'000}},
      {"reset at times", {.mean_bytes_to_reset = 100'000}},
      {"slow down", {.bytes_per_second = 50'000}},
  }};
  const auto& [name, conditions] = kHarms.at(below(kHarms.size()));
  const MachineId machine = any_machine();
  const MachineId only = any_machine();
  const bool all = only == machine || below(3) == 0;
  const std::size_t ways = below(4);
  const Duration duration = any_duration() + 100ms;
  log(fmt::format("{} {} {} {} for {} ms", name, machine,
                  std::array{"->", "<-", "<->", "<->"}.at(ways), all ? "all" : std::to_string(only),
                  duration / 1ms));
  for (const auto& [other, host] : fleet_.hosts()) {
    if (!all && other != only) continue;
    if (ways != 1) break_for(duration, machine, other, conditions);
    if (ways != 0) break_for(duration, other, machine, conditions);
  }
}

void Faults::split_fleet() {
  const Duration duration = any_duration() + 100ms;
  std::set<MachineId> side;
  for (const auto& [machine, host] : fleet_.hosts()) {
    if (below(2) == 0) side.insert(machine);
  }
  log(fmt::format("split off {} for {} ms", fmt::join(side, ","), duration / 1ms));
  for (const MachineId inside : side) {
    for (const auto& [outside, host] : fleet_.hosts()) {
      if (side.contains(outside)) continue;
      break_for(duration, inside, outside, {.blocked = true});
      break_for(duration, outside, inside, {.blocked = true});
    }
  }
}

}  // namespace hearsay::chaos
