// Five machines whose workers are driven by hand, for tests of what `freshest` may be relied on
// for.
#pragma once

#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim {

// Worker w is on machine w % 5, and the subject is worker 0.
class Asking : public testing::Test {
 protected:
  using Ids = std::vector<WorkerId>;
  static constexpr std::size_t kMachines = 5;
  static constexpr WorkerId kSubject = 0;

  static Fleet with_resolution(Time resolution) {
    Fleet fleet = make_fleet(kMachines, 4 * kMachines);
    fleet.settings.event_resolution = Duration(resolution);
    return fleet;
  }
  explicit Asking(const Fleet& fleet = with_resolution(0)) : rig(fleet) {}
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  static Ids ids_of(const Ranking& ranking) {
    Ids ids;
    for (const Holder& holder : ranking) ids.push_back(holder.worker);
    return ids;
  }
  Freshest observe(std::size_t machine, const FreshestOptions& options = {}) {
    const Computer& computer = rig.computers[machine];
    return ViewReader(*computer.view(), nullptr).freshest(kSubject, options, computer.now());
  }
  Freshest ask_as(WorkerId asker, const FreshestOptions& options = {}) {
    return rig.workers[asker]->queries().freshest(kSubject, options, rig.computer_of(asker).now());
  }

  void pass_on(WorkerId from, std::initializer_list<WorkerId> receivers) {
    for (const WorkerId to : receivers) rig.require_delivery(from, to);
    rig.run_for(kSecond);
  }
  // The subject keeps sending to worker 1, which keeps sending to worker 2.
  void stream(Time duration) {
    for (const Time end = rig.timeline.now() + duration; rig.timeline.now() < end;) {
      rig.require_delivery(kSubject, 1);
      rig.require_delivery(1, 2);
    }
  }
  Incarnation crash(WorkerId worker) {
    const Incarnation lost = rig.endpoint(worker).incarnation();
    rig.workers[worker].reset();
    return lost;
  }
  void start(WorkerId worker) {
    auto process = std::make_unique<WorkerProcess>(rig.computer_of(worker), worker);
    ASSERT_TRUE(rig.run_until([&] { return process->try_open(); }, 5 * kSecond));
    rig.workers[worker] = std::move(process);
  }
  Incarnation restart(WorkerId worker) {
    const Incarnation lost = crash(worker);
    start(worker);
    return lost;
  }
  void cut_power(std::size_t machine) {
    for (std::size_t id = machine; id < rig.workers.size(); id += kMachines)
      rig.workers[id].reset();
    rig.computers[machine].power_off();
  }
  // Its clock starts again at a second.
  void restore_power(std::size_t machine) {
    Computer& computer = rig.computers[machine];
    computer.power_on();
    computer.clocks.origin -= computer.system_time() - kSecond;
    ASSERT_TRUE(computer.start_agent());
  }
  void change_links(std::size_t machine, void (Rig::*change)(const Computer&, const Computer&)) {
    for (const Computer& other : rig.computers) (rig.*change)(rig.computers[machine], other);
  }

  Rig rig;
};

}  // namespace hearsay::sim
