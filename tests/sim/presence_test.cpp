// `silent`, `presence` and a watch agree, and name only what a worker's own agent saw.
#include <gtest/gtest.h>

#include "client/view_reader.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::presence_test {
namespace {

using Kind = Change::Kind;
using Kinds = std::vector<Kind>;
using namespace std::chrono_literals;

// Machine 0 asks about worker 1, which is on machine 1.
class PresenceOfAWorker : public testing::Test {
 protected:
  explicit PresenceOfAWorker(Fleet file = make_fleet(3, 3)) : fleet(std::move(file)) {}

  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    cursor = reader().changes_end();
  }

  ViewReader reader() { return {rig.computers[0].view().value(), nullptr}; }
  Presence presence() { return reader().presence(1, rig.computers[0].now()); }
  std::map<WorkerId, Cause> silent(Duration threshold) {
    const Silent answer = reader().silent(threshold, Silence::life, rig.computers[0].now());
    EXPECT_TRUE(answer.coverage.reliable);
    std::map<WorkerId, Cause> causes;
    for (const Presence& entry : answer.workers) causes[entry.worker] = entry.cause;
    return causes;
  }
  Kinds changes(WorkerId worker = 1) {
    Kinds kinds;
    while (const auto change = reader().next_change(cursor, rig.computers[0].now())) {
      if (change->worker == worker) kinds.push_back(change->kind);
    }
    return kinds;
  }
  // About any worker, or none.
  int count_missed() {
    int count = 0;
    while (const auto change = reader().next_change(cursor, rig.computers[0].now()))
      count += change->kind == Kind::missed ? 1 : 0;
    return count;
  }

  void start(WorkerId worker) {
    auto next =
        std::make_unique<WorkerProcess>(rig.computers[fleet.workers[worker].machine], worker);
    ASSERT_TRUE(rig.run_until([&] { return next->try_open(); }, 5 * kSecond));
    rig.workers.resize(fleet.workers.size());
    rig.workers[worker] = std::move(next);
    rig.run_for(kSecond);
  }
  void restart(int times = 1) {
    for (; times > 0; --times) {
      rig.workers[1].reset();
      start(1);
    }
  }
  void move_to(MachineId machine) {
    fleet.workers[1].machine = machine;
    ++fleet.workers[1].moves;
  }
  void start_agent(std::size_t machine) {
    ASSERT_TRUE(rig.computers[machine].start_agent());
    rig.run_for(3 * kSecond);
  }
  void close(WorkerId worker) {
    rig.endpoint(worker).begin_close();
    rig.endpoint(worker).finish_close();
    rig.workers[worker].reset();
  }
  void reboot(std::size_t machine = 1) {
    rig.workers[1].reset();
    rig.computers[machine].power_off();
    rig.computers[machine].power_on();
    start_agent(machine);
  }
  void install(std::initializer_list<int> machines) {
    for (const int machine : machines) rig.computers[machine].install(fleet);
    rig.run_for(2 * kSecond);
  }
  // Only the holder's claim tells the asker's machine of the last incarnation.
  void lose_unseen_successor(std::size_t home, WorkerId holder) {
    close(1);
    rig.run_for(kSecond);
    rig.computers[0].kill_agent();
    install({0, 1, 2});
    start(1);
    const Incarnation missed = rig.endpoint(1).incarnation();
    ASSERT_TRUE(rig.endpoint(1).try_send(holder, {}, rig.computers[home].now()));
    rig.workers[1]->ring_if_needed();
    rig.run_for(kSecond);
    reboot(home);
    start_agent(0);
    EXPECT_EQ(presence().incarnation, missed);
    EXPECT_EQ(presence().cause, Cause::never_started);
  }
  void move_while_it_restarts_behind_a_cut() {
    restart();
    for (const int other : {0, 2}) rig.cut(rig.computers[1], rig.computers[other]);
    restart();
    move_to(2);
    install({0, 2});
  }
  void mend_and_expect_both_restarts() {
    for (const int other : {0, 2}) rig.mend(rig.computers[1], rig.computers[other]);
    rig.run_for(3 * kSecond);
    const Kinds kinds = changes();
    EXPECT_EQ(std::ranges::count(kinds, Kind::restarted), 2);
    EXPECT_EQ(std::ranges::count(kinds, Kind::missed), 0);
  }
  void mark_optional(bool optional) {
    fleet.workers[1].optional = optional;
    install({0, 1, 2});
  }

