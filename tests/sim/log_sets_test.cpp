// When and where a set that has a log changes.
#include "sim/log_fixture.hpp"

namespace hearsay::sim::log_sets_test {
namespace {

class LogSets : public LogsAmong<7> {
 protected:
  static constexpr std::size_t kPages = 1000;

  // Saves a log that then takes about five seconds to copy.
  void SetUp() override {
    LogsAmong::SetUp();
    log = author();
    made = save(*log, kPages);
    members = keepers(made);
    ASSERT_EQ(members.size(), 3);
    member = *members.rbegin();
    for (Computer& computer : rig.computers) computer.disk.latency = 50 * kMillisecond;
  }
  // Besides the first members.
  Machines newcomers() {
    Machines machines;
    for (const Computer& computer : rig.computers) {
      if (computer.disk.logs.pages_written != 0 && !members.contains(computer.index()))
        machines.insert(computer.index());
    }
    return machines;
  }

  std::unique_ptr<LogAuthor> log;
  Commit made;
  Machines members;
  std::size_t member = 0;
};

TEST_F(LogSets, ANewcomerThatMakesProgressIsNotReplaced) {
  cut_power(member);
  commit(*log, 1);
  EXPECT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_EQ(newcomers().size(), 1);
}

TEST_F(LogSets, NorIsAMemberThatIsLongOverALargeCommit) {
  rig.computers[0].disk.latency = rig.computers[*std::next(members.begin())].disk.latency =
      kMillisecond;
  commit(*log, kPages);
  EXPECT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_EQ(newcomers(), Machines{});
}

TEST_F(LogSets, ANewcomerThatStallsIsReplaced) {
  cut_power(member);
  commit(*log, 1);
  ASSERT_TRUE(rig.run_until([&] { return !newcomers().empty(); }, 10 * kSecond));
  rig.run_for(2 * kSecond);
  const std::size_t stalled = *newcomers().begin();
  rig.computers[stalled].disk.hung_until = rig.timeline.now() + 100 * kSecond;
  EXPECT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_FALSE(keepers(made).contains(stalled));
}

TEST_F(LogSets, AMemberThatGoesWithoutAWordIsSoonBeingReplaced) {
  cut_power(member);
  commit(*log, 1);
  EXPECT_TRUE(rig.run_until([&] { return !newcomers().empty(); }, 3 * kSecond / 2));
}

TEST_F(LogSets, ACrashThatIsSoonOverCopiesNothing) {
  rig.computers[member].kill_agent();
  commit(*log, 1);
  rig.run_for(kSecond / 2);
  ASSERT_TRUE(rig.computers[member].start_agent());
  save(*log, 1);
  EXPECT_EQ(newcomers(), Machines{});
}

TEST_F(LogSets, ARollingRestartCopiesNothing) {
  for (Computer& computer : rig.computers) {
    computer.ask_agent_to_stop();
    commit(*log, 1);
    ASSERT_TRUE(rig.run_until([&] { return computer.agent() == nullptr; }, kSecond));
    commit(*log, 1);
    rig.run_for(3 * kSecond / 2);
    ASSERT_TRUE(computer.start_agent());
    save(*log, 1);
  }
  EXPECT_EQ(newcomers(), Machines{});
}

TEST_F(LogSets, SavesGoOnAsSoonAsAMemberReturnsDuringItsReplacement) {
  rig.computers[member].kill_agent();
  commit(*log, 1);
  ASSERT_TRUE(rig.run_until([&] { return !newcomers().empty(); }, 10 * kSecond));
  const std::uint64_t changes = metrics(0).sets_changed;
  ASSERT_TRUE(rig.computers[member].start_agent());
  EXPECT_TRUE(is_copied_within(0, 2 * kSecond));
  EXPECT_EQ(keepers(made), members);
  rig.run_for(15 * kSecond);
  EXPECT_EQ(metrics(0).sets_changed, changes);
}

TEST_F(LogSets, ATakeOverCopiesToOneMachineBeforeItSavesAndMovesTheSetLater) {
  const std::size_t heir = a_machine_outside(members);
  cut_power(0);
  give(with_forced_move(first_file(), 0, heir), {1, 2, 3, 4, 5, 6});
  ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
  log = author(made);
  commit(*log, 1);
  ASSERT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_EQ(newcomers(), Machines{heir});
  for (int second = 0; second < 20; ++second) {
    commit(*log, 1);
    ASSERT_TRUE(is_copied_within(0, 3 * kSecond));
    rig.run_for(kSecond);
  }
  EXPECT_GT(newcomers().size(), 1);
}

}  // namespace
}  // namespace hearsay::sim::log_sets_test
