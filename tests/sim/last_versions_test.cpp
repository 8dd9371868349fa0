// A version that nobody waited for is lost only with its machine, not by a move or a restart.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::last_versions_test {
namespace {

class LastVersions : public JoinedAmong<9> {
 protected:
  static constexpr std::size_t kOldHome = 8;
  static constexpr std::size_t kNewHome = 2;

  // Every machine is asked all the while.
  void expect_to_move_along(Stamp last) {
    close(kJoiner);
    const ApplicationForm form{Wish::join, FixedText<64>("mover")};
    while (!apply(kNewHome, form)) rig.run_for(kMillisecond);
    for (const Computer& asker : rig.computers) expect_not_denied(asker.index(), kJoiner, last);
    ASSERT_TRUE(opens_on(kJoiner, kNewHome));
    expect_sure(kNewHome, kJoiner, last);
    rig.run_for(8 * kSecond);
    expect_sure(kNewHome, kJoiner, last);
    EXPECT_EQ(keeping(), members_of(kJoiner));
    EXPECT_FALSE(keeping().contains(kOldHome));
  }
};

TEST_F(LastVersions, OneThatOnlyItsOldMachineHasMovesWithItsWorker) {
  ASSERT_TRUE(joins(kOldHome, "mover"));
  publish_and_wait(kJoiner, "first");
  rig.run_for(kSecond);
  for (const std::size_t member : members_of(kJoiner))
    rig.computers[member].disk.hung_until = rig.timeline.now() + 600 * kMillisecond;
  for (const Computer& other : rig.computers) {
    if (other.index() != kOldHome)
      rig.network.path(rig.computers[kOldHome].station, other.station).extra_delay = kMillisecond;
  }
  publish(kJoiner, "second");
  rig.run_for(10 * kMillisecond);
  expect_to_move_along(publish(kJoiner, "last"));
}

TEST_F(LastVersions, SoDoesOneOfAWorkerThatHasNoSetYet) {
  ASSERT_TRUE(joins(kOldHome, "mover"));
  rig.run_for(kSecond);
  rig.computers[kOldHome].disk.hung_until = rig.timeline.now() + 600 * kMillisecond;
  expect_to_move_along(publish(kJoiner, "only"));
}

TEST_F(LastVersions, OneThatReachedOnlySomeMembersBeforeItsOldMachineDiedIsSpread) {
  ASSERT_TRUE(joins(kOldHome, "mover"));
  rig.homes[kJoiner] = kOldHome;
  publish_and_wait(kJoiner, "first");
  isolate(kOldHome);
  const Stamp last = publish(kJoiner, "last");
  rig.run_for(6 * kSecond);
  ASSERT_TRUE(apply(kNewHome, {Wish::take_over, FixedText<64>("mover")}));
  rig.run_for(3 * kSecond);
  for (const Computer& other : rig.computers) {
    if (other.index() != kOldHome) rig.mend(rig.computers[kOldHome], other);
  }
  const auto knows = [&] { return record_of(kOldHome).workers.find(kJoiner)->machine == kNewHome; };
  ASSERT_TRUE(rig.run_until(knows, 5 * kSecond, 10 * kMicrosecond));
  rig.computers[kNewHome].pause_agent(true);
  rig.run_for(500 * kMillisecond);
  power_off({kOldHome});
  rig.computers[kNewHome].pause_agent(false);
  rig.run_for(5 * kSecond);
  expect_sure(0, kJoiner, last);
  EXPECT_EQ(fetch(0, kJoiner).copies, kSetSize);
}

TEST_F(LastVersions, AMachineDoesNotLeaveWithTheFirst) {
  ASSERT_TRUE(joins(kOldHome, "job"));
  rig.run_for(kSecond);
  for (Computer& other : rig.computers) {
    if (other.index() != kOldHome) other.disk.hung_until = rig.timeline.now() + 800 * kMillisecond;
  }
  const Stamp only = publish(kJoiner, "only");
  close(kJoiner);
  rig.computers[kOldHome].is_ordered_to_leave = true;
  ASSERT_TRUE(
      rig.run_until([&] { return record_of(0).machines.find(kOldHome)->removed; }, 10 * kSecond));
  ASSERT_TRUE(joins(kNewHome, "job"));
  expect_sure(kNewHome, kJoiner, only);
}

using LastVersionsOfMany = SavedAmong<3, 3, 120>;

TEST_F(LastVersionsOfMany, ASuccessorDoesNotOverwriteOneThatWaitsForRoom) {
  std::map<WorkerId, Stamp> last;
  for (WorkerId q = 0; q < 120; q += 3) publish_and_wait(q, "first");
  rig.computers[0].disk.hung_until = rig.timeline.now() + 600 * kMillisecond;
  for (WorkerId q = 0; q < 120; q += 3) last[q] = publish(q, text_of(q, kLargest));
  for (const auto& [q, stamp] : last) {
    ASSERT_TRUE(opens_on(q, 0));
    publish(q, "x");
    publish(q, "y");
  }
  rig.run_for(3 * kSecond);
  for (const auto& [q, stamp] : last) EXPECT_EQ(fetch(1, q, stamp.incarnation).stamp, stamp);
}

class LargeLastVersions : public Saved {
 protected:
  static constexpr WorkerId kWorkers = 20;
  static constexpr std::size_t kBytes = 1 << 20;