  Fleet fleet;
  Rig rig{fleet};
  std::uint64_t cursor = 0;
};

TEST_F(PresenceOfAWorker, OneThatIsHeldByAnUnheardMachineMayStillBeRunning) {
  rig.computers[1].pause_agent(true);
  move_to(0);
  rig.computers[0].install(fleet);
  rig.run_for(6 * kSecond);
  EXPECT_EQ(presence().cause, Cause::machine_unheard);
  rig.computers[1].pause_agent(false);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(presence().cause, Cause::closed);
}

TEST_F(PresenceOfAWorker, AnEndIsListedAtOnceWhateverTheThreshold) {
  rig.workers[1].reset();
  close(2);
  rig.run_for(300 * kMillisecond);
  const std::map<WorkerId, Cause> ended{{1, Cause::crashed}, {2, Cause::closed}};
  for (const Duration threshold : {Duration(1s), Duration(30s), Duration::max()})
    EXPECT_EQ(silent(threshold), ended);
}

// Its agent is gone before it sees the close, so only the worker knew how it ended.
TEST_F(PresenceOfAWorker, ARebootNamesNoEndThatNoAgentSaw) {
  const Incarnation lost = presence().incarnation;
  close(1);
  reboot();
  EXPECT_EQ(silent(30s), (std::map<WorkerId, Cause>{{1, Cause::never_started}}));
  EXPECT_EQ(presence().incarnation, lost);
  EXPECT_EQ(changes(), Kinds{Kind::went_silent});
}

TEST_F(PresenceOfAWorker, ARebootEndsAnIncarnationThatTheAskerMissed) {
  lose_unseen_successor(1, 2);
}

TEST_F(PresenceOfAWorker, ARebootEndsOneThatTheAskerMissedAfterAMove) {
  fleet = make_fleet(3, 5);
  install({0, 1, 2});
  start(4);
  rig.workers[2].reset();
  move_to(2);
  lose_unseen_successor(2, 4);
}

TEST_F(PresenceOfAWorker, OnlyAMachineThatIsHeardCanSayThatItHasNotStarted) {
  reboot();
  for (const int other : {0, 2}) rig.cut(rig.computers[1], rig.computers[other]);
  start(1);
  rig.run_for(kSecond);
  EXPECT_EQ(silent(1s), (std::map<WorkerId, Cause>{{1, Cause::machine_unheard}}));
}

TEST_F(PresenceOfAWorker, AMoveFromADeadMachineIsNoIncidentOfTheNewOne) {
  fleet.settings.silence_threshold = 30s;
  install({0, 1, 2});
  rig.workers[1].reset();
  rig.computers[1].power_off();
  move_to(2);
  fleet.workers[1].takes_over = true;
  install({0, 2});
  rig.run_for(2 * kSecond);
  EXPECT_EQ(presence().cause, Cause::never_started);
  const std::vector<Incident> history = reader().health(rig.computers[0].now()).history;
  ASSERT_EQ(history.size(), 1U);
  EXPECT_EQ(history[0].subject, 1);
}

class UnseenRun : public PresenceOfAWorker {
 protected:
  // Only the other machines see this run, and then its own forgets it.
  void end_it_with(const std::function<void()>& end) {
    mark_optional(true);
    close(1);
    rig.run_for(kSecond);
    rig.computers[0].kill_agent();
    start(1);
    end();
    rig.run_for(kSecond);
    reboot();
    start_agent(0);
  }
};

