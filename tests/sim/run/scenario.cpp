#include "sim/run/scenario.hpp"

#include <set>

#include "fleet/units.hpp"
#include "protocol/common/memory_plan.hpp"
#include "sim/run/tuning/tuning.hpp"
#include "sim/run/upgrade.hpp"

namespace hearsay::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLargeEvery = 1009;
constexpr std::uint64_t kReshapingEvery = 13;

struct FaultKind {
  std::string_view name;
  std::size_t weight;
};
constexpr std::array kFaultKinds{
#define HEARSAY_KIND(name, weight) FaultKind{#name, weight},
    HEARSAY_FAULTS(HEARSAY_KIND)
#undef HEARSAY_KIND
};

// Most bugs show in small fleets, which are also far cheaper. Above 16 machines there is a grid.
std::size_t draw_machine_count(Random& random) {
  const std::uint64_t roll = random.below(100);
  if (roll < 3) return random.between(33, 40);
  if (roll < 10) return random.between(7, 14);
  if (roll < 18) return 1;
  return random.between(2, 6);
}

// Above 64 machines claims are spread differently, and the grid is a cube. Such a seed
// costs as much as a hundred others.
std::size_t draw_large_machine_count(Random& random) {
  return random.one_in(2) ? random.between(65, 90) : random.between(145, 160);
}

Fleet draw_fleet(Random& random, std::size_t machines, std::vector<WorkerId>& spare_ids) {
  const std::size_t most = machines > 6 ? 2 * machines : 3 * machines + 1;
  // The checks cost the square of the workers, so most machines of a large fleet only relay.
  const std::size_t workers = machines > 64
                                  ? random.between(20, 50)
                                  : random.between(std::max<std::size_t>(2, machines - 1), most);
  // Gaps between ids make rows of several blocks.
  const std::size_t stride = machines <= 6 && random.one_in(5) ? 130 / workers : 1;
  Fleet fleet = make_fleet(machines, workers, stride);
  if (machines > 64) {
    for (WorkerEntry& worker : fleet.workers) worker.machine = random.pick(fleet.machines).id;
  }
  for (std::size_t extra = 0; extra < 4; ++extra) {
    spare_ids.push_back(static_cast<WorkerId>((workers + extra) * stride));
  }
  Settings& settings = fleet.settings;
  settings.event_resolution = random.pick<Duration>({0ms, 100ms});
  settings.delivery_timeout = random.pick<Duration>({5s, 5s, 2s});
  settings.spill_quota = random.pick({0, 64 << 10, 1 << 20, 64 << 20});
  settings.max_message_bytes = random.pick({1 << 10, 16 << 10, 16 << 10, 64 << 10});
  settings.max_state_bytes = random.pick({1 << 10, 10 << 10, 64 << 10});
  return fleet;
}

// A run with only a few kinds of fault gets deep into each; one with many mixes them.
std::vector<Fault> draw_faults(Random& random, const Scenario& scenario) {
  std::vector<Fault> faults;
  if (random.one_in(25)) return faults;
  const std::uint64_t rarity = random.pick({2, 4, 8});
  for (std::size_t index = 0; index < kFaultKinds.size(); ++index) {
    const auto fault = static_cast<Fault>(index);
    const bool forgets = fault == Fault::old_disk || fault == Fault::clone_machine;
    if (kFaultKinds[index].weight == 0) continue;
    if (!random.one_in(rarity) || (forgets && scenario.clocks_go_back)) continue;
    faults.insert(faults.end(), kFaultKinds[index].weight, fault);
  }
  return faults;
}

// The fullest that the scenario's changes could make the fleet, at each number of machines.
std::vector<Fleet> fullest_fleets(const Scenario& scenario) {
  const auto has = [&](auto is_kind) { return std::ranges::any_of(scenario.faults, is_kind); };
  std::vector<Fleet> fleets{scenario.fleet};
  if (!has([](Fault fault) { return fault >= Fault::add_worker; })) return fleets;
  for (const WorkerId id : scenario.spare_ids) fleets[0].workers.push_back(make_worker(id, 0));
  for (WorkerEntry& worker : fleets[0].workers) worker.machine = 0;
  const std::size_t most = std::max<std::size_t>(42, scenario.fleet.machines.size() + 2);
  while (has([](Fault fault) {
           return fault == Fault::add_machine || fault >= Fault::change_in_outage;
         }) &&
         fleets.back().machines.size() < most) {
    Fleet larger = fleets.back();
    larger.machines.push_back(make_machine(larger.machines.size()));
    fleets.push_back(std::move(larger));
  }
  return fleets;
}

// To the least that `fleet check --after` passes for every file that the scenario could publish.
void tighten_memory(Scenario& scenario) {
  constexpr std::uint64_t kStep = 64 << 10;
  Fleet& fleet = scenario.fleet;
  std::vector<Fleet> fullest = fullest_fleets(scenario);
  const auto fits = [&](Fleet& file) {
    file.settings = fleet.settings;
    return std::ranges::all_of(file.machines, [&](const MachineEntry& machine) {
      const auto workers = std::ranges::count(file.workers, machine.id, &WorkerEntry::machine);
      // A machine that may have begun with side tracks keeps them.
      return check_memory(file, machine.id, workers, Mailboxes::full) &&
             (fullest[0].workers.size() == fleet.workers.size() ||
              !check_side_tracks(fleet, 0, 0) || check_side_tracks(file, machine.id, workers));
    });
  };
  for (const auto bound : {&Settings::worker_memory, &Settings::agent_memory}) {
    std::uint64_t& bytes = fleet.settings.*bound;
    for (std::uint64_t cut = bytes / 2; cut >= kStep; cut /= 2) {
      bytes -= cut;
      if (!std::ranges::all_of(fullest, fits)) bytes += cut;
    }
  }
}

}  // namespace

