// Fleets of any shape, whose machines get each fleet file at their own times.
#pragma once

#include "sim/saved_fixture.hpp"

namespace hearsay::sim {

using Machines = std::set<std::size_t>;

inline Fleet with_witnesses(Fleet fleet, const Machines& witnesses) {
  for (MachineEntry& machine : fleet.machines) machine.witness = witnesses.contains(machine.id);
  return fleet;
}

inline Fleet with_machines(Fleet fleet, std::size_t count) {
  while (fleet.machines.size() < count)
    fleet.machines.push_back(make_machine(fleet.machines.size()));
  return fleet;
}

inline Fleet with_move(Fleet fleet, WorkerId worker, std::size_t machine) {
  fleet.workers[worker].machine = static_cast<MachineId>(machine);
  ++fleet.workers[worker].moves;
  fleet.workers[worker].takes_over = false;
  return fleet;
}

// The operator states that its old machine is off, whether or not it is.
inline Fleet with_forced_move(const Fleet& before, WorkerId worker, std::size_t machine) {
  Fleet fleet = with_move(before, worker, machine);
  fleet.workers[worker].takes_over = true;
  return fleet;
}

// Their workers move to the heir.
inline Fleet with_retirements(Fleet fleet, const Machines& retired, std::size_t heir) {
  for (const std::size_t machine : retired) {
    fleet.machines[machine].retired = true;
    fleet.machines[machine].witness = false;
  }
  for (std::size_t id = 0; id < fleet.workers.size(); ++id) {
    if (retired.contains(fleet.workers[id].machine))
      fleet = with_move(fleet, static_cast<WorkerId>(id), heir);
  }
  return fleet;
}

// Only w0 exists, on m0, unless more workers are asked for.
template <std::size_t MachineCount, std::size_t WitnessCount = 5, std::size_t WorkerCount = 1>
class SavedAmong : public Saved {
 protected:
  SavedAmong() : Saved(first_file()) {}

  static Fleet first_file() {
    Fleet fleet = make_fleet(MachineCount, WorkerCount);
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < WitnessCount;
    return fleet;
  }
  void give(const Fleet& file, const Machines& machines) {
    for (const std::size_t machine : machines) rig.computers[machine].install(file);
  }
  // Starts the machines of the file that have no computer yet.
  void start_added(const Fleet& file) {
    while (rig.computers.size() < file.machines.size()) {
      const auto id = static_cast<MachineId>(rig.computers.size());
      ASSERT_TRUE(rig.add_computer(id, file).start_agent());
    }
  }
  void part(const Machines& some, const Machines& others) {
    for (const std::size_t one : some) {
      for (const std::size_t other : others) rig.cut(rig.computers[one], rig.computers[other]);
    }
  }
  void power_off(const Machines& machines) {
    for (const std::size_t machine : machines) {
      for (std::size_t id = 0; id < rig.workers.size(); ++id) {
        if (rig.computers[machine].locks.contains(static_cast<WorkerId>(id)))
          rig.workers[id].reset();
      }
      rig.computers[machine].power_off();
    }
  }
  // Ends the worker's process, and starts another. Says whether that opens.
  bool opens_on(WorkerId worker, std::size_t machine, Time limit = 5 * kSecond) {
    std::unique_ptr<WorkerProcess>& process = rig.workers[worker];
    process.reset();
    process = std::make_unique<WorkerProcess>(rig.computers[machine], worker);
    return rig.run_until([&] { return process->try_open(); }, limit);
  }
  // Saves a version of a worker that has not moved, and gives its keepers, its own machine first.
  std::vector<std::size_t> keepers_of(WorkerId worker) {
    publish_and_wait(worker, "placed");
    const State state = fetch(worker % rig.computers.size(), worker);
    return {state.kept_on.begin(), state.kept_on.begin() + state.copies};
  }
  // What promise 8 demands of a fetch, once that version is saved.
  void expect_not_denied(std::size_t asker, WorkerId worker, Stamp saved) {
    const State state = fetch(asker, worker);
    EXPECT_TRUE(state.out_of_reach || std::max(state.stamp, state.newer) >= saved)
        << "m" << asker << " vouches for event " << state.stamp.event << " of incarnation "
        << state.stamp.incarnation;
  }
  void expect_sure(std::size_t asker, WorkerId worker, Stamp saved) {
    const State state = fetch(asker, worker);
    EXPECT_EQ(state.stamp, saved);
    EXPECT_FALSE(state.out_of_reach || state.newer.known());
  }
};

}  // namespace hearsay::sim
