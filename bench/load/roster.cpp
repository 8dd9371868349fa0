#include "bench/load/roster.hpp"

#include <algorithm>
#include <array>
#include <set>

#include "bench/load/failure.hpp"
#include "bench/load/random.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kRosterStream = 1U << 20;  // Above those of the workers.
constexpr std::uint8_t kHotWeight = 15;
constexpr std::uint8_t kWarmWeight = 3;
constexpr std::size_t kWatched = 16;
constexpr std::size_t kTraced = 4;
constexpr std::size_t kStranded = 8;

// The first worker on another machine than the source, if there is one. A stream goes to the last
// worker, so that in a grid it has relays to cross.
WorkerId choose_sink(const Plan& plan) {
  if (plan.test == Workload::stream) return static_cast<WorkerId>(plan.workers() - 1);
  for (std::size_t worker = 1; worker < plan.workers(); ++worker) {
    if (plan.machine_of[worker] != plan.machine_of[0]) return static_cast<WorkerId>(worker);
  }
  return 1;
}

void skew(const Plan& plan, const std::vector<WorkerId>& active,
          std::vector<std::uint8_t>& weight) {
  const std::size_t hot = std::max<std::size_t>(1, plan.workers() / 100);
  std::size_t warm = plan.workers() * 9 / 100;
  std::set<MachineId> hot_machines;
  for (const WorkerId worker : active) {
    if (hot_machines.size() < hot && hot_machines.insert(plan.machine_of[worker]).second) {
      weight[worker] = kHotWeight;
    } else if (warm > 0) {
      weight[worker] = kWarmWeight;
      --warm;
    }
  }
}

// They are taken from the end of `active`, far from the hot workers, and share a machine only if
// there are more of them than machines.
std::vector<WorkerId> choose_collectors(const Plan& plan, const std::vector<WorkerId>& active) {
  const std::size_t count =
      plan.collectors != 0 ? plan.collectors : std::max<std::size_t>(1, plan.workers() / 100);
  if (count > active.size()) throw BadUsage("--collectors: there are not so many busy workers");
  std::vector<WorkerId> chosen;
  std::vector<WorkerId> others;
  std::set<MachineId> machines;
  for (auto worker = active.rbegin(); worker != active.rend(); ++worker) {
    (machines.insert(plan.machine_of[*worker]).second ? chosen : others).push_back(*worker);
  }
  chosen.insert(chosen.end(), others.begin(), others.end());
  chosen.resize(count);
  return chosen;
}

// Takes the victims from the end of `candidates`.
std::vector<Fault> choose_faults(const Plan& plan, std::vector<WorkerId>& candidates) {
  const Duration silence = std::chrono::milliseconds(plan.silence_ms);
  using enum Fault::Kind;
  const std::array<std::pair<Fault::Kind, Duration>, 4> repertoire{
      {{kill, silence + 1500ms}, {pause, silence + 1s}, {kill, 0s}, {pause, 300ms}}};
  const std::size_t count = std::min(2 * repertoire.size(), candidates.size() / 4);
  const RunTime first = std::chrono::seconds(plan.warmup) + 500ms;
  const RunTime last = std::chrono::seconds(plan.total_seconds()) - silence - 2s;

  std::vector<Fault> faults;
  for (std::size_t index = 0; index < count; ++index) {
    const auto [kind, lasts] = repertoire[index % repertoire.size()];
    const RunTime at = first + (last - first) * static_cast<int>(index) / static_cast<int>(count);
    faults.push_back({kind, candidates.back(), at, lasts});
    candidates.pop_back();
  }
  return faults;
}

void watch_some(const std::vector<WorkerId>& candidates, std::size_t most, Roster& roster) {
  for (std::size_t index = 0; index < std::min(candidates.size(), most); ++index) {
    roster.watched.push_back(candidates[index]);
    if (index < kTraced) roster.traced.push_back(candidates[index]);
  }
}

void cast_for_queries(const Plan& plan, std::vector<WorkerId> candidates, Roster& roster) {
  for (const WorkerId worker : candidates) {
    if (plan.failing.empty() || roster.stranded.size() == kStranded) break;
    if (plan.machine_of[worker] == plan.failing.front()) roster.stranded.push_back(worker);
  }
  const auto is_faulted = [&](WorkerId worker) { return roster.faulted[worker]; };
  std::erase_if(candidates, is_faulted);
  if (candidates.size() < 4) throw BadUsage("--queries needs at least 4 busy, healthy workers");
  if (!plan.alternate_queries) roster.faults = choose_faults(plan, candidates);
  for (const Fault& fault : roster.faults) roster.faulted[fault.victim] = true;

  watch_some(candidates, kWatched, roster);
  candidates = roster.quiet;
  std::erase_if(candidates, is_faulted);
  watch_some(candidates, kWatched / 2, roster);
}

