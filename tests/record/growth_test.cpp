// Two disks decide for a fleet of three. All three must know before it becomes any other fleet.
#include "record/settled.hpp"

namespace hearsay::sim {
namespace {

using enum ChangeOutcome::Kind;

class FleetOfThree : public testing::Test {
 protected:
  void retire_third() {
    ASSERT_EQ(fleet.propose(0, retirement_of(*fleet[0].record().machines.find(2))).kind, made);
  }
  ChangeOutcome add(MachineId id, bool joins = true) {
    MachineEntry machine = make_machine(id);
    machine.joined = joins;
    return fleet.propose(0, AddMachine{machine});
  }
  void start(MachineId id) {
    fleet.members.emplace_back(fleet, id).start();
    fleet.timeline.run_for(6 * kSecond);
  }
  // Only two disks are lost, and nothing on them shows it.
  void boot_the_founders_from_backups() {
    for (Member& member : fleet.members) member.lose_power();
    fleet[0].disk.restore(backups[0]);
    fleet[1].disk.restore(backups[1]);
    for (Member& member : fleet.members) member.has_joinable_file = true;
    fleet.switch_on({0, 1, 2});
    fleet.timeline.run_for(kSecond);
  }

  Settled fleet{make_fleet(3, 1)};
  const std::vector<std::decay_t<decltype(fleet[0].disk.record())>> backups{fleet[0].disk.record(),
                                                                            fleet[1].disk.record()};
};

TEST_F(FleetOfThree, GrowsPastADeadThirdOnlyOnceThatIsWrittenOff) {
  fleet.switch_off({2});
  retire_third();
  ASSERT_TRUE(fleet.seats({0, 1}));
  const ChangeOutcome outcome = add(3);
  ASSERT_EQ(outcome.kind, refused);
  EXPECT_NE(outcome.refusal.reason.find("machine m2"), std::string::npos);
  EXPECT_TRUE(refusal_of(fleet[0].record(),
                         RemoveMachine{2, fleet[0].record().machines.find(2)->revision}));
  ASSERT_EQ(fleet.propose(1, fleet.write_off(2)).kind, made);
  EXPECT_EQ(add(3).kind, made);
}

TEST_F(FleetOfThree, GrowsOnceTheThirdHasSyncedItsRetirement) {
  fleet[2].is_disk_failing = true;
  retire_third();
  ASSERT_TRUE(fleet.seats({0, 1}));
  fleet.timeline.run_for(2 * kSecond);
  ASSERT_EQ(add(3).kind, refused);
  fleet[2].is_disk_failing = false;
  fleet.timeline.run_for(kSecond);
  ASSERT_EQ(add(3).kind, made);
  start(3);
  boot_the_founders_from_backups();
  EXPECT_FALSE(fleet.confirms_latest(0));
}

TEST_F(FleetOfThree, TwoDoNotSeatTheSuccessorOfARetiredThird) {
  ASSERT_EQ(add(3).kind, made);
  retire_third();
  fleet.switch_off({2});
  start(3);
  const bool may_have_saved = fleet[3].keeper->is_named();
  boot_the_founders_from_backups();
  EXPECT_NE(fleet.confirms_latest(0), may_have_saved);
}

TEST_F(FleetOfThree, GoesOnAfterABlackoutWithoutAFourthThatNeverStarted) {
  ASSERT_EQ(add(3, false).kind, made);
  fleet.timeline.run_for(3 * kSecond);
  fleet.switch_off({0, 1, 2});
  fleet.switch_on({0, 1, 2});
  EXPECT_TRUE(fleet.settle());
}

TEST_F(FleetOfThree, GoesOnUntilTheSuccessorOfAWrittenOffThirdStarts) {
  fleet.switch_off({2});
  fleet[0].keeper->propose(fleet.write_off(2), kEndOfTime, {});
  ASSERT_EQ(add(3, false).kind, made);
  fleet.timeline.run_for(3 * kSecond);
  EXPECT_TRUE(fleet.decides(1));
}

// Had the fourth stood in, the record that is confirmed at the end would be an old one. Yet there
// the three see only a power loss before the fourth's first start, after which they must go on.
TEST_F(FleetOfThree, ExpectedToFail_AFourthStandsInForAThirdThatDiesBeforeItStarts) {
  ASSERT_EQ(add(3, false).kind, made);
  fleet.timeline.run_for(2 * kSecond);
  fleet.switch_off({2});
  start(3);
  EXPECT_FALSE(fleet.decides(3));
  boot_the_founders_from_backups();
  EXPECT_TRUE(fleet.confirms_latest(0));
}

// The third tells m1 of the record before m1 has it, and has no reason to tell again.
TEST(GrowingPair, GoesOnAfterABlackoutThoughTheThirdHasTheRecordBeforeAWitness) {
  for (const bool is_emptied : {false, true}) {
    Settled fleet(make_fleet(2, 1));
    const auto backup = fleet[1].disk.record();
    ASSERT_TRUE(fleet.decides(0));
    fleet.members.emplace_back(fleet, 2).start();
    fleet.timeline.run_for(2 * kSecond);
    fleet.switch_off({0, 1});
    is_emptied ? fleet[1].disk.restore({}) : fleet[1].disk.restore(backup);
    for (Member& member : fleet.members) member.listed = {0, 1, 2};
    fleet.switch_on({1});
    fleet.timeline.run_for(kSecond);
    fleet.switch_on({0});
    fleet.timeline.run_for(fleet.tuning.founding_wait);
    EXPECT_TRUE(fleet.decides(0)) << is_emptied;
  }
}

// As in a grid of four, where the second and the third have no link.
TEST(GrowingPair, GoesOnAfterABlackoutThoughTheThirdIsNoNeighbourOfAWitness) {
  for (const bool is_heard : {true, false}) {
    Settled fleet(make_fleet(2, 1));
    fleet.members.emplace_back(fleet, 2).start();
    fleet.timeline.run_for(2 * kSecond);
    fleet.switch_off({0, 1});
    fleet.cut(fleet[1], fleet[2], is_heard);
    for (Member& member : fleet.members) member.listed = {0, 1, 2};
    fleet.switch_on({0, 1});
    fleet.timeline.run_for(fleet.tuning.founding_wait);
    EXPECT_EQ(fleet.decides(0), is_heard);
  }
}

// Expected to fail: journal/bugs/small-file-denies-saved-state.md. It is also why a joinable pair
// must wait after a boot, though both of its machines are back.
TEST(OutgrownPair, ExpectedToFail_IsNotSureWithItsBackupsAndAFileThatIsNotJoinable) {
  for (const bool is_joinable : {true, false}) {
    Settled fleet(make_fleet(2, 1));
    const std::vector backups{fleet[0].disk.record(), fleet[1].disk.record()};
    for (MachineId id = 2; id < 5; ++id) {
      ASSERT_EQ(fleet.propose(0, AddMachine{make_machine(id)}).kind, made);
      fleet.members.emplace_back(fleet, id).start();
      fleet.timeline.run_for(2 * kSecond);
    }
    fleet.switch_off({0, 1});
    fleet.isolate({0, 1});
    for (const std::size_t index : {0, 1}) {
      fleet[index].disk.restore(backups[index]);
      fleet[index].has_joinable_file = is_joinable;
    }
    fleet.switch_on({0, 1});
    EXPECT_EQ(fleet.confirms_latest(0), !is_joinable);
  }
}

}  // namespace
}  // namespace hearsay::sim
