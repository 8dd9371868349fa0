// Cuts with a majority on each side. Machines cannot tell one from deaths, so these show when they
// must wait, and that they do not wait otherwise.
#include "sim/lookalikes_fixture.hpp"

namespace hearsay::sim::lookalikes_test {
namespace {

TEST_F(LookalikesOfThree, AMachineAddedBehindACutGivesACloneNoMajority) {
  const Machines far{0, 2};
  part({1}, far);
  const Fleet file = with_machines(first_file(), 4);
  give(file, {1});
  const std::size_t clone = start_beyond(far, 0, file);
  start_beyond(far, 3, file);
  expect_no_save_denied(false, clone, 2);
}

TEST_F(LookalikesOfFive, WitnessesRememberThroughAPowerLossThatTheFileIsNew) {
  const Machines far{0, 3, 4};
  part({1, 2}, far);
  const Fleet file = with_machines(first_file(), 7);
  give(file, {1, 2});
  reboot({1, 2});
  const std::size_t clone = start_beyond(far, 0, file);
  for (const std::size_t added : {5, 6}) start_beyond(far, added, file);
  expect_no_save_denied(false, clone, 3);
}

TEST_F(LookalikesOfFive, AnOriginalThatLacksTheNewFileDeniesNothingOfItsClones) {
  const Machines far{0, 3, 4};
  const Fleet file = with_machines(first_file(), 7);
  give(file, {1, 2, 3, 4});
  start_added(file);
  rig.run_for(5 * kSecond);
  part({1, 2, 5, 6}, far);
  expect_no_save_denied(false, start_beyond(far, 0, file), 3);
}

TEST_F(LookalikesOfFive, ARetirementBehindACutGivesACloneNoMajority) {
  const Machines far{0, 3, 4};
  part({1, 2}, far);
  const Fleet file = with_retirements(first_file(), {4}, 0);
  give(file, {1, 2});
  expect_no_save_denied(false, start_beyond(far, 0, file), 3);
}

TEST_F(LookalikesOfSeven, ARetirementBehindACutGivesTheOriginalNoMajority) {
  const Machines far{0, 3, 4};
  give(with_retirements(first_file(), {5, 6}, 0), far);
  rig.run_for(kSecond);
  part({1, 2, 5, 6}, far);
  expect_no_save_denied(false, start_beyond(far, 0, first_file()), 3);
}

TEST_F(LookalikesOfFive, OnceItHasGrownAWitnessThatBootsWithTwoOthersDownAwaitsThem) {
  power_off({4});
  const Fleet file = with_machines(first_file(), 7);
  give(file, {0, 1, 2, 3});
  start_added(file);
  rig.run_for(10 * kSecond);
  power_off({3});
  rig.run_for(3 * kSecond);
  EXPECT_EQ(metrics(0).witnesses_too_few, 1);
  reboot({0});
  expect_save_to_await({3, 4});
}

TEST_F(LookalikesOfSeven, AnswersAreSureWithTwoWitnessesDownWhileAFileGoesOut) {
  const Stamp saved = save_on(0);
  power_off({3, 4});
  give(with_retirements(first_file(), {6}, 0), {0, 6});
  rig.run_for(3 * kSecond);
  for (const std::size_t asker : {0, 2}) expect_sure(asker, 0, saved);
}

// To the three on this side, it is the first start of a fleet of five.
TEST_F(LookalikesOfFive, ThreeEmptyDisksDoNotShowThatTheOtherTwoNeverStarted) {
  const Machines far{0, 3, 4};
  power_off({1, 2});
  for (const std::size_t machine : {1, 2}) start_beyond(far, machine, first_file());
  expect_no_save_denied(false, start_beyond(far, 0, first_file()), 4);
}

// To the five, two machines are down. To the two, five have died.
TEST_F(LookalikesWithThreeWitnesses, TwoWitnessesCannotGiveUpTheRestByTheFileAlone) {
  const Machines far{2, 3, 4, 5, 6};
  part({0, 1}, far);
  Fleet file = with_retirements(first_file(), far, 0);
  for (const std::size_t machine : far) file.machines[machine].written_off = true;
  give(file, {0, 1});
  rig.run_for(3 * kSecond);
  expect_no_save_denied(false, 0, 4);
}

// To m0, m1 and the new m2, it is a fleet of three in which two disks were replaced.
TEST_F(LookalikesOfThree, WitnessesThatMissedAGrowthAreNotDeniedByTheOtherFive) {
  const Fleet file = with_machines(first_file(), 7);
  give(file, {0, 2});
  start_added(file);
  rig.run_for(15 * kSecond);
  power_off({0});
  const Machines far{2, 3, 4, 5, 6};
  part({1}, far);
  start_beyond(far, 2, first_file());
  expect_no_save_denied(false, start_beyond(far, 0, first_file()), 4);
}

TEST_F(LookalikesOfThree, TwoThatAreReplacedWhileTheyRunSplitNoFleet) {
  const Machines far{1, 2};
  part({0}, far);
  for (const std::size_t machine : far) start_beyond(far, machine, first_file());
  expect_no_save_denied(false, 0, 1);
}

TEST_F(LookalikesOfThree, TwoThatHaveLostTheirDisksSaveAgainAfterARecovery) {
  std::string said;
  for (Computer& computer : rig.computers)
    computer.on_log = [&](std::string_view line) { said += line; };
  power_off({1, 2});
  for (const std::size_t machine : {1, 2}) {
    rig.computers[machine].disk.restore({});
    rig.computers[machine].disk.copies.replace({});
    boot(machine);
  }
  rig.run_for(10 * kSecond);
  for (Computer& computer : rig.computers) computer.on_log = [](std::string_view) {};
  EXPECT_NE(said.find("run hearsay fleet recover"), std::string::npos) << said;
  EXPECT_EQ(fetch(1, 0).stamp, first);
  recover_on(0);
  rig.run_for(5 * kSecond);
  expect_sure(1, 0, first);
  expect_sure_of_a_save(0, 2);
}

TEST_F(LookalikesOfFive, TwoClonedWitnessesSplitNoFleet) {
  const Machines far{0, 3, 4};
  part({1, 2}, far);
  start_beyond(far, 3, first_file());
  expect_no_save_denied(false, start_beyond(far, 0, first_file()), 4);
}

TEST_F(LookalikesOfFive, TwoClonesAndAGrowthSplitNoFleet) {
  const Machines far{0, 3, 4};
  part({1, 2}, far);
  const Fleet file = with_machines(first_file(), 7);
  give(file, {1, 2});
  for (const std::size_t machine : {3, 5, 6}) start_beyond(far, machine, file);
  expect_no_save_denied(false, start_beyond(far, 0, file), 4);
}

// No worker runs on the clone, but it takes notice of the added machines.
TEST_F(LookalikesOfFive, ACloneMakesNoAddedMachineAKeeper) {
  const Machines far{2, 3, 4};
  part({0, 1}, far);
  const Fleet file = with_machines(first_file(), 9);
  give(file, {0, 1});
  for (const std::size_t machine : {2, 5, 6, 7, 8}) start_beyond(far, machine, file);
  expect_no_save_denied(false, 0, 3);
}

// To m2, one machine has died and two have booted.
TEST_F(LookalikesOfFour, TwoClonesAndARetirementSplitNoFleet) {
  const Machines far{0, 1, 3};
  part({2}, far);
  const Fleet file = with_retirements(first_file(), {0}, 2);
  give(file, {2});
  for (const std::size_t machine : {1, 3}) start_beyond(far, machine, file);
  expect_no_save_denied(false, 2, 1);
}

TEST_F(LookalikesOfSeven, ACloneGivesAnotherNoMajorityOfTheMachines) {
  const Machines far{0, 3, 4, 5};
  part({1, 2, 6}, far);
  start_beyond(far, 5, first_file());
  expect_no_save_denied(false, start_beyond(far, 0, first_file()), 4);
}

TEST_F(LookalikesOfSeven, ACloneGivesAMoveNoMajority) {
  const Machines far{0, 3, 4, 6};
  part({1, 2, 5}, far);
  const Fleet file = with_forced_move(first_file(), 0, 1);
  give(file, {1, 2, 5});
  start_beyond(far, 3, file);
  expect_no_save_denied(false, 1, 4);
}

TEST_F(LookalikesOfFive, WitnessesRetiredInTurnBehindACutSplitNoFleet) {
  const Machines far{0, 3, 4};
  part({1, 2}, far);
  retire_in_turn(far, 1, {1, 2});
  expect_no_save_denied(false, 1, 4);
}

// The worker does not move, and its machine does not boot.
TEST_F(LookalikesOfFive, TwoThatRetireTheRestBehindACutSaveNothingThatThoseDeny) {
  const Machines far{2, 3, 4};
  part({0, 1}, far);
  retire_in_turn(far, 1, {0, 1});
  expect_no_save_denied(false, 0, 4);
}

TEST_F(LookalikesOfFive, WitnessesAddedInTurnBehindACutSplitNoFleet) {
  const Machines far{0, 3, 4};
  part({1, 2}, far);
  Fleet file = with_machines(with_forced_move(first_file(), 0, 1), 8);
  Machines near{1, 2};
  for (const std::size_t added : {5, 6}) {
    file.machines[added].witness = true;
    give(file, near);
    near.insert(start_beyond(far, added, file));
    rig.run_for(5 * kSecond);
  }
  start_beyond(far, 7, file);
  expect_no_save_denied(false, 1, 4);
}

// m0 is down while the witnesses become m2 alone, and comes back with the first file.
TEST_F(LookalikesOfThree, AMachineThatMissedSomeFilesCountsTheOthersWitnessesToo) {
  power_off({0});
  Fleet file = first_file();
  for (const std::size_t changed : {0, 1}) {
    file.machines[changed].witness = false;
    give(file, {1, 2});
    rig.run_for(10 * kSecond);
  }
  boot(0);
  rig.run_for(10 * kSecond);
  file = with_forced_move(with_machines(file, 6), 0, 2);
  const Machines far{0, 1};
  part({2}, far);
  give(file, {2});
  for (const std::size_t added : {3, 4, 5}) start_beyond(far, added, file);
  expect_no_save_denied(false, 2, 0);
}

TEST_F(LookalikesOfNine, OriginalsThatRetireTheirClonesNeighboursVouchForNothing) {
  const Machines far{0, 1, 3, 4};
  part({2, 5, 6, 7, 8}, far);
  give(with_retirements(first_file(), {5, 6, 7, 8}, 0), far);
  start_beyond(far, 3, first_file());
  expect_no_save_denied(false, start_beyond(far, 0, first_file()), 4);
}

TEST_F(LookalikesOfFive, TwoSaveAgainOnceTheDeadAreWrittenOffAndTheFleetIsRecovered) {
  const Machines dead{0, 3, 4};
  power_off(dead);
  Fleet file = retire_in_turn(dead, 1, {1, 2});
  for (const std::size_t machine : dead)
    file.machines[machine].written_off = file.machines[machine].loses_state = true;
  give(file, {1, 2});
  recover_on(1);
  expect_sure_of_a_save(1, 2);
}

TEST_F(LookalikesOfSeven, EveryWitnessCanBeChangedWhileTwoAreDead) {
  power_off({3, 4});
  Fleet file = first_file();
  for (const std::size_t changed : {5, 3, 6, 4, 0, 1, 2}) {
    file.machines[changed].witness = !file.machines[changed].witness;
    give(file, {0, 1, 2, 5, 6});
  }
  rig.run_for(10 * kSecond);
  reboot({0});
  expect_sure_of_a_save(0, 5);
}

// m6 is off while the witness changes, and comes back when the first one has gone.
TEST_F(LookalikesWithOneWitness, AMachineThatMissedAChangeDoesNotWaitForTheEarlierWitness) {
  power_off({6});
  Fleet file = first_file();
  for (const std::size_t changed : {1, 0}) {
    file.machines[changed].witness = !file.machines[changed].witness;
    install(file);
    rig.run_for(10 * kSecond);
  }
  file = with_forced_move(file, 0, 2);
  install(file);
  rig.run_for(5 * kSecond);
  power_off({0});
  boot(6);
  rig.run_for(5 * kSecond);
  reboot({2});
  expect_sure_of_a_save(2, 6);
}

// m2 takes notice of the boot before the file is agreed on. m1 takes it after m2 has gone.
TEST_F(LookalikesOfThree, ABootDoesNotWaitForWitnessesThatOnlyAMachineWhichHasGoneCountedBy) {
  const Fleet file = with_retirements(first_file(), {2}, 0);
  replace_disk(0);
  give(file, {1});
  rig.run_for(3 * kSecond);
  rig.computers[1].kill_agent();
  ASSERT_TRUE(rig.computers[1].start_agent());
  boot(0);
  rig.run_for(300 * kMillisecond);
  give(file, {0, 2});
  rig.run_for(kSecond);
  rig.computers[2].kill_agent();
  EXPECT_TRUE(save_on(0).known());
}

TEST_F(LookalikesOfSeven, SixThatBootTogetherSaveOnceTheSeventhIsWrittenOff) {
  power_off({4});
  reboot({0, 1, 2, 3, 5, 6});
  EXPECT_FALSE(save_on(0).known());
  Fleet file = with_retirements(first_file(), {4}, 0);
  file.machines[4].written_off = true;
  install(file);
  expect_sure_of_a_save(0, 6);
}

// It grows as `fleet add machine` advises.
TEST_F(LookalikesOfThree, OnceGrownToSevenAnyTwoMayBeDown) {
  Fleet file = with_machines(first_file(), 7);
  install(file);
  start_added(file);
  for (const std::size_t witness : {3, 4}) {
    rig.run_for(3 * kSecond);
    file.machines[witness].witness = true;
    install(file);
  }
  for (std::size_t one = 0; one < 7; ++one) {
    for (std::size_t other = 0; other < one; ++other) {
      SCOPED_TRACE(testing::Message() << "without m" << other << " and m" << one);
      rig.run_for(10 * kSecond);
      Stamp saved = save_on(0);
      power_off({one, other});
      rig.run_for(2 * kSecond);
      if (other != 0) saved = save_on(0);
      ASSERT_TRUE(saved.known());
      expect_sure(one == 6 ? (other == 5 ? 4 : 5) : 6, 0, saved);
      for (const std::size_t machine : {one, other}) boot(machine);
    }
  }
}

// To the five on this side, three dead witnesses were replaced as the manual says.
TEST_F(LookalikesOfFive, AMajorityThatIsReplacedWhileItRunsSplitsNoFleet) {
  const Machines far{0, 3, 4};
  part({1, 2}, far);
  for (const std::size_t machine : {3, 4}) start_beyond(far, machine, first_file());
  const std::size_t clone = start_beyond(far, 0, first_file());
  expect_no_save_denied(false, clone, 4);
}

}  // namespace
}  // namespace hearsay::sim::lookalikes_test