TEST_F(UnseenRun, OfAnOptionalWorkerThatCrashedLeavesItSilent) {
  end_it_with([&] { rig.workers[1].reset(); });
  EXPECT_TRUE(presence().is_silent());
}

TEST_F(UnseenRun, OfAnOptionalWorkerThatClosedLeavesItExcused) {
  end_it_with([&] { close(1); });
  EXPECT_TRUE(presence().is_excused());
}

TEST_F(PresenceOfAWorker, AnOptionalOneThatARebootTookIsSilent) {
  mark_optional(true);
  reboot();
  EXPECT_TRUE(presence().is_silent());
  EXPECT_EQ(changes(), Kinds{Kind::went_silent});
}

// With a machine down, the new boot waits long before it judges whose state is heard.
TEST_F(PresenceOfAWorker, AnOptionalOneThatClosedStaysExcusedWhileItsMachineCatchesUp) {
  mark_optional(true);
  close(1);
  rig.run_for(2 * kSecond);
  rig.computers[1].power_off();
  rig.computers[2].kill_agent();
  rig.run_for(2 * kSecond);
  rig.computers[1].power_on();
  ASSERT_TRUE(rig.computers[1].start_agent());
  const auto is_listed = [&] {
    const Silent answer = reader().silent(1s, Silence::state, rig.computers[0].now());
    return std::ranges::count(answer.workers, 1, &Presence::worker) != 0;
  };
  EXPECT_FALSE(rig.run_until(is_listed, 3 * kSecond));
}

TEST_F(PresenceOfAWorker, RestartsCountFromItsMachinesBoot) {
  restart(3);
  EXPECT_EQ(presence().restarts, 3U);
  reboot();
  EXPECT_EQ(presence().restarts, 0U);
  changes();
  start(1);
  EXPECT_EQ(presence().restarts, 0U);
  EXPECT_EQ(changes(), Kinds{Kind::restarted});
}

TEST_F(PresenceOfAWorker, AWatchSeesAnOptionalOneCloseWhileItIsFlagged) {
  mark_optional(true);
  rig.computers[1].pause_agent(true);
  rig.run_for(2 * kSecond);
  close(1);
  rig.computers[1].pause_agent(false);
  rig.run_for(3 * kSecond);
  EXPECT_TRUE(presence().is_excused());
  EXPECT_EQ(changes(), (Kinds{Kind::went_silent, Kind::closed}));
}

TEST_F(PresenceOfAWorker, AWatchFollowsTheMarkOfOneThatHasClosed) {
  close(1);
  rig.run_for(kSecond);
  mark_optional(true);
  mark_optional(false);
  EXPECT_EQ(changes(), (Kinds{Kind::went_silent, Kind::closed, Kind::went_silent}));
}

TEST_F(PresenceOfAWorker, AWatchTellsOfOneThatRanBeforeTheFleetFileCame) {
  fleet = make_fleet(3, 5);
  rig.computers[0].lacks_room_for_names = true;
  install({1, 2});
  start(4);
  rig.workers[4].reset();
  rig.run_for(kSecond);
  EXPECT_EQ(changes(4), Kinds{});
  rig.computers[0].lacks_room_for_names = false;
  install({0});
  EXPECT_EQ(changes(4), (Kinds{Kind::started, Kind::went_silent}));
}

TEST_F(PresenceOfAWorker, AWatchOnABootedMachineMissesAStartInABootThatItNeverHeard) {
  close(1);
  move_to(2);
  install({0, 1, 2});
  for (const int other : {0, 1}) rig.cut(rig.computers[2], rig.computers[other]);
  rig.workers[0].reset();
  reboot(0);
  ASSERT_NE(presence().incarnation, 0U);
  cursor = reader().changes_end();
  start(1);
  rig.workers[2].reset();
  rig.workers[1].reset();
  rig.computers[2].power_off();
  for (const int other : {0, 1}) rig.mend(rig.computers[2], rig.computers[other]);
  reboot(2);
  start(1);
  EXPECT_GE(count_missed(), 1);
}