std::string_view name(Fault fault) { return kFaultKinds[static_cast<std::size_t>(fault)].name; }

std::map<std::string, Fault> faults_by_name() {
  std::map<std::string, Fault> faults;
  for (const FaultKind& kind : kFaultKinds) faults.emplace(kind.name, Fault(faults.size()));
  return faults;
}

Scenario draw_scenario(std::uint64_t seed, const Choices& chosen, bool may_be_light) {
  Random random(~seed);
  Scenario scenario;
  scenario.tuning = draw_tuning(seed);
  scenario.tuning.record.levels = levels_for(seed);
  const std::size_t machines =
      seed % kLargeEvery == 0 ? draw_large_machine_count(random) : draw_machine_count(random);
  scenario.fleet = draw_fleet(random, chosen.machines.value_or(machines), scenario.spare_ids);
  for (WorkerEntry& worker : scenario.fleet.workers)
    worker.moves = chosen.late_stays ? kFirstLateMoves - 1 : 0;
  // A piece bounds an entry, so each machine gets no less of one than by default in any fleet.
  std::size_t& piece_bytes = scenario.tuning.record.piece_bytes;
  piece_bytes = std::max(
      piece_bytes, RecordTuning().piece_bytes * scenario.fleet.machines.size() / kMaxMachines);
  std::optional<Duration>& resolution = scenario.fleet.settings.event_resolution;
  if (resolution != 0ms && scenario.tuning.bases.most_workers_without_intervals == 0)
    resolution.reset();
  scenario.is_light = scenario.takes_turns = may_be_light && seed % 5 == 4;
  scenario.uses_side_tracks = seed % 11 < 5;
  if (Random own(seed); may_be_light && resolution == 100ms && own.one_in(3)) {
    resolution = own.pick<Duration>({1s, 5s, 20s});
    scenario.is_light = true;
  }
  scenario.network = {.delay = random.spread(50 * kMicrosecond, 10 * kMillisecond),
                      .window = static_cast<std::size_t>(random.spread(64 << 10, 4 << 20)),
                      .bytes_per_second = random.spread(20'000'000, 2'000'000'000)};
  scenario.clocks_go_back = random.one_in(3);
  scenario.faults = draw_faults(random, scenario);
  if (seed % kReshapingEvery == 0)
    scenario.faults.insert(scenario.faults.end(), 1 + scenario.faults.size() / 4, Fault::reshape);
  if (scenario.clocks_go_back && scenario.fleet.machines.size() > 1 && random.one_in(4)) {
    // Nothing else fails, so the machines that remember are within reach.
    scenario.faults = {Fault::old_disk, Fault::step_clock, Fault::kill_worker};
  }
  if (!chosen.faults.empty()) {
    scenario.faults = chosen.faults;
    scenario.clocks_go_back = false;
  }
  // Few machines then pass every limit.
  if (std::ranges::count(scenario.faults, Fault::reshape) != 0 &&
      scenario.fleet.machines.size() <= 14)
    scenario.tuning.network.shape = {3, 4, 8, scenario.tuning.network.shape.reshaping};
  // With clocks going back, too few witnesses would leave nobody who remembers a start.
  if (!scenario.clocks_go_back && random.one_in(4)) {
    const std::size_t witnesses = random.pick({1, 3});
    for (MachineEntry& machine : scenario.fleet.machines) machine.witness = machine.id < witnesses;
  }
  if (random.one_in(2)) tighten_memory(scenario);
  const bool large = scenario.fleet.machines.size() > 6;
  scenario.duration = random.spread(2 * kSecond, large ? 6 * kSecond : 16 * kSecond);
  scenario.fault_gap = random.spread(50 * kMillisecond, 2 * kSecond);
  const Time fleet_send_gap = random.spread(2 * kMillisecond, 60 * kMillisecond);
  scenario.send_gap = fleet_send_gap * static_cast<Time>(scenario.fleet.workers.size());
  return scenario;
}

std::vector<WorkerId> Scenario::all_ids() const {
  std::vector<WorkerId> ids;
  ids.reserve(fleet.workers.size() + spare_ids.size());
  for (const WorkerEntry& worker : fleet.workers) ids.push_back(worker.id);
  ids.insert(ids.end(), spare_ids.begin(), spare_ids.end());
  return ids;
}

std::string Scenario::describe() const {
  std::set<std::string_view> names;
  for (const Fault fault : faults) names.insert(name(fault));
  const std::optional<Duration> resolution = fleet.settings.event_resolution;
  return fmt::format(
      "{} machines, {} workers, resolution {}, timeout {} s, largest message {}, quota {}, "
      "delay {} us, pages of {} bytes, {:.1f} s of faults: {}",
      fleet.machines.size(), fleet.workers.size(),
      resolution ? format_duration(*resolution) : "left open", fleet.settings.delivery_timeout / 1s,
      fleet.settings.max_message_bytes, fleet.settings.spill_quota, network.delay / kMicrosecond,
      tuning.answers.repair_page_bytes, seconds(duration), fmt::join(names, " "));
}

}  // namespace hearsay::sim
