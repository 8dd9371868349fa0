// Backlogs, crash loops, busy workers and the history, as another machine sees them.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::health_test {
namespace {

using Kind = Incident::Kind;
using namespace std::chrono_literals;

class HealthOfAFleet : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  ViewReader asker() { return {*rig.computers[2].view(), nullptr}; }
  Health health() { return asker().health(rig.computers[2].now()); }
  Cause cause(WorkerId worker) { return asker().presence(worker, rig.computers[2].now()).cause; }

  // Oldest first.
  std::vector<Kind> history(bool of_machine, std::uint16_t subject) {
    std::vector<Kind> kinds;
    for (const Incident& incident : health().history) {
      if (incident.is_about_machine() == of_machine && incident.subject == subject)
        kinds.insert(kinds.begin(), incident.times, incident.kind);
    }
    return kinds;
  }

  // With no `times` if there is none.
  Incident incident(Kind kind, std::uint16_t subject) {
    for (const Incident& one : health().history) {
      if (one.kind == kind && one.subject == subject) return one;
    }
    return {.times = 0};
  }

  // Faster than its agent looks for deaths.
  void crash_and_restart(WorkerId worker) {
    rig.workers[worker].reset();
    Computer& home = rig.computers[rig.computers[2].fleet.workers[worker].machine];
    auto next = std::make_unique<WorkerProcess>(home, worker);
    ASSERT_TRUE(rig.run_until([&] { return next->try_open(); }, kSecond, 50 * kMicrosecond));
    rig.workers[worker] = std::move(next);
  }

  void reboot(Computer& computer, Time away = 0) {
    for (const std::size_t worker : {computer.index(), computer.index() + 3})
      rig.workers[worker].reset();
    computer.power_off();
    rig.run_for(away);
    computer.power_on();
    ASSERT_TRUE(computer.start_agent());
    rig.run_for(3 * kSecond);
  }

  void restart_agent(Computer& computer) {
    computer.kill_agent();
    ASSERT_TRUE(rig.boot());
    rig.run_for(3 * kSecond);
  }

  Rig rig{make_fleet(3, 6)};
};

TEST_F(HealthOfAFleet, ACrashWhileTheAskersAgentIsDownReachesItsHistory) {
  rig.computers[2].kill_agent();
  crash_and_restart(0);
  rig.run_for(3 * kSecond);
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  EXPECT_EQ(std::ranges::count(history(false, 0), Kind::crashed), 1);
}

TEST_F(HealthOfAFleet, CrashesWhileTheAskersAgentIsDownAreAllCountedAndKeepTheirTime) {
  rig.computers[2].kill_agent();
  for (int crash = 0; crash < 4; ++crash) crash_and_restart(0);
  rig.workers[0].reset();
  rig.run_for(8 * kSecond);
  ASSERT_TRUE(rig.computers[2].start_agent());
  rig.run_for(3 * kSecond);
  EXPECT_EQ(std::ranges::count(history(false, 0), Kind::crashed), 5);
  for (const Incident& incident : health().history) {
    if (incident.kind != Kind::crashed) continue;
    EXPECT_NEAR(seconds(incident.age.count()), 11, 0.3);
  }
}