TEST_F(PresenceOfAWorker, AWatchSaysWhenItHasMissedAnIncarnation) {
  for (const int restarts : {1, 3}) {
    rig.computers[0].kill_agent();
    restart(restarts);
    start_agent(0);
    EXPECT_EQ(changes(),
              (restarts == 1 ? Kinds{Kind::restarted} : Kinds{Kind::missed, Kind::restarted}));
  }
}

TEST_F(PresenceOfAWorker, AWatchMissesNothingOfAWorkerThatMovesBack) {
  for (const MachineId machine : {2, 1}) {
    close(1);
    rig.run_for(200 * kMillisecond);
    move_to(machine);
    install({0, 1, 2});
    start(1);
    EXPECT_EQ(changes(), (Kinds{Kind::went_silent, Kind::restarted}));
    EXPECT_EQ(presence().restarts, 0U);
  }
}

TEST_F(PresenceOfAWorker, AWatchMissesNothingOfAStartOnAMachineThatHasYetToLearnOfAMove) {
  move_while_it_restarts_behind_a_cut();
  mend_and_expect_both_restarts();
}

// Its new machine's word has cleared the count of restarts, and the agent that knew it is gone.
TEST_F(PresenceOfAWorker, AWatchMissesNothingOfSuchAStartAfterItsOwnAgentRestarts) {
  move_while_it_restarts_behind_a_cut();
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(kSecond);
  mend_and_expect_both_restarts();
}

// The two incarnations are from different ranges, so only the count shows that none lies between.
TEST_F(PresenceOfAWorker, ANewAgentKeepsTheCountOfRestartsForSuchAStart) {
  rig.computers[1].tuning.epochs.starts_before_renewal = 1;
  reboot();
  start(1);
  restart();
  const Incarnation before = rig.endpoint(1).incarnation();
  rig.computers[0].kill_agent();
  start_agent(0);
  changes();
  for (const int other : {0, 2}) rig.cut(rig.computers[1], rig.computers[other]);
  restart();
  const Incarnation after = rig.endpoint(1).incarnation();
  ASSERT_GT(after, before + 1);
  move_to(2);
  fleet.workers[1].takes_over = true;
  install({0, 2});
  for (const int other : {0, 2}) rig.mend(rig.computers[1], rig.computers[other]);
  rig.run_for(5 * kSecond);
  ASSERT_EQ(presence().incarnation, after);
  EXPECT_EQ(std::ranges::count(changes(), Kind::missed), 0);
}

TEST_F(PresenceOfAWorker, AWatchSaysWhenItHasMissedAStay) {
  rig.computers[0].kill_agent();
  for (const MachineId machine : {2, 1}) {
    close(1);
    move_to(machine);
    install({0, 1, 2});
    start(1);
  }
  rig.run_for(15 * kSecond);
  start_agent(0);
  EXPECT_EQ(changes(), (Kinds{Kind::missed, Kind::restarted}));
}

TEST_F(PresenceOfAWorker, AWatchSaysWhenItHasMissedTheLastStartBeforeABootOrAMove) {
  for (const bool moves : {false, true}) {
    for (const int other : {1, 2}) rig.cut(rig.computers[0], rig.computers[other]);
    restart();
    close(1);
    if (moves) {
      move_to(2);
      install({1, 2});
    } else {
      reboot();
    }
    start(1);
    rig.run_for(15 * kSecond);
    for (const int other : {1, 2}) rig.mend(rig.computers[0], rig.computers[other]);
    rig.run_for(3 * kSecond);
    const Kinds kinds = changes();
    EXPECT_GE(std::ranges::count(kinds, Kind::missed) + std::ranges::count(kinds, Kind::restarted),
              2)
        << moves;
  }
}

