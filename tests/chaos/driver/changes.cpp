// The faults that are an operator's ordinary work. Machines get each change at different times.
#include <csignal>

#include "driver/faults.hpp"
#include "protocol/common/memory_plan.hpp"
#include "protocol/common/topology.hpp"

namespace hearsay::chaos {
namespace {

using namespace std::chrono_literals;

// Time enough for every agent to notice a changed file.
constexpr Duration kReloadTime = 2s;
// Machines get a new fleet file up to this far apart.
constexpr Duration kLongestStagger = 2s;

// Of one that has only grown, whose grid is shaped for a fifth fewer machines.
bool is_mesh(Fleet fleet) {
  fleet.planned_machines = fleet.machines_in_service() - fleet.machines_in_service() / 5;
  return Topology(fleet, 0).dimensions() == 1;
}

// As `hearsay fleet check --after` would judge it, with some more ids to spare.
bool has_room_on(const Fleet& before, MachineId machine) {
  Fleet fleet = before;
  fleet.workers.push_back(
      {.id = static_cast<WorkerId>(fleet.workers.size() + 128), .machine = machine});
  for (int spare = 0; spare < 4; ++spare) {
    fleet.machines.push_back({.id = static_cast<MachineId>(fleet.machines.size())});
  }
  return check_memory_after(before, fleet, machine).has_value();
}

}  // namespace

void Faults::stagger(Duration from, Duration to, const std::function<void(MachineId)>& action) {
  for (const auto& [machine, host] : fleet_.hosts()) {
    planned_.emplace(Clock::now() + from + below((to - from).count()) * 1ns,
                     [action, id = machine] { action(id); });
  }
}

void Faults::restart_next_agent() {
  if (Clock::now() < restart_done_) return;
  restart_done_ = Clock::now() + 1s;
  const auto machine = static_cast<MachineId>(next_restart_++ % fleet_.hosts().size());
  if (machine >= fleet_.fleet().machines.size() && std::ranges::count(joiners_, machine) == 0)
    return;
  log(fmt::format("restart agent {}", machine));
  fleet_.host(machine).agent().end(SIGTERM, below(200) * 1ms);
}

// Everyone accepts the new key before anyone dials with it, and only then is the old one dropped.
void Faults::rotate_key() {
  if (std::exchange(rotating_, true)) return;
  log("rotate the key");
  const Key old_key = std::exchange(key_, test::must(random_key()));
  test::must(save_keys(fleet_.fleet().key_file, std::span(&key_, 1), {}, Outlasts::process));
  hand_out_keys({{old_key, key_}, {key_, old_key}, {key_}});
}

// The wait before each step counts from the last write of the step before, however late that was.
void Faults::hand_out_keys(std::vector<std::vector<Key>> steps) {
  rotating_ = !steps.empty();
  if (steps.empty()) return;
  stagger(0ms, 500ms, [this, keys = steps.front()](MachineId machine) {
    test::must(save_keys(fleet_.key_file_of(machine), keys, {}, Outlasts::process));
  });
  steps.erase(steps.begin());
  planned_.emplace(Clock::now() + 500ms, [this, steps] {
    planned_.emplace(Clock::now() + kReloadTime, [this, steps] { hand_out_keys(steps); });
  });
}

void Faults::add_worker(Fleet& fleet, MachineId machine) {
  if (fleet.machine(machine)->retired || !has_room_on(fleet, machine)) return;
  const auto id = static_cast<WorkerId>(fleet.workers.size());
  log(fmt::format("add worker {} to machine {}", id, machine));
  fleet.workers.push_back({.id = id, .name = fmt::format("w{}", id), .machine = machine});
  changed_workers_.insert(id);
}

// Not while a key is being rotated, since it would start with the new key alone.
void Faults::add_machine(Fleet& fleet) {
  const auto id = static_cast<MachineId>(fleet.machines.size());
  const std::string address = fleet_.reserve_address();
  log(fmt::format("add machine {}", id));
  fleet.machines.push_back(
      {.id = id, .name = fmt::format("added{}", id), .address = address, .listen = address});
  add_worker(fleet, id);
}

void Faults::move_worker(Fleet& fleet, WorkerEntry& worker, MachineId target) {
  if (target == worker.machine || fleet.machine(target)->retired || !has_room_on(fleet, target))
    return;
  log(fmt::format("move worker {} from machine {} to {}", worker.id, worker.machine, target));
  // An operator stops a worker before starting it elsewhere.
  for (auto& [machine, host] : fleet_.hosts()) {
    const auto old = host.workers().find(worker.id);
    if (old == host.workers().end()) continue;
    old->second.end(SIGKILL, kForever);
    host.workers().erase(old);
    planned_.emplace(Clock::now(), [this, id = machine] { fleet_.publish(id); });
  }
  worker.machine = target;
  ++worker.moves;
  changed_workers_.insert(worker.id);
}

void Faults::retire_machine(Fleet& fleet, MachineEntry& machine) {
  log(fmt::format("retire machine {}", machine.id));
  machine.retired = true;
  machine.witness = false;
  for (WorkerEntry& worker : fleet.workers) worker.retired |= worker.machine == machine.id;
}

void Faults::edit_fleet(const std::function<void(Fleet&)>& change) {
  const std::size_t machines_before = fleet_.fleet().machines.size();
  fleet_.edit(change);
  for (const WorkerEntry& worker : fleet_.fleet().workers) {
    if (worker.retired) retired_at_.try_emplace(worker.id, wall_now());
  }
  if (fleet_.fleet().machines.size() > machines_before) {
    fleet_.publish(fleet_.fleet().machines.back().id);
  }
  stagger(1ms, kLongestStagger, [this](MachineId machine) { fleet_.publish(machine); });
}

// Only odd workers and added machines are ever changed, so that the rest can be held to no failure.
void Faults::change_fleet() {
  edit_fleet([&](Fleet& fleet) {
    WorkerEntry& worker = fleet.workers[below(fleet.workers.size())];
    const bool changeable = worker.id % 2 == 1 && !worker.retired;
    MachineEntry& newest = fleet.machines.back();
    const std::size_t draw = below(8);
    if (draw < 3 && changeable) return move_worker(fleet, worker, any_machine());
    if (draw < 5 && changeable) {
      log(fmt::format("retire worker {}", worker.id));
      changed_workers_.insert(worker.id);
      worker.retired = true;
    } else if (draw == 5 && newest.name.starts_with("added") && !newest.retired && !growing_) {
      retire_machine(fleet, newest);
      newest.written_off = true;  // It is stopped at once.
    } else if (draw == 6 && !rotating_) {
      add_machine(fleet);
    } else if (draw == 7) {
      add_worker(fleet, any_machine());
    }
  });
}

void Faults::outgrow_mesh_after(Duration delay) {
  if (is_mesh(fleet_.fleet())) grow_at_ = Clock::now() + delay;
}

void Faults::grow_fleet() {
  grow_at_ = kNever;
  growing_ = true;
  while (is_mesh(fleet_.fleet())) edit_fleet([&](Fleet& fleet) { add_machine(fleet); });
  const Duration reshaping(ShapeTuning().reshaping * 6 / 5);
  planned_.emplace(Clock::now() + kLongestStagger + kReloadTime + reshaping, [this] {
    growing_ = false;
    outgrew_mesh_ = !menu_.empty() && !is_mesh(fleet_.fleet());
  });
}

}  // namespace hearsay::chaos