TEST_F(HealthOfAFleet, ACrashWhileItsOwnAgentIsDownOrPausedKeepsItsTime) {
  rig.computers[0].kill_agent();
  rig.computers[1].pause_agent(true);
  rig.run_for(2 * kSecond);
  for (const WorkerId worker : {0, 1}) rig.workers[worker].reset();
  rig.run_for(70 * kSecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.computers[1].pause_agent(false);
  rig.run_for(6 * kSecond);
  for (const WorkerId worker : {0, 1})
    EXPECT_NEAR(seconds(incident(Kind::crashed, worker).age.count()), 76, 0.3);
}

TEST_F(HealthOfAFleet, ACrashAfterALongStallIsNotDatedByTheStall) {
  auto stalled = std::move(rig.workers[0]);
  rig.run_for(20 * kSecond);
  stalled.reset();
  rig.run_for(3 * kSecond);
  EXPECT_NEAR(seconds(incident(Kind::crashed, 0).age.count()), 3, 0.3);
}

TEST_F(HealthOfAFleet, TheAskersOwnAbsenceIsOnRecordWithTheRestartsInIt) {
  rig.computers[2].kill_agent();
  rig.run_for(5 * kSecond);
  for (int crash = 0; crash < 3; ++crash) crash_and_restart(0);
  rig.run_for(38 * kSecond);
  ASSERT_TRUE(rig.computers[2].start_agent());
  rig.run_for(3 * kSecond);
  EXPECT_NEAR(seconds(incident(Kind::machine_lost, 2).age.count()), 46, 0.3);
  EXPECT_NEAR(seconds(incident(Kind::machine_back, 2).age.count()), 3, 0.3);
  EXPECT_EQ(incident(Kind::restarted, 0).times, 3U);
  EXPECT_GT(incident(Kind::restarted, 0).first_age, 41s);

  rig.computers[2].pause_agent(true);
  rig.run_for(2 * kSecond);
  rig.computers[2].pause_agent(false);
  rig.run_for(kSecond);
  EXPECT_EQ(incident(Kind::machine_lost, 2).times, 2U);
}

TEST_F(HealthOfAFleet, TheSharesOfABacklogAddUpToItWhileItGrowsAndDrains) {
  for (int step = 0; step < 700; ++step) {
    ASSERT_TRUE(step < 400 ? rig.send(1 + step % 2, 0, {}).has_value()
                           : rig.receive(0).has_value());
    rig.run_for(10 * kMillisecond);
    if (step < 250) continue;
    const Backlog backlog = health().backlogs.at(0);
    ASSERT_EQ(backlog.feeders.at(0).unread + backlog.feeders.at(1).unread, backlog.unread);
  }
}

TEST_F(HealthOfAFleet, CrashesAreCountedAfreshOnceTheirMachineHasBooted) {
  for (int crash = 0; crash < 5; ++crash) crash_and_restart(0);
  rig.run_for(2 * kSecond);
  reboot(rig.computers[0]);
  rig.computers[2].kill_agent();
  rig.workers[0] = std::make_unique<WorkerProcess>(rig.computers[0], 0);
  ASSERT_TRUE(
      rig.timeline.run_until([&] { return rig.workers[0]->try_open(); }, kSecond, kMillisecond));
  for (int crash = 0; crash < 4; ++crash) crash_and_restart(0);
  ASSERT_TRUE(rig.computers[2].start_agent());
  rig.run_for(3 * kSecond);
  EXPECT_EQ(std::ranges::count(history(false, 0), Kind::crashed), 9);
}

TEST_F(HealthOfAFleet, AMoveAwayAndBackInventsNoCrashAndHidesNone) {
  for (int crash = 0; crash < 3; ++crash) crash_and_restart(0);
  rig.run_for(2 * kSecond);
  Fleet fleet = rig.computers[0].fleet;
  for (const MachineId machine : {1, 0}) {
    rig.endpoint(0).begin_close();
    rig.endpoint(0).finish_close();
    rig.workers[0].reset();
    fleet.workers[0].machine = machine;
    ++fleet.workers[0].moves;
    for (Computer& computer : rig.computers) computer.install(fleet);
    rig.run_for(3 * kSecond);
    crash_and_restart(0);
    rig.run_for(kSecond);
  }
  rig.run_for(3 * kSecond);
  EXPECT_EQ(std::ranges::count(history(false, 0), Kind::crashed), 3);
  for (int crash = 0; crash < 2; ++crash) crash_and_restart(0);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(std::ranges::count(history(false, 0), Kind::crashed), 5);
}

TEST_F(HealthOfAFleet, ACrashLoopIsFollowedFromMachineToMachine) {
  Fleet fleet = rig.computers[0].fleet;
  for (std::uint32_t crashes = 1; crashes <= 5; ++crashes) {
    rig.workers[0].reset();
    rig.run_for(2 * kSecond);
    EXPECT_EQ(incident(Kind::crashed, 0).times, crashes);
    const std::vector<CrashLoop> loops = health().crash_loops;
    ASSERT_EQ(loops.size(), crashes >= CrashLoop::kLeastCrashes ? 1U : 0U) << crashes;
    EXPECT_TRUE(loops.empty() || loops[0].crashes == crashes);
    fleet.workers[0].machine = crashes % 3;
    ++fleet.workers[0].moves;
    for (Computer& computer : rig.computers) computer.install(fleet);
    rig.run_for(3 * kSecond);
    crash_and_restart(0);
    rig.run_for(kSecond);
    EXPECT_TRUE(health().crash_loops.empty());
  }
}

TEST_F(HealthOfAFleet, ACrashLoopEndsWithAMoveOrAReboot) {
  const auto loops = [&] {
    std::vector<std::size_t> counts;
    for (Computer& computer : rig.computers) {
      const ViewReader reader(*computer.view(), nullptr);
      counts.push_back(reader.health(computer.now()).crash_loops.size());
    }
    return counts;
  };
  const std::vector<std::size_t> none(3, 0);
  const auto loop_and_end_by = [&](const auto& change) {
    for (int crash = 0; crash < 3; ++crash) crash_and_restart(0);
    rig.workers[0].reset();
    rig.run_for(2 * kSecond);
    EXPECT_EQ(loops(), std::vector<std::size_t>(3, 1));
    change();
    EXPECT_EQ(loops(), none);
    for (int start = 0; start < 2; ++start) {
      crash_and_restart(0);
      rig.run_for(2 * kSecond);
      EXPECT_EQ(loops(), none);
      rig.endpoint(0).begin_close();
      rig.endpoint(0).finish_close();
    }
  };
  loop_and_end_by([&] { reboot(rig.computers[0]); });
  loop_and_end_by([&] {
    Fleet fleet = rig.computers[0].fleet;
    fleet.workers[0].machine = 1;
    ++fleet.workers[0].moves;
    for (Computer& computer : rig.computers) computer.install(fleet);
    rig.run_for(3 * kSecond);
  });
  loop_and_end_by([&] {
    Fleet fleet = rig.computers[0].fleet;
    for (const MachineId machine : {2, 1}) {
      fleet.workers[0].machine = machine;
      ++fleet.workers[0].moves;
      for (Computer& computer : rig.computers) computer.install(fleet);
      rig.run_for(3 * kSecond);
    }
  });
}

TEST_F(HealthOfAFleet, ARebootIsOneLossHoweverQuickItIs) {
  reboot(rig.computers[0]);
  reboot(rig.computers[1], 3 * kSecond);
  for (const MachineId machine : {0, 1})
    EXPECT_EQ(history(true, machine), (std::vector{Kind::machine_lost, Kind::machine_back}));
}

TEST_F(HealthOfAFleet, ALostMachineKeepsItsTimeThroughRestartsOfTheAskersAgent) {
  rig.computers[1].kill_agent();
  rig.computers[2].kill_agent();
  rig.run_for(8 * kSecond);
  for (const Time run : {kSecond, 4 * kSecond}) {
    if (rig.computers[2].agent() != nullptr) rig.computers[2].kill_agent();
    ASSERT_TRUE(rig.computers[2].start_agent());
    rig.run_for(run);
  }
  ASSERT_EQ(history(true, 1), std::vector{Kind::machine_lost});
  EXPECT_NEAR(seconds(health().history.back().age.count()), 13.3, 0.4);
}

TEST_F(HealthOfAFleet, AHigherThresholdEndsNoStall) {
  auto paused = std::move(rig.workers[0]);
  rig.run_for(3 * kSecond);
  Fleet fleet = rig.computers[0].fleet;
  const auto raise_threshold = [&](Duration threshold, Time wait) {
    fleet.settings.silence_threshold = threshold;
    for (Computer& computer : rig.computers) computer.install(fleet);
    rig.run_for(wait);
    EXPECT_EQ(history(false, 0), std::vector{Kind::stalled});
  };
  raise_threshold(8s, 8 * kSecond);
  raise_threshold(60s, 3 * kSecond);
  rig.workers[0] = std::move(paused);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(history(false, 0), (std::vector{Kind::stalled, Kind::resumed}));
}

TEST_F(HealthOfAFleet, AStallAndACloseWhileTheirAgentIsDownReachTheHistory) {
  rig.computers[0].kill_agent();
  auto paused = std::move(rig.workers[0]);
  rig.run_for(2 * kSecond);
  rig.endpoint(3).begin_close();
  rig.endpoint(3).finish_close();
  rig.workers[3].reset();
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(4 * kSecond);
  rig.computers[2].kill_agent();
  ASSERT_TRUE(rig.computers[2].start_agent());
  rig.run_for(3 * kSecond);
  rig.workers[0] = std::move(paused);
  rig.run_for(kSecond);
  EXPECT_EQ(history(false, 0), (std::vector{Kind::stalled, Kind::resumed}));
  EXPECT_EQ(history(false, 3), std::vector{Kind::closed});
}

TEST_F(HealthOfAFleet, OnlyAMachineThatWasHeardIsLost) {
  restart_agent(rig.computers[2]);
  Fleet larger = make_fleet(3, 6);
  larger.machines.push_back(make_fleet(4, 4).machines.back());
  rig.computers[2].install(larger);
  rig.run_for(3 * kSecond);
  ASSERT_EQ(asker().coverage(rig.computers[2].now()).machines, 4U);
  rig.computers[2].kill_agent();
  rig.computers[1].kill_agent();
  ASSERT_TRUE(rig.computers[2].start_agent());
  rig.run_for(4 * kSecond);
  EXPECT_EQ(history(true, 3), std::vector<Kind>{});
  EXPECT_EQ(history(true, 1), std::vector{Kind::machine_lost});
}

TEST_F(HealthOfAFleet, WhatHappenedBeforeTheAskersBootKeepsItsTime) {
  crash_and_restart(3);
  rig.workers[0].reset();
  const auto stalled = std::move(rig.workers[1]);
  rig.run_for(20 * kSecond);
  reboot(rig.computers[2]);
  rig.run_for(kSecond);

  EXPECT_EQ(history(false, 0), std::vector{Kind::crashed});
  EXPECT_EQ(history(false, 1), std::vector{Kind::stalled});
  for (const Incident& incident : health().history) {
    EXPECT_NEAR(seconds(incident.age.count()), 24, 0.3)
        << name(incident.kind) << " of " << incident.subject;
  }
}

TEST_F(HealthOfAFleet, ABacklogHasItsAgeTrendAndFeeders) {
  EXPECT_TRUE(health().backlogs.empty());
  for (int round = 0; round < 500; ++round) {
    for (const WorkerId sender : {1, 1, 1, 1, 3, 3, 3, 4, 4, 5})
      ASSERT_TRUE(rig.send(sender, 0, {}));
    rig.run_for(10 * kMillisecond);
  }
  ASSERT_EQ(health().backlogs.size(), 1U);
  EXPECT_NEAR(health().backlogs[0].growth, 1000, 50);
  EXPECT_GT(health().backlogs[0].oldest_unread, 3500ms);

  int read = 0;
  const auto read_up_to = [&](int count) {
    return rig.run_until([&] { return (read += rig.receive(0) ? 1 : 0) == count; }, kSecond,
                         20 * kMicrosecond);
  };
  ASSERT_TRUE(read_up_to(1000));
  rig.run_for(1500 * kMillisecond);
  const Backlog backlog = health().backlogs.at(0);
  EXPECT_EQ(backlog.unread, 4000U);
  EXPECT_EQ(backlog.senders, 4U);
  std::vector<std::pair<int, int>> feeders;
  feeders.reserve(backlog.feeders.size());
  for (const Feeder& feeder : backlog.feeders) feeders.emplace_back(feeder.sender, feeder.unread);
  EXPECT_EQ(feeders, (decltype(feeders){{1, 1600}, {3, 1200}, {4, 800}}));
  // The fourth sender's own agent knows its part. The last message read is not yet confirmed.
  const auto fed = asker().status(rig.computers[2].now()).fed_backlogs;
  ASSERT_EQ(fed.size(), 1U);
  EXPECT_EQ(fed[0].sender, 5);
  EXPECT_NEAR(fed[0].queued, 400, 1);

  ASSERT_TRUE(read_up_to(5000));
  EXPECT_TRUE(rig.run_until([&] { return health().backlogs.empty(); }, kSecond));
}

TEST_F(HealthOfAFleet, ASuccessorsBacklogHasTheOldMessagesOnlyIfTheirQueueWasKept) {
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(rig.send(1, 0, {}));
  rig.run_for(2 * kSecond);
  crash_and_restart(0);
  rig.run_for(kSecond);
  EXPECT_EQ(health().backlogs.at(0).feeders.at(0).unread, 100U);
  ASSERT_TRUE(rig.endpoint(0).set_queue_grace({}));
  crash_and_restart(0);
  rig.run_for(kSecond);
  EXPECT_TRUE(health().backlogs.empty());
  ASSERT_TRUE(rig.send(1, 0, {}));
  rig.run_for(3 * kSecond);
  EXPECT_EQ(health().backlogs.at(0).feeders.at(0).unread, 1U);
}

TEST_F(HealthOfAFleet, EveryCrashOfALoopIsCountedThroughRestartsOfAgents) {
  for (int crash = 1; crash <= 15; ++crash) {
    crash_and_restart(0);
    rig.run_for(crash % 4 * 100 * kMillisecond);
    EXPECT_TRUE(crash > 2 || health().crash_loops.empty());
    if (crash == 5) restart_agent(rig.computers[0]);
    if (crash == 9) restart_agent(rig.computers[2]);
  }
  rig.run_for(2 * kSecond);
  EXPECT_EQ(cause(0), Cause::none);
  EXPECT_EQ(health().crash_loops.at(0).crashes, 15U);
  EXPECT_EQ(std::ranges::count(history(false, 0), Kind::crashed), 15);
  EXPECT_EQ(incident(Kind::stalled, 0).times, 0U);

  rig.run_for(CrashLoop::kWindow.count());
  EXPECT_TRUE(health().crash_loops.empty());
}

TEST_F(HealthOfAFleet, ALongCrashLoopIsFoldedAndPushesNothingOut) {
  crash_and_restart(1);
  rig.run_for(kSecond);
  for (int crash = 0; crash < 1200; ++crash) {
    crash_and_restart(0);
    rig.run_for(100 * kMillisecond);
    if (crash == 600) restart_agent(rig.computers[2]);
  }
  rig.run_for(2 * kSecond);
  EXPECT_EQ(history(false, 1), (std::vector{Kind::crashed, Kind::restarted}));
  const std::vector<Incident> all = health().history;
  ASSERT_EQ(all.size(), 4U);
  const Incident loop = *std::ranges::find(all, Kind::crashed, &Incident::kind);
  EXPECT_EQ(loop.times, 1200U);
  EXPECT_GE(loop.first_age - loop.age, 120s);
  EXPECT_LT(loop.first_age, all.back().age);

  rig.run_for(Incident::kFoldedWithin.count());
  crash_and_restart(0);
  rig.run_for(kSecond);
  EXPECT_EQ(health().history.size(), 6U);
}

TEST_F(HealthOfAFleet, ASlowRiseIsATrendButAPastBurstAndALostMachineHaveNone) {
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(rig.send(1, 0, {}));
  rig.run_for(6 * kSecond);
  EXPECT_EQ(health().backlogs.at(0).growth_per_minute, 0);
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(rig.send(1, 0, {}));
    rig.run_for(10 * kSecond);
    EXPECT_GT(health().backlogs.at(0).growth_per_minute, 0);
  }
  EXPECT_NEAR(health().backlogs.at(0).growth_per_minute, 6, 1);
  EXPECT_TRUE(health().backlogs.at(0).has_trend());
  rig.computers[0].kill_agent();
  rig.run_for(3 * kSecond);
  EXPECT_FALSE(health().backlogs.at(0).has_trend());
}