TEST_F(PresenceOfAWorker, AWatchSaysSoWhenAnOldHomeTellsLateOfAStartBehindItsCut) {
  for (const int other : {0, 2}) rig.cut(rig.computers[1], rig.computers[other]);
  restart();
  move_to(2);
  fleet.workers[1].takes_over = true;
  install({0, 2});
  restart();
  EXPECT_EQ(changes(), (Kinds{Kind::went_silent, Kind::missed, Kind::restarted}));
  for (const int other : {0, 2}) rig.mend(rig.computers[1], rig.computers[other]);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(changes(), Kinds{Kind::missed});
}

TEST_F(PresenceOfAWorker, AWatchSaysOnceThatABootMayHaveTakenAStartWithIt) {
  for (int boot = 0; boot < 2; ++boot) {
    for (const int other : {0, 2}) rig.cut(rig.computers[1], rig.computers[other]);
    if (boot == 0) restart();
    rig.workers[1].reset();
    rig.computers[1].power_off();
    for (const int other : {0, 2}) rig.mend(rig.computers[1], rig.computers[other]);
    rig.computers[1].power_on();
    start_agent(1);
    EXPECT_EQ(count_missed(), 1) << boot;
  }
  start(1);
  for (const std::size_t machine : {0, 1}) {
    rig.computers[machine].kill_agent();
    start_agent(machine);
  }
  EXPECT_EQ(count_missed(), 0);
}

class AMachineWithoutWorkers : public PresenceOfAWorker {
 protected:
  AMachineWithoutWorkers() : PresenceOfAWorker(make_fleet(5, 3)) {}

  void run_its_first() {
    fleet.workers.push_back(make_worker(3, 3));
    install({0, 1, 2, 3, 4});
    start(3);
  }
  void run_its_first_and_reboot() {
    run_its_first();
    rig.workers[3].reset();
    rig.computers[3].power_off();
    rig.computers[3].power_on();
    start_agent(3);
  }
};

TEST_F(AMachineWithoutWorkers, IsMissedIfItRanOneAndBootedWhileTheWatchersAgentWasAway) {
  rig.computers[0].kill_agent();
  run_its_first_and_reboot();
  start_agent(0);
  EXPECT_EQ(count_missed(), 1);
}

TEST_F(AMachineWithoutWorkers, IsMissedIfItDidSoWhileTheWatcherWasCutOff) {
  for (const int other : {1, 2, 3, 4}) rig.cut(rig.computers[0], rig.computers[other]);
  // So that it gets the roll before the entry.
  rig.computers[0].lacks_room_for_names = true;
  run_its_first_and_reboot();
  for (const int other : {1, 2, 3, 4}) rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(count_missed(), 1);
}

TEST_F(AMachineWithoutWorkers, IsNotMissedAfterAQuickRestartOfTheWatchersAgent) {
  rig.computers[0].kill_agent();
  start_agent(0);
  run_its_first();
  EXPECT_EQ(count_missed(), 0);
}

// Link states tell of the boot before any bulletin has reached the new agent.
TEST_F(PresenceOfAWorker, AWatchSaysWhenItHasMissedTheFirstIncarnationOfABoot) {
  rig.computers[0].kill_agent();
  reboot();
  start(1);
  restart();
  start_agent(0);
  EXPECT_EQ(std::ranges::count(changes(), Kind::missed), 1);
}

TEST_F(PresenceOfAWorker, ARestartOfTheAskersAgentRepeatsNoChange) {
  mark_optional(true);
  close(1);
  rig.workers[2].reset();
  rig.run_for(2 * kSecond);
  std::uint64_t before = reader().changes_end();
  rig.computers[0].kill_agent();
  rig.run_for(3 * kSecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(4 * kSecond);
  // Worker 0 may have been silent meanwhile.
  const std::optional<Change> only = reader().next_change(before, rig.computers[0].now());
  EXPECT_TRUE(only && only->kind == Kind::missed);
  EXPECT_EQ(reader().changes_end(), before);
}

}  // namespace
}  // namespace hearsay::sim::presence_test
