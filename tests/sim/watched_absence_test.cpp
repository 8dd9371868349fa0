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

TEST_F(WatchedAbsence, IsJudgedByTheLowestWitnessEvenWhileThatRestarts) {
  give(file_with(3600 * kSecond), {0});
  publish_and_wait(kJoiner, "precious");
  close(kJoiner);
  rig.run_for(2 * kRetention);
  restart_agent(0, 2 * kRetention);
  EXPECT_FALSE(is_removed_within(kRemoveAfter));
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

}  // namespace
}  // namespace hearsay::sim::watched_absence_test
