// An optional worker is silent only if it has started and not closed.
#include <gtest/gtest.h>

#include "client/view_reader.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::optional_test {
namespace {

using Ids = std::vector<WorkerId>;
using Kind = Change::Kind;

class OptionalWorkers : public testing::Test {
 protected:
  // Worker 1 is on machine 1, and worker 3 on a machine that is not running.
  void SetUp() override {
    for (const MachineId machine : {0, 1, 2}) ASSERT_TRUE(rig.computers[machine].start_agent());
    for (const WorkerId worker : {1, 3}) {
      rig.workers[worker].reset();
      rig.computer_of(worker).locks.erase(worker);
    }
    for (const WorkerId worker : {0, 2}) {
      ASSERT_TRUE(rig.timeline.run_until([&] { return rig.workers[worker]->try_open(); },
                                         20 * kSecond, kMillisecond));
    }
    rig.run_for(3 * kSecond);
  }

  static Fleet elastic_fleet() {
    Fleet elastic = make_fleet(4, 4);
    elastic.workers[1].optional = elastic.workers[3].optional = true;
    return elastic;
  }
  void start() {
    rig.workers[1] = std::make_unique<WorkerProcess>(rig.computers[1], 1);
    ASSERT_TRUE(
        rig.timeline.run_until([&] { return rig.workers[1]->try_open(); }, kSecond, kMillisecond));
    rig.run_for(kSecond);
  }
  void start_and_stop_agent_for(Time span) {
    start();
    rig.computers[1].ask_agent_to_stop();
    rig.run_for(span);
  }
  void close() {
    rig.endpoint(1).begin_close();
    rig.endpoint(1).finish_close();
  }
  void expect_excused_once_stopped() {
    end();
    EXPECT_EQ(rig.computers[1].agent(), nullptr);
    EXPECT_TRUE(reader().presence(1, rig.computers[0].now()).is_excused());
  }
  void end() {
    rig.workers[1].reset();
    rig.computers[1].locks.erase(1);
    rig.run_for(2 * kSecond);
  }

  ViewReader reader() { return {rig.computers[0].view().value(), nullptr}; }
  std::vector<WorkerId> silent(Silence kind = Silence::life) {
    std::vector<WorkerId> ids;
    for (const Presence& one :
         reader().silent(std::chrono::seconds(1), kind, rig.computers[0].now()).workers) {
      if (one.optional) ids.push_back(one.worker);
    }
    return ids;
  }
  std::vector<Kind> changes() {
    std::vector<Kind> kinds;
    while (const auto change = reader().next_change(cursor, rig.computers[0].now())) {
      if (change->worker % 2 == 1) kinds.push_back(change->kind);
    }
    return kinds;
  }

  Fleet fleet = elastic_fleet();
  Rig rig{fleet};
  std::uint64_t cursor = 0;
};

TEST_F(OptionalWorkers, AreExcusedIfTheirAgentIsStoppedJustAfterTheyClose) {
  start();
  close();
  rig.computers[1].ask_agent_to_stop();
  expect_excused_once_stopped();
}

TEST_F(OptionalWorkers, AreExcusedIfTheyCloseJustAfterTheirAgentIsToldToStop) {
  start_and_stop_agent_for(400 * kMillisecond);
  close();
  expect_excused_once_stopped();
}

TEST_F(OptionalWorkers, AreExcusedIfTheyTakeSecondsToDrainAndFlush) {
  start_and_stop_agent_for(400 * kMillisecond);
  rig.endpoint(1).stop_receiving(Drain::last_on_machine, From::any);
  rig.run_for(2 * kSecond);
  rig.endpoint(1).begin_close();
  rig.run_for(2 * kSecond);
  rig.endpoint(1).finish_close();
  expect_excused_once_stopped();
}

TEST_F(OptionalWorkers, AreExcusedIfTheyCloseOnceTheirAgentHasStopped) {
  start_and_stop_agent_for(2 * kSecond);
  close();
  expect_excused_once_stopped();
}

TEST_F(OptionalWorkers, ThatStayOpenHoldUpAStopOnlyBriefly) {
  start_and_stop_agent_for(700 * kMillisecond);
  EXPECT_EQ(rig.computers[1].agent(), nullptr);
}

TEST_F(OptionalWorkers, ThatNeverFinishClosingHoldUpAStopForFiveSeconds) {
  start_and_stop_agent_for(0);
  rig.endpoint(1).begin_close();
  rig.run_for(5200 * kMillisecond);
  EXPECT_EQ(rig.computers[1].agent(), nullptr);
}

TEST_F(OptionalWorkers, AreNotSilentBeforeTheyStartOrAfterTheyClose) {
  EXPECT_EQ(silent(), Ids{});
  EXPECT_EQ(silent(Silence::state), Ids{});
  start();
  EXPECT_EQ(silent(Silence::state), Ids{1});
  close();
  end();
  EXPECT_EQ(silent(), Ids{});
  EXPECT_EQ(silent(Silence::state), Ids{});
  const Presence presence = reader().presence(1, rig.computers[0].now());
  EXPECT_EQ(presence.cause, Cause::closed);
  EXPECT_FALSE(presence.is_silent());
  EXPECT_EQ(changes(), (std::vector{Kind::started, Kind::closed}));
}

// Only a stamp that another worker holds then shows that it ever ran.
TEST_F(OptionalWorkers, StayExcusedOnceTheirCloseIsForgotten) {
  start();
  rig.require_delivery(1, 2);
  close();
  end();
  rig.computers[1].power_off();
  rig.workers[0].reset();
  rig.computers[0].power_off();
  for (const MachineId machine : {0, 3}) {
    rig.computers[machine].power_on();
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  const auto knows_stamp = [&] { return reader().knows(1).known(); };
  ASSERT_TRUE(
      rig.run_until([&] { return rig.computers[0].view() && knows_stamp(); }, 20 * kSecond));
  rig.run_for(2 * kSecond);
  EXPECT_EQ(silent(), Ids{});
  EXPECT_EQ(silent(Silence::state), Ids{});
}

TEST_F(OptionalWorkers, AreSilentOnceTheyCrash) {
  start();
  end();
  EXPECT_EQ(silent(), Ids{1});
  EXPECT_EQ(changes(), (std::vector{Kind::started, Kind::went_silent}));
}

TEST_F(OptionalWorkers, AreSilentWhileTheirMachineIsLostUnderThem) {
  start();
  rig.computers[1].kill_agent();
  rig.run_for(2 * kSecond);
  EXPECT_EQ(silent(), Ids{1});
}

TEST_F(OptionalWorkers, AreSilentOnceTheyAreRequiredAgain) {
  fleet.workers[1].optional = false;
  rig.computers[0].install(fleet);
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(reader().presence(1, rig.computers[0].now()).is_silent());
  EXPECT_EQ(changes(), (std::vector{Kind::went_silent}));
}

}  // namespace
}  // namespace hearsay::sim::optional_test
