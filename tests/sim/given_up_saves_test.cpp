// Saves and sure fetches that 0.4.0 gave with machines away. Each is expected to fail:
// journal/rules/three-disks-of-every-quorum.md shows what it would take to pass.
#include <gtest/gtest-spi.h>

#include "sim/lookalikes_fixture.hpp"

namespace hearsay::sim::given_up_saves_test {
namespace {

TEST_F(LookalikesOfSeven, ExpectedToFail_SixThatBootTogetherSaveWithoutTheSeventh) {
  power_off({4});
  reboot({0, 1, 2, 3, 5, 6});
  const Stamp saved = save_on(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(saved.known()), "saved.known()");
}

TEST_F(LookalikesOfSeven, ExpectedToFail_AnyFiveSaveAfterAPowerLoss) {
  power_off({1, 2});
  reboot({0, 3, 4, 5, 6});
  const Stamp saved = save_on(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(saved.known()), "saved.known()");
}

TEST_F(LookalikesOfNine, ExpectedToFail_AFleetThatBootsWithAWriteOffSavesWithoutAWitness) {
  power_off({0, 1, 2, 3, 4, 5, 6, 7, 8});
  Fleet file = with_retirements(first_file(), {8}, 0);
  file.machines[8].written_off = true;
  install(file);
  for (const std::size_t machine : {0, 1, 2, 3, 5, 6, 7}) boot(machine);
  const Stamp saved = save_on(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(saved.known()), "saved.known()");
}

TEST_F(LookalikesOfSeven, ExpectedToFail_AWitnessCanBootAndSaveWithTwoOthersDown) {
  for (const std::size_t machine : {4, 3}) {
    power_off({machine});
    rig.run_for(3 * kSecond);
  }
  reboot({0});
  const Stamp saved = save_on(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(saved.known()), "saved.known()");
}

TEST_F(LookalikesOfThree, ExpectedToFail_ADeadMachineIsSwappedForANewOneWithoutAWriteOff) {
  power_off({2});
  rig.run_for(3 * kSecond);
  const Fleet file = with_retirements(with_machines(first_file(), 4), {2}, 0);
  install(file);
  rig.run_for(10 * kSecond);
  expect_sure(1, 0, first);
  expect_sure_of_a_save(0, 1);
  const bool is_added = rig.computers[0].agent()->record().current().machines.find(3) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_added), "is_added");
}

}  // namespace
}  // namespace hearsay::sim::given_up_saves_test
