// Faults that must not stop the record for good, nor leave it on too few disks.
#include "record/settled.hpp"

namespace hearsay::sim {
namespace {

using enum ChangeOutcome::Kind;

bool retires(Settled& fleet, MachineId machine) {
  return fleet.propose(0, retirement_of(*fleet[0].record().machines.find(machine))).kind == made;
}

TEST(RecordStalls, AWitnessStaysUntilThreeOthersHaveSynced) {
  Settled fleet(make_fleet(4, 1));
  fleet[2].is_disk_failing = true;
  ASSERT_TRUE(retires(fleet, 1));
  EXPECT_FALSE(fleet.seats({0, 2, 3}, 20 * kSecond));
  EXPECT_TRUE(fleet.decides(3));
  fleet[2].is_disk_failing = false;
  EXPECT_TRUE(fleet.seats({0, 2, 3}));
}

TEST(RecordStalls, AJoinThatTheThirdWitnessCannotVoteOnHoldsUpNothing) {
  Settled fleet(3);
  fleet[2].is_disk_failing = true;
  EXPECT_NE(fleet.propose(1, AddMachine{make_machine(3)}).kind, made);
  EXPECT_TRUE(fleet.decides(0));
  EXPECT_TRUE(fleet.confirms_latest(1));
}

TEST(RecordStalls, DisksThatWorkAgainVoteAgain) {
  Settled fleet(5);
  fleet.switch_off({4});
  fleet[0].is_disk_failing = fleet[1].is_disk_failing = true;
  EXPECT_FALSE(fleet.decides(2));
  fleet.timeline.run_for(70 * kSecond);
  fleet[0].is_disk_failing = fleet[1].is_disk_failing = false;
  fleet.timeline.run_for(kSecond);
  EXPECT_TRUE(fleet.decides(2));
  EXPECT_TRUE(fleet.decides(2));
}

TEST(RecordStalls, EachOfThreeCanBootBesideADeadFourth) {
  for (std::size_t dead = 0; dead < 4; ++dead) {
    Settled fleet(4);
    fleet.switch_off({dead});
    fleet.timeline.run_for(2 * kSecond);
    for (std::size_t step = 1; step < 4; ++step) {
      fleet.switch_off({(dead + step) % 4});
      fleet.switch_on({(dead + step) % 4});
      ASSERT_TRUE(fleet.settle()) << dead << " is dead";
    }
  }
}

TEST(RecordStalls, OnlyTheAbsentWitnessIsNamedAfterABlackout) {
  Settled fleet(5);
  fleet.switch_off({0, 1, 2, 3, 4});
  fleet.switch_on({0, 1, 2, 3});
  EXPECT_EQ(fleet[0].keeper->witnesses_in_the_way(), MachineList{4});
}

TEST(RecordStalls, AfterABlackoutEachTwoWitnessesOverFourSpareOne) {
  for (const auto& [witnesses, spared] : {std::pair(5U, 0U), {6, 1}, {7, 1}, {9, 2}}) {
    Settled fleet(with_witnesses(witnesses, witnesses));
    for (Member& member : fleet.members) member.lose_power();
    for (std::size_t index = spared + 1; index < witnesses; ++index) fleet.switch_on({index});
    EXPECT_FALSE(fleet.confirms_latest(witnesses - 1)) << witnesses;
    fleet.switch_on({spared});
    EXPECT_TRUE(fleet.settle()) << witnesses;
  }
}

TEST(RecordStalls, AWriteOffOnAnyFounderLetsTheFirstEntryBeMade) {
  Chamber fleet(make_fleet(5, 1));
  fleet[4].lose_power();
  fleet.chronicle.write_off(4);
  MachineEntry& dead = fleet[1].own_file.emplace(fleet.file).machines[4];
  dead.retired = dead.written_off = true;
  dead.witness = false;
  EXPECT_TRUE(fleet.settle());
}

TEST(RecordStalls, TheSurvivorOfThreeCanWriteOffTheOthers) {
  Settled fleet(make_fleet(3, 1));
  fleet.switch_off({1, 2});
  fleet[0].listed = {0};
  fleet[0].keeper->propose(fleet.write_off(1), kEndOfTime, {});
  EXPECT_EQ(fleet.propose(0, fleet.write_off(2)).kind, made);
}

// While those two have seats, no new machine has the majority that must record its start.
TEST(RecordStalls, TheSurvivorOfThreeUnseatsTheOthersThoughNewcomersWait) {
  Settled fleet(make_fleet(3, 1));
  fleet.switch_off({1, 2});
  fleet[0].keeper->propose(fleet.write_off(1), kEndOfTime, {});
  ASSERT_EQ(fleet.propose(0, fleet.write_off(2)).kind, made);
  for (const char* name : {"a", "b"})
    ASSERT_EQ(fleet.propose(0, AddMachine{{.name = name, .joined = true}, true}).kind, made);
  EXPECT_TRUE(fleet.seats({0}));
  EXPECT_TRUE(fleet.decides(0));
}

TEST(RecordStalls, AFleetThatIsKnownToBeNewWaitsOnlyForItsWitnesses) {
  Fleet file = make_fleet(5, 1);
  file.may_be_upgraded = file.machines[2].witness = false;
  Chamber fleet(file);
  fleet[2].lose_power();
  EXPECT_TRUE(fleet.settle());
}

TEST(RecordStalls, TheNextOwnerOfAMachinesIdIsNoClone) {
  Fleet file = make_fleet(6, 1);
  file.machines[5].joined = true;
  Settled fleet(file);
  fleet.isolate({5});
  ASSERT_TRUE(retires(fleet, 5));
  const FleetRecord& record = fleet[0].record();
  ASSERT_EQ(fleet.propose(0, RemoveMachine{5, record.machines.find(5)->revision}).kind, made);
  ASSERT_EQ(fleet.propose(0, RestIds{record.entry}).kind, made);
  const MachineEntry heir{.name = "heir", .zone = file.machines[5].zone, .joined = true};
  ASSERT_EQ(fleet.propose(0, AddMachine{heir, true}).kind, made);
  ASSERT_EQ(record.machines.find("heir")->id, 5);
  ASSERT_EQ(fleet.propose(0, AdmitLife{5, {.epoch = 1000}, 1}).kind, made);
  fleet.heal();
  fleet.timeline.run_for(kSecond);
  ASSERT_TRUE(fleet[5].runs()) << "it must be free to join again";
  EXPECT_EQ(fleet[5].record(), record);
}

TEST(RecordStalls, TheDeadAreReplacedWhileAWitnessWaitsToLeave) {
  Settled fleet(make_fleet(8, 1));
  fleet.switch_off({3, 4});
  ASSERT_TRUE(retires(fleet, 2));
  EXPECT_TRUE(fleet.seats({0, 1, 5, 6, 7}, 100 * kSecond));
}

TEST(RecordStalls, OnSlowDisksAnEntryTakesItsTwoSyncs) {
  Settled fleet(5);
  for (Member& member : fleet.members) member.least_disk_latency = 800 * kMillisecond;
  for (std::size_t count = 0; count < 10; ++count) {
    const Time began_at = fleet.timeline.now();
    ASSERT_TRUE(fleet.decides(count % 5));
    EXPECT_LT(fleet.timeline.now() - began_at, 3 * kSecond);
    fleet.timeline.run_for(20 * kSecond);
  }
  fleet.bytes_stored = 0;
  fleet.timeline.run_for(10 * kSecond);
  EXPECT_EQ(fleet.bytes_stored, 0) << "the record comes to rest";
}

}  // namespace
}  // namespace hearsay::sim
