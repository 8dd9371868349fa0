// Promise 8 while machines disagree on who the machines are, or have forgotten who has run.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::fleet_files_test {
namespace {

using FilesOfThree = SavedAmong<3>;
using FilesOfFour = SavedAmong<4>;
using FilesOfFive = SavedAmong<5, 3>;
using FilesOfSeven = SavedAmong<7>;
using FilesOfSevenWithThreeWitnesses = SavedAmong<7, 3>;

TEST_F(FilesOfFour, MachinesThatOnlyOthersFilesNameCountAsAway) {
  Fleet file = with_machines(first_file(), 6);
  file.machines[4].zone = "a";
  file.machines[5].zone = "b";
  give(file, {0});
  start_added(file);
  rig.run_for(5 * kSecond);
  const Stamp saved = publish_and_wait(0, "precious");
  ASSERT_EQ(keeping(), (Machines{0, 4, 5}));
  power_off({0, 4, 5});
  rig.run_for(2 * kSecond);
  expect_not_denied(1, 0, saved);
}

TEST_F(FilesOfSevenWithThreeWitnesses, ARetiredMajorityBehindACutVouchesForNothing) {
  Fleet file = with_move(first_file(), 0, 3);
  install(file);
  ASSERT_TRUE(opens_on(0, 3));
  const Stamp saved = publish_and_wait(0, "first");
  rig.run_for(3 * kSecond);
  part({0, 1, 2}, {3, 4, 5, 6});
  file = with_retirements(file, {3, 4, 5, 6}, 0);
  give(file, {0, 1, 2});
  EXPECT_FALSE(opens_on(0, 0));
  for (const std::size_t asker : {0, 4}) expect_not_denied(asker, 0, saved);

  file.workers[0].takes_over = true;
  give(file, {0, 1, 2});
  ASSERT_TRUE(opens_on(0, 0));
  const Stamp stamp = publish(0, "second");
  if (is_copied_within(0, 5 * kSecond)) expect_not_denied(4, 0, stamp);
}

TEST_F(FilesOfThree, AMoveSavesNothingWhileItsOldHomeHasAMajorityOfTheOldFile) {
  publish_and_wait(0, "first");
  const Fleet file = with_machines(first_file(), 5);
  give(file, {2});
  start_added(file);
  rig.run_for(5 * kSecond);
  part({0, 1}, {2, 3, 4});
  give(with_move(file, 0, 3), {2, 3, 4});
  EXPECT_FALSE(opens_on(0, 3));
  give(with_forced_move(file, 0, 3), {2, 3, 4});
  ASSERT_TRUE(opens_on(0, 3));
  const Stamp stamp = publish(0, "forced");
  if (is_copied_within(0, 5 * kSecond)) expect_not_denied(1, 0, stamp);
  for (const std::size_t one : {0, 1}) {
    for (const std::size_t other : {2, 3, 4}) rig.mend(rig.computers[one], rig.computers[other]);
  }
  install(with_move(file, 0, 3));
  const auto hears_all = [&] {
    return rig.computers[1].view()->header->pulse.load().machines_heard == 5;
  };
  ASSERT_TRUE(rig.run_until(hears_all, 5 * kSecond));
  ASSERT_TRUE(opens_on(0, 3));
  expect_sure(1, 0, publish_and_wait(0, "second"));
}

TEST_F(FilesOfFive, MachinesAddedBehindACutAreNotDeniedByTheOtherSide) {
  const Stamp saved = publish_and_wait(0, "first");
  rig.run_for(3 * kSecond);
  const Fleet file = with_machines(first_file(), 8);
  part({0, 1}, {2, 3, 4});
  give(file, {0, 1});
  start_added(file);
  part({5, 6, 7}, {2, 3, 4});
  rig.run_for(8 * kSecond);
  publish(0, "second");
  EXPECT_FALSE(is_copied_within(0, 5 * kSecond));
  expect_not_denied(3, 0, saved);
}

TEST_F(FilesOfFive, WhatAFleetOfTwoSavesIsNotDeniedUnderTheOldFile) {
  publish_and_wait(0, "first");
  give(with_retirements(first_file(), {2, 3, 4}, 0), {0, 1});
  rig.run_for(100 * kMillisecond);
  const Stamp saved = publish_and_wait(0, "second");
  power_off({0, 1});
  rig.run_for(2 * kSecond);
  expect_not_denied(2, 0, saved);

  // One of its two disks is lost, and the other is away.
  rig.computers[1].disk.copies.replace({});
  boot(1);
  rig.run_for(5 * kSecond);
  expect_not_denied(2, 0, saved);
}

TEST_F(FilesOfSeven, ARetiredMachineIsNoKeeperForAPublisherWithTheOldFile) {
  publish_and_wait(0, "first");
  const Machines keepers = keeping();
  const std::size_t retired = *keepers.rbegin();
  // So that the three can be lost without a majority of the witnesses.
  Machines others;
  for (std::size_t machine = 0; machine < 7; ++machine) {
    if (!keepers.contains(machine)) others.insert(machine);
  }
  const Fleet old_file = with_witnesses(first_file(), others);
  install(old_file);
  rig.run_for(2 * kSecond);
  power_off({0, retired});
  for (std::size_t machine = 1; machine < 7; ++machine) {
    if (machine != retired) give(with_retirements(old_file, {retired}, 0), {machine});
  }
  rig.run_for(15 * kSecond);
  boot(0);
  boot(retired);
  rig.run_for(8 * kSecond);
  ASSERT_TRUE(opens_on(0, 0));
  const Stamp saved = publish_and_wait(0, "second");
  power_off(keepers);
  rig.run_for(2 * kSecond);
  expect_not_denied(*others.begin(), 0, saved);
}

TEST_F(FilesOfThree, BlankDisksDoNotShowThatAMachineNeverRan) {
  const Stamp saved = publish_and_wait(0, "precious");
  power_off({0, 1, 2});
  const Fleet file = with_machines(first_file(), 4);
  for (const std::size_t machine : {0, 1}) {
    rig.computers[machine].disk.restore({});
    rig.computers[machine].disk.copies.replace({});
    give(file, {machine});
    boot(machine);
  }
  start_added(file);
  rig.run_for(10 * kSecond);
  expect_not_denied(0, 0, saved);
  give(file, {2});
  boot(2);
  rig.run_for(8 * kSecond);
  // The old m0 and m1 could be running behind a cut.
  EXPECT_EQ(fetch(0, 0).stamp, saved);
  recover_on(2);
  rig.run_for(8 * kSecond);
  expect_sure(0, 0, saved);
}

TEST_F(FilesOfThree, NewWitnessesDoNotTakeTheOldMachinesForOnesThatNeverRan) {
  const Stamp saved = publish_and_wait(0, "precious");
  const Fleet file = with_witnesses(with_retirements(with_machines(first_file(), 8), {0, 1, 2}, 3),
                                    {3, 4, 5, 6, 7});
  power_off({0, 1, 2});
  start_added(file);
  rig.run_for(10 * kSecond);
  expect_not_denied(4, 0, saved);
  for (const std::size_t machine : {0, 1, 2}) {
    give(file, {machine});
    boot(machine);
  }
  rig.run_for(10 * kSecond);
  expect_sure(4, 0, saved);
}

TEST_F(FilesOfFour, ASpareThatNeverStartedIsNotMissedAfterAPowerLossOfAll) {
  const Stamp saved = publish_and_wait(0, "precious");
  install(with_machines(first_file(), 5));
  power_off({0, 1, 2, 3});
  for (std::size_t machine = 0; machine < 4; ++machine) boot(machine);
  rig.run_for(8 * kSecond);
  expect_sure(1, 0, saved);
}

TEST_F(FilesOfSeven, AnyTwoMayBeDownAndAnswersAreStillSure) {
  for (std::size_t one = 0; one < 7; ++one) {
    for (std::size_t other = one + 1; other < 7; ++other) {
      SCOPED_TRACE(fmt::format("m{} and m{}", one, other));
      ASSERT_TRUE(opens_on(0, 0));
      Stamp saved = publish_and_wait(0, "before");
      power_off({one, other});
      rig.run_for(2 * kSecond);
      if (one != 0) saved = publish_and_wait(0, "during");
      expect_sure(a_machine_outside({0}), 0, saved);
      boot(one);
      boot(other);
      for (const std::size_t machine : {one, other})
        ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(machine); }, 10 * kSecond));
    }
  }
}

}  // namespace
}  // namespace hearsay::sim::fleet_files_test