  LargeLastVersions() : Saved(file()) {}
  static Fleet file() {
    Fleet fleet = make_fleet(1, kWorkers);
    fleet.settings.max_state_bytes = kBytes;
    return fleet;
  }
};

TEST_F(LargeLastVersions, ASuccessorDoesNotWaitForAllWhoAskedForRoomBefore) {
  const std::string state = text_of(0, kBytes);
  rig.computers[0].disk.latency = 800 * kMillisecond;
  for (WorkerId q = 1; q < kWorkers; ++q) publish(q, state);
  rig.run_for(10 * kMillisecond);
  const Stamp last = publish(0, state);
  const std::uint64_t taken = metrics(0).states_published;
  rig.workers[0].reset();
  rig.workers[0] = std::make_unique<WorkerProcess>(rig.computers[0], 0);
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[0]->try_open(); }, 60 * kSecond));
  EXPECT_EQ(metrics(0).states_published - taken, 2U);
  publish(0, "x");
  publish(0, "y");
  rig.computers[0].disk.latency = kMillisecond;
  rig.run_for(3 * kSecond);
  EXPECT_EQ(fetch(0, 0, last.incarnation).stamp, last);
}

class LargeMovers : public Saved {
 protected:
  static constexpr WorkerId kWorkers = 20;
  static constexpr std::size_t kBytes = 1 << 20;

  LargeMovers() : Saved(file()) {
    rig.workers.clear();
    for (WorkerId q = 0; q < kWorkers; ++q) {
      rig.homes[q] = 0;
      rig.workers.push_back(std::make_unique<WorkerProcess>(rig.computers[0], q));
    }
  }
  static Fleet file() {
    Fleet fleet = make_fleet(3, kWorkers);
    for (WorkerEntry& worker : fleet.workers) worker.machine = 0;
    fleet.settings.max_state_bytes = kBytes;
    fleet.settings.delivery_timeout = Duration(500 * kMillisecond);
    return fleet;
  }
  // Most of the versions are still in their mailboxes afterwards.
  void publish_on_a_slow_disk_and_end() {
    rig.computers[0].disk.latency = 800 * kMillisecond;
    const std::string state = text_of(0, kBytes);
    for (WorkerId q = 0; q < kWorkers; ++q) {
      last.push_back(publish(q, state));
      rig.workers[q].reset();
    }
    rig.run_for(kSecond);
    ASSERT_LT(metrics(0).states_published, kWorkers / 2);
  }
  void move_all() {
    Fleet moved = file();
    for (WorkerId q = 0; q < kWorkers; ++q) moved = with_move(moved, q, 1);
    install(moved);
  }
  // Its scan takes seconds, though no one read takes long.
  void restart_agent_for_a_slow_scan() {
    rig.computers[0].kill_agent();
    ASSERT_TRUE(rig.computers[0].start_agent());
  }
  void expect_all_to_resume_from_the_last() {
    for (WorkerId q = kWorkers; q-- > 0;) {
      WorkerProcess successor(rig.computers[1], q);
      ASSERT_TRUE(rig.run_until([&] { return successor.try_open(); }, 60 * kSecond));
      EXPECT_EQ(fetch(1, q).stamp, last[q]) << "w" << q;
    }
  }

  std::vector<Stamp> last;
};

TEST_F(LargeMovers, AMailboxOutlastsItsMessagesWhileItsVersionWaitsForASlowDisk) {
  publish_on_a_slow_disk_and_end();
  move_all();
  expect_all_to_resume_from_the_last();
  EXPECT_TRUE(rig.run_until([&] { return rig.computers[0].mailbox_files.empty(); }, 5 * kSecond));
}

TEST_F(LargeMovers, ASlowScanReleasesNobodyEarly) {
  publish_on_a_slow_disk_and_end();
  move_all();
  rig.run_for(200 * kMillisecond);
  restart_agent_for_a_slow_scan();
  expect_all_to_resume_from_the_last();
}

TEST_F(LargeMovers, NorDoesItLetASuccessorOverwriteAVersion) {
  publish_on_a_slow_disk_and_end();
  restart_agent_for_a_slow_scan();
  const WorkerId q = kWorkers - 1;
  rig.workers[q] = std::make_unique<WorkerProcess>(rig.computers[0], q);
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[q]->try_open(); }, 60 * kSecond));
  publish(q, "x");
  publish(q, "y");
  rig.computers[0].disk.latency = kMillisecond;
  rig.run_for(5 * kSecond);
  EXPECT_EQ(fetch(1, q, last[q].incarnation).stamp, last[q]);
}

}  // namespace
}  // namespace hearsay::sim::last_versions_test