TEST_F(HealthOfAFleet, ABusyWorkerIsAliveUntilItsTimeIsOverOrItCrashes) {
  // The rig shows life only for the workers that it holds.
  const auto stalls = std::move(rig.workers[0]);
  auto crashes = std::move(rig.workers[1]);
  ASSERT_TRUE(stalls->endpoint().busy_for(5s, rig.computers[0].now()));
  ASSERT_TRUE(crashes->endpoint().busy_for(1h, rig.computers[1].now()));
  EXPECT_FALSE(rig.run_until([&] { return cause(0) != Cause::none || cause(1) != Cause::none; },
                             5 * kSecond));
  EXPECT_EQ(health().busy.back().worker, 1);

  crashes.reset();
  EXPECT_TRUE(rig.run_until([&] { return cause(1) == Cause::crashed; }, 100 * kMillisecond));
  EXPECT_TRUE(rig.run_until([&] { return cause(0) == Cause::stalled; }, 1100 * kMillisecond));
  EXPECT_TRUE(health().busy.empty());
}

TEST_F(HealthOfAFleet, TheHistoryHasStallsAndCutsWithTheirTimes) {
  auto paused = std::move(rig.workers[0]);
  rig.run_for(3 * kSecond);
  rig.workers[0] = std::move(paused);
  rig.run_for(kSecond);
  for (const int other : {0, 2}) rig.cut(rig.computers[1], rig.computers[other]);
  rig.run_for(4 * kSecond);
  restart_agent(rig.computers[2]);
  for (const int other : {0, 2}) rig.mend(rig.computers[1], rig.computers[other]);
  rig.run_for(5 * kSecond);

  EXPECT_EQ(history(false, 0), (std::vector{Kind::stalled, Kind::resumed}));
  EXPECT_EQ(history(true, 1), (std::vector{Kind::machine_lost, Kind::machine_back}));
  const std::vector<Incident> all = health().history;
  ASSERT_EQ(all.size(), 4U);
  EXPECT_NEAR(seconds((all[3].age - all[2].age).count()), 3, 0.3);
  EXPECT_NEAR(seconds((all[3].age - all[1].age).count()), 4, 0.3);
}

}  // namespace
}  // namespace hearsay::sim::health_test
