// A fleet in three zones, for tests of published state.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "sim/world/agent_process.hpp"
#include "sim/world/fetch_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {

// Worker w is on machine w % 6, and machine m is in zone m / 2.
inline constexpr std::size_t kMachines = 6;
inline constexpr std::size_t kLargest = 64 << 10;

inline Fleet zoned_fleet() {
  Fleet fleet = make_fleet(kMachines, 3 * kMachines);
  for (MachineEntry& machine : fleet.machines) machine.zone = "z" + std::to_string(machine.id / 2);
  fleet.settings.max_state_bytes = kLargest;
  return fleet;
}

inline std::string text_of(std::size_t seed, std::size_t bytes) {
  Random random(seed);
  std::string text(bytes, ' ');
  for (char& letter : text) letter = static_cast<char>(random.next());
  return text;
}

class Published : public testing::Test {
 protected:
  explicit Published(const Fleet& fleet = zoned_fleet()) : rig(fleet) {}
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  Stamp publish(WorkerId worker, std::string_view state) {
    const Stamp stamp =
        rig.endpoint(worker).publish(as_bytes(state), rig.computer_of(worker).now()).value();
    rig.workers[worker]->ring_if_needed();
    return stamp;
  }
  bool is_copied_within(WorkerId worker, Time limit) {
    const StateWriter& state = rig.endpoint(worker).state();
    return rig.run_until([&] { return state.is_copied(state.published()); }, limit);
  }
  Stamp publish_and_wait(WorkerId worker, std::string_view state) {
    const Stamp stamp = publish(worker, state);
    EXPECT_TRUE(is_copied_within(worker, 5 * kSecond));
    return stamp;
  }
  std::vector<State> drain(FetchProcess& process) {
    std::vector<State> states;
    const auto is_done = [&] {
      while (auto state = process.poll()) states.push_back(std::move(*state));
      return process.is_done();
    };
    EXPECT_TRUE(rig.run_until(is_done, 5 * kSecond, 100 * kMicrosecond));
    return states;
  }
  State fetch(std::size_t machine, WorkerId q, Incarnation incarnation = 0) {
    FetchProcess process(rig.computers[machine], std::array{q}, incarnation);
    return drain(process).at(0);
  }
  // The machines that keep any copy.
  std::set<std::size_t> keeping() {
    rig.run_for(50 * kMillisecond);
    std::set<std::size_t> machines;
    for (const Computer& computer : rig.computers) {
      if (computer.agent() != nullptr && computer.agent()->metrics().copies_kept != 0)
        machines.insert(computer.index());
    }
    return machines;
  }
  void cut_power(std::size_t machine) {
    for (std::size_t id = machine; id < rig.workers.size(); id += rig.computers.size())
      rig.workers[id].reset();
    rig.computers[machine].power_off();
  }
  void isolate(std::size_t machine) {
    for (const Computer& other : rig.computers) {
      if (other.index() != machine) rig.cut(rig.computers[machine], other);
    }
  }
  std::size_t a_machine_outside(const std::set<std::size_t>& machines) {
    return std::ranges::find_if(rig.computers,
                                [&](const Computer& one) {
                                  return one.agent() != nullptr && !machines.contains(one.index());
                                })
        ->index();
  }

  Rig rig;
};

}  // namespace hearsay::sim
