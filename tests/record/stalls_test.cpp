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