// Evenly over the windows, and of the workers that have no other part.
void cast_for_churn(const Plan& plan, std::vector<WorkerId> candidates, Roster& roster) {
  const std::uint32_t seconds = plan.windows * plan.seconds;
  const std::int64_t count = plan.restarts();
  std::vector<MachineId> steady = all_machines(plan);
  std::erase_if(steady, [&](MachineId one) { return plan.fails(one) || roster.replaces(one); });
  std::erase_if(candidates, [&](WorkerId worker) {
    return roster.faulted[worker] || std::ranges::count(roster.watched, worker) > 0;
  });
  if (count > std::ssize(candidates)) throw BadUsage("--churn: too few workers have no other part");
  // The hot workers come first in the order that was given.
  Random(plan.seed, kRosterStream + 1).shuffle(candidates);
  for (std::int64_t index = 0; index < count; ++index) {
    const WorkerId victim = candidates[static_cast<std::size_t>(index)];
    const std::int64_t round = index / kRestartsInRound;
    roster.faults.push_back(
        {(index + round) % 2 == 0 ? Fault::Kind::routine_kill : Fault::Kind::close, victim,
         std::chrono::seconds(plan.warmup) +
             Duration(std::chrono::seconds(seconds)) / count * index});
    roster.faulted[victim] = true;
    if (index % kRestartsInRound == kRestartsInRound - 1 && round < plan.newcomers)
      roster.faults.back().newcomer = static_cast<WorkerId>(plan.founders() + round);
    if (index % kRestartsInRound == kRestartsInRound / 2 - 1 && steady.size() > 1) {
      const auto next = std::ranges::upper_bound(steady, plan.machine_of[victim]);
      roster.faults.back().moves_to = next != steady.end() ? *next : steady.front();
    }
  }
}

// Evenly over the machines and the windows. The first machine and the askers' stay.
std::vector<Replacement> choose_replacements(const Plan& plan, MachineId asking_machine) {
  std::vector<MachineId> candidates = all_machines(plan);
  std::erase_if(candidates, [&](MachineId one) {
    return one == 0 || one == asking_machine || plan.fails(one);
  });
  const std::int64_t count = std::llround(plan.replace / 100 * plan.machines);
  if (count > std::ssize(candidates))
    throw BadUsage("--replace: too few machines have no other part");
  const Duration span = std::chrono::seconds(plan.windows * plan.seconds);
  std::vector<Replacement> chosen;
  for (std::int64_t index = 0; index < count; ++index) {
    chosen.push_back({candidates[static_cast<std::size_t>(index * std::ssize(candidates) / count)],
                      std::chrono::seconds(plan.warmup) + span / (count + 1) * index,
                      index % 2 == 0});
  }
  return chosen;
}

std::vector<bool> machines_without_faults(const Plan& plan, const Roster& roster) {
  std::vector<bool> has_none(plan.machines, true);
  for (WorkerId worker = 0; worker < plan.founders(); ++worker) {
    if (roster.faulted[worker]) has_none[plan.machine_of[worker]] = false;
  }
  for (const Fault& fault : roster.faults) {
    if (fault.moves_to) has_none[*fault.moves_to] = false;
  }
  if (std::ranges::count(has_none, true) == 0) has_none.flip();
  return has_none;
}

}  // namespace

Roster::Roster(const Plan& plan) : weight(plan.workers()), sink(choose_sink(plan)) {
  std::vector<WorkerId> active = all_workers(plan);
  active.resize(plan.founders());
  if (plan.test == Workload::backlog) std::erase(active, sink);
  Random(plan.seed, kRosterStream).shuffle(active);
  quiet.assign(active.end() - std::llround(plan.quiet_share * static_cast<double>(active.size())),
               active.end());
  active.resize(active.size() - quiet.size());
  if (active.size() < 2) throw BadUsage("--quiet-share leaves fewer than 2 busy workers");

  for (const WorkerId worker : active) weight[worker] = 1;
  if (plan.pattern != Pattern::uniform) skew(plan, active, weight);
  for (const WorkerId worker : active) lottery.insert(lottery.end(), weight[worker], worker);
  for (auto newcomer = static_cast<WorkerId>(plan.founders()); newcomer < plan.workers();
       ++newcomer) {
    weight[newcomer] = 1;
    lottery.push_back(newcomer);
  }
  if (plan.fan_in > 0) collectors = choose_collectors(plan, active);

  // The last healthy machine, since the first has the leader's work to do.
  asking_machine = static_cast<MachineId>(plan.machines - 1);
  while (asking_machine > 0 && plan.fails(asking_machine)) --asking_machine;
  replacements = choose_replacements(plan, asking_machine);
  for (const MachineId machine : plan.machine_of)
    faulted.push_back(plan.fails(machine) || replaces(machine) ||
                      faulted.size() >= plan.founders());
  if (plan.queries) cast_for_queries(plan, active, *this);
  cast_for_churn(plan, active, *this);
  std::ranges::sort(faults, {}, &Fault::victim);
  counts_in_stages = machines_without_faults(plan, *this);
}

std::optional<RunTime> Roster::upgrade_of(const Plan& plan, MachineId machine) const {
  if (plan.upgrade_batch == 0 || plan.fails(machine) || replaces(machine)) return std::nullopt;
  const std::uint32_t batches = (plan.machines - 1) / plan.upgrade_batch + 1;
  const Duration share = Duration(std::chrono::seconds(plan.windows * plan.seconds)) / batches;
  return std::chrono::seconds(plan.warmup) + share * (machine / plan.upgrade_batch) + share / 2;
}

const Fault* Roster::fault_of(WorkerId worker) const {
  const auto fault = std::ranges::lower_bound(faults, worker, {}, &Fault::victim);
  return fault == faults.end() || fault->victim != worker ? nullptr : &*fault;
}

}  // namespace hearsay::bench
