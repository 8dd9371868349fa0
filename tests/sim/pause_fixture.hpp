// A hypervisor pauses a machine, and its clocks stand still meanwhile.
#pragma once

#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {

// The machine that is paused. The fleet's clock follows machine 0.
class HiddenPause : public testing::TestWithParam<WorkerId> {
 protected:
  static constexpr WorkerId kMachines = 4;
  static constexpr Time kDelay = 5 * kMillisecond;

  void SetUp() override {
    for (const Computer& a : rig.computers) {
      for (const Computer& b : rig.computers) rig.network.path(a.station, b.station).delay = kDelay;
    }
    ASSERT_TRUE(rig.boot());
    rig.run_for(3 * kSecond);
  }

  // `before_stop` is what its worker does just after its agent's last turn.
  void pause(
      Time duration, const std::function<void()>& before_stop = [] {}) {
    guest.pause_agent(true);
    const Time stopped_at = guest.system_time();
    before_stop();
    auto process = std::move(rig.workers[GetParam()]);
    rig.run_for(duration);
    const Time missed = guest.system_time() - stopped_at;
    guest.clocks.origin -= missed;
    guest.clocks.wall_origin -= missed;
    rig.workers[GetParam()] = std::move(process);
    guest.pause_agent(false);
  }
  void power_off(WorkerId machine) {
    rig.workers[machine].reset();
    rig.computers[machine].power_off();
  }
  void power_on(WorkerId machine) {
    rig.computers[machine].power_on();
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  void reboot(WorkerId machine) {
    power_off(machine);
    power_on(machine);
  }
  [[nodiscard]] bool is_reliable() const {
    return guest.view()->header->pulse.load().is_reliable(guest.now());
  }
  void send_expiring(WorkerId from, WorkerId to, Time lifetime) {
    const Time now = rig.computer_of(from).now();
    ASSERT_TRUE(rig.endpoint(from).try_send(to, as_bytes("x"), now, now + lifetime));
    rig.workers[from]->ring_if_needed();
  }
  bool receives(WorkerId worker) {
    return rig.run_until([&] { return rig.receive(worker).has_value(); }, 2 * kSecond);
  }
  void expect_true_wait(WorkerId from, WorkerId to) {
    const Time sent_at = rig.timeline.now();
    ASSERT_TRUE(rig.send(from, to, {}));
    Result<Message> message = rig.receive(to);
    ASSERT_TRUE(rig.run_until([&] { return message || (message = rig.receive(to)); }, 3 * kSecond));
    const Time error = message->waited.count() - (rig.timeline.now() - sent_at);
    EXPECT_GE(error, 0) << from;
    EXPECT_LT(error, 100 * kMillisecond) << from;
  }
  static Time made_up(const Computer& computer) { return computer.now() - computer.system_time(); }
  static Time unsure(const Computer& computer) { return computer.view()->header->unsure_time; }

  Rig rig{make_fleet(kMachines, kMachines)};
  Computer& guest = rig.computers[GetParam()];
};

}  // namespace hearsay::sim
