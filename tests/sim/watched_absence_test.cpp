// A worker is removed only for absence that the deciding witness has watched.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::watched_absence_test {
namespace {

template <std::size_t MachineCount>
class WatchedAbsenceAmong : public JoinedAmong<MachineCount> {
 protected:
  using JoinedAmong<MachineCount>::rig;
  static constexpr std::size_t kHome = MachineCount - 1;
  static constexpr Time kRemoveAfter = 5 * kSecond;
  static constexpr Time kRetention = 20 * kSecond;

  static Fleet file_with(Time retention) {
    Fleet file = JoinedAmong<MachineCount>::first_file();
    file.settings.remove_after = Duration(kRemoveAfter);
    file.settings.state_retention = Duration(retention);
    return file;
  }
  void SetUp() override {
    this->install(file_with(kRetention));
    JoinedAmong<MachineCount>::SetUp();
    ASSERT_TRUE(this->joins(kHome, "job"));
  }
  bool is_removed_within(Time limit, std::size_t asker = 1) {
    const auto is_removed = [&] { return this->record_of(asker).workers.find("job")->retired; };
    return rig.run_until(is_removed, limit, 50 * kMillisecond);
  }
  void expect_removal_after(Time span) {
    EXPECT_FALSE(is_removed_within(span));
    EXPECT_TRUE(is_removed_within(3 * kRemoveAfter));
  }
};
using WatchedAbsence = WatchedAbsenceAmong<9>;
using WatchedAbsenceOfThree = WatchedAbsenceAmong<3>;
using WatchedAbsenceOfTwo = WatchedAbsenceAmong<2>;

TEST_F(WatchedAbsence, OfAnIdleWorkerBeginsWithItsDeath) {
  publish_and_wait(kJoiner, "precious");
  rig.idle_worker = kJoiner;
  rig.run_for(kRetention + kRemoveAfter);
  rig.workers[kJoiner].reset();
  expect_removal_after(kRetention);
}

TEST_F(WatchedAbsence, OfAStalledWorkerDoesNotBeginBeforeItsAgentStops) {
  publish_and_wait(kJoiner, "precious");
  rig.idle_worker = kJoiner;
  rig.run_for(kRetention + kRemoveAfter);
  restart_agent(kHome, 4 * kSecond);
  EXPECT_FALSE(is_removed_within(2 * kRetention));
}

TEST_F(WatchedAbsence, BeginsAgainAtASaveThatTheWitnessMissed) {
  publish_and_wait(kJoiner, "first");
  close(kJoiner);
  rig.run_for(kRetention - kRemoveAfter);
  isolate(0);
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(opens_on(kJoiner, kHome));
  publish_and_wait(kJoiner, "precious");
  power_off({kHome});
  boot(kHome);
  rig.run_for(2 * kSecond);
  for (std::size_t other = 1; other <= kHome; ++other)
    rig.mend(rig.computers[0], rig.computers[other]);
  EXPECT_FALSE(is_removed_within(kRetention - 2 * kSecond));
  EXPECT_TRUE(is_removed_within(2 * kRetention));
}

TEST_F(WatchedAbsence, BeginsAgainAtABootThatMayHaveHiddenAStart) {
  close(kJoiner);
  rig.run_for(kRemoveAfter - kSecond);
  isolate(kHome);
  ASSERT_TRUE(opens_on(kJoiner, kHome));
  power_off({kHome});
  for (std::size_t other = 0; other < kHome; ++other)
    rig.mend(rig.computers[kHome], rig.computers[other]);
  boot(kHome);
  expect_removal_after(kRemoveAfter);
}

using WatchedAbsenceOfSixteen = WatchedAbsenceAmong<16>;

// A proposal would wait for the witnesses, and be made whatever had happened meanwhile.
TEST_F(WatchedAbsenceOfSixteen, IsNotActedOnWhileTheRecordCannotChange) {
  rig.run_for(2 * kSecond);
  for (const std::size_t witness : {2, 3, 4}) rig.computers[witness].kill_agent();
  close(kJoiner);
  rig.run_for(3 * kRemoveAfter);
  ASSERT_TRUE(opens_on(kJoiner, kHome));
  rig.run_for(100 * kMillisecond);
  for (const std::size_t witness : {2, 3, 4}) ASSERT_TRUE(rig.computers[witness].start_agent());
  EXPECT_FALSE(is_removed_within(2 * kRemoveAfter));
}

TEST_F(WatchedAbsenceOfTwo, DoesNotCountWhileNeitherHearsTheOther) {
  isolate(0);
  rig.run_for(3 * kRemoveAfter);
  rig.mend(rig.computers[0], rig.computers[kHome]);
  EXPECT_FALSE(is_removed_within(2 * kRemoveAfter));
  close(kJoiner);
  expect_removal_after(kRemoveAfter);
}

TEST_F(WatchedAbsenceOfThree, EndsOnceItsMachineHasTheRestOfIdsThatItMissed) {
  isolate(kHome);
  rig.run_for(3 * kRemoveAfter);  // Its links are closed by then.
  const EntryNumber missed = record_of(0).entry + 1;
  ASSERT_TRUE(joins(0, "brief"));
  retire(0, record_of(0).workers.find("brief")->id);
  make(0, RestIds{record_of(0).entry}, 100 * kMillisecond);
  ASSERT_GT(record_of(0).rested, missed);
  // Both ends dial before either has heard the other.
  Computer& home = rig.computers[kHome];
  rig.network.path(rig.computers[0].station, home.station).delay = 100 * kMillisecond;
  rig.mend(home, rig.computers[0]);
  ASSERT_TRUE(rig.run_until([&] { return record_of(kHome).entry > missed; }, 3 * kSecond));
  const Pulse& pulse = rig.computers[0].view()->header->pulse.live();
  EXPECT_TRUE(rig.run_until([&] { return pulse.machines_heard == 3; }, 3 * kSecond / 2));
}

TEST_F(WatchedAbsence, IsJudgedByTheLowestWitnessEvenWhileThatRestarts) {
  give(file_with(3600 * kSecond), {0});
  publish_and_wait(kJoiner, "precious");
  close(kJoiner);
  rig.run_for(2 * kRetention);
  restart_agent(0, 2 * kRetention);
  EXPECT_FALSE(is_removed_within(kRemoveAfter));
}

class RestartedWatch : public WatchedAbsence {
 protected:
  void SetUp() override {
    WatchedAbsence::SetUp();
    publish_and_wait(kJoiner, "precious");
  }
  bool is_removed_in_rounds(int rounds) {
    for (; rounds != 0 && !is_removed_within(4 * kSecond); --rounds) {
      for (const std::size_t witness : {0, 1, 2, 3, 4}) restart_agent(witness);
    }
    return rounds != 0;
  }
  void reconnect(std::size_t machine) {
    for (const Computer& other : rig.computers) {
      if (other.index() != machine) rig.mend(rig.computers[machine], other);
    }
  }
  void expect_unseen_return_to_count(const auto& look_away, const auto& look_again) {
    isolate(kHome);
    rig.run_for(kRetention - 4 * kSecond);
    look_away();
    reconnect(kHome);
    rig.run_for(3 * kSecond);
    isolate(kHome);
    rig.run_for(3 * kSecond);
    look_again();
    expect_removal_after(kRetention - 3 * kSecond);
  }
};

TEST_F(RestartedWatch, GoesOnForAWorkerWhoseMachineIsHeard) {
  close(kJoiner);
  EXPECT_FALSE(is_removed_in_rounds(5));
  EXPECT_TRUE(is_removed_in_rounds(10));
}

TEST_F(RestartedWatch, GoesOnForOneWhoseMachineIsRetired) {
  power_off({kHome});
  make(0, retirement_of(*record_of(0).machines.find(MachineId{kHome})), 0);
  EXPECT_FALSE(is_removed_in_rounds(5));
  EXPECT_TRUE(is_removed_in_rounds(10));
}

TEST_F(RestartedWatch, BeginsAgainForOneThatMayHaveReturnedMeanwhile) {
  expect_unseen_return_to_count([&] { rig.computers[0].kill_agent(); },
                                [&] { ASSERT_TRUE(rig.computers[0].start_agent()); });
}

TEST_F(RestartedWatch, AsDoesOneThatWasCutOff) {
  expect_unseen_return_to_count([&] { isolate(0); }, [&] { reconnect(0); });
}

TEST_F(WatchedAbsence, LeavesOutTheTimeForWhichTheWitnessWasDown) {
  publish_and_wait(kJoiner, "precious");
  close(kJoiner);
  rig.run_for(kRetention / 2);
  restart_agent(0, kRetention);
  expect_removal_after(kRetention / 2);
}

TEST_F(WatchedAbsence, IsNotCompletedBehindACut) {
  const Stamp saved = publish_and_wait(kJoiner, "precious");
  close(kJoiner);
  rig.run_for(kRetention - 2 * kSecond);
  isolate(kHome);
  ASSERT_TRUE(opens_on(kJoiner, kHome));
  rig.run_for(2 * kRemoveAfter);
  for (std::size_t other = 0; other < kHome; ++other)
    rig.mend(rig.computers[kHome], rig.computers[other]);
  EXPECT_FALSE(is_removed_within(kRemoveAfter));
  expect_sure(0, kJoiner, saved);
}

TEST_F(WatchedAbsenceOfThree, OfAWorkerThatARecoveryLacksIsForgotten) {
  retire(kHome, kJoiner);
  rig.computers[1].kill_agent();
  ASSERT_TRUE(joins(kHome, "job"));
  close(kJoiner + 1);
  rig.run_for(kSecond);
  const RecordedWorker& second = *record_of(0).workers.find(kJoiner + 1);
  make(0, RetireWorker{second.id, second.revision}, 20 * kMillisecond);
  for (const std::size_t machine : {0, 2}) rig.computers[machine].pause_agent(true);
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.run_for(3 * kSecond);
  recover_on(1);
  rig.run_for(kSecond);
  for (const std::size_t machine : {0, 2}) rig.computers[machine].pause_agent(false);
  rig.run_for(2 * kRemoveAfter);
  EXPECT_TRUE(rig.computers[0].serving());
  EXPECT_EQ(record_of(0).workers.find(kJoiner + 1), nullptr);
}

TEST_F(WatchedAbsenceOfThree, SparesOneThatLeftItsUnsavedVersionOnAnotherMachine) {
  rig.computers[1].kill_agent();
  rig.run_for(2 * kSecond);
  const Stamp version = publish(kJoiner, "unsaved");
  close(kJoiner);
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(joins(0, "job"));
  expect_sure(0, kJoiner, version);
  close(kJoiner);
  EXPECT_FALSE(is_removed_within(kRetention - kRemoveAfter, 0));
}

TEST_F(WatchedAbsenceOfThree, EndsAWorkerWhoseSetARecoveryMadeOfNothing) {
  install(file_with(3600 * kSecond));
  recover_on(0);
  rig.run_for(5 * kSecond);
  ASSERT_EQ(members_of(kJoiner).size(), 3U);
  close(kJoiner);
  expect_removal_after(kRemoveAfter);
}

TEST_F(WatchedAbsenceOfThree, SparesOneWhoseFirstVersionCannotBeSavedYet) {
  rig.computers[1].kill_agent();
  const Stamp version = publish(kJoiner, "unsaved");
  close(kJoiner);
  EXPECT_FALSE(is_removed_within(kRetention - kRemoveAfter, 0));
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.run_for(3 * kSecond);
  expect_sure(1, kJoiner, version);
}

TEST_F(WatchedAbsenceOfTwo, RetiresAJoinerThatNeverStartedThoughItIsTheThird) {
  const std::string address = "ghost.invalid:7000";
  make(0,
       AddMachine{{.name = "ghost", .address = address, .listen = address, .joined = true}, true});
  EXPECT_FALSE(record_of(0).machines.find("ghost")->retired);
  rig.run_for(2 * kRemoveAfter);
  EXPECT_TRUE(record_of(0).machines.find("ghost")->retired);
  publish_and_wait(kJoiner, "precious");
}

}  // namespace
}  // namespace hearsay::sim::watched_absence_test
