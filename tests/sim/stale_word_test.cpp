// What an agent once knew of saved state must not be taken to hold for longer than it does.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::stale_word_test {
namespace {

template <std::size_t MachineCount, std::size_t WitnessCount>
class StaleWord : public SavedAmong<MachineCount, WitnessCount> {
 protected:
  void stop_agents(const Machines& machines) {
    for (const std::size_t machine : machines) this->rig.computers[machine].kill_agent();
  }
  void start_agents(const Machines& machines) {
    for (const std::size_t machine : machines)
      ASSERT_TRUE(this->rig.computers[machine].start_agent());
  }
  void empty_disk(std::size_t machine) {
    this->rig.computers[machine].disk.copies.replace({});
    this->rig.computers[machine].disk.restore({});
  }
  void expect_never_denied(std::size_t asker, Stamp saved) {
    for (int count = 0; count < 10; ++count) {
      this->rig.run_for(kSecond);
      this->expect_not_denied(asker, 0, saved);
    }
  }
};

using StaleWordOfThree = StaleWord<3, 3>;
using StaleWordOfSix = StaleWord<6, 5>;
using StaleWordOfSeven = StaleWord<7, 5>;
using StaleWordOfNine = StaleWord<9, 5>;

TEST_F(StaleWordOfThree, AnAgentThatRestartsStillKnowsWhoHasBootedSinceItWasCutOff) {
  publish_and_wait(0, "first");
  part({0}, {1, 2});
  rig.run_for(2 * kSecond);
  Computer& clone = rig.add_computer(0, first_file());
  part({0}, {clone.index()});
  ASSERT_TRUE(clone.start_agent());
  ASSERT_TRUE(opens_on(0, clone.index(), 10 * kSecond));
  const Stamp saved = publish_and_wait(0, "second");
  power_off({1, clone.index()});
  replace_disk(2);
  rig.computers[2].disk.restore({});
  rig.mend(rig.computers[0], rig.computers[2]);
  boot(2);
  expect_never_denied(2, saved);
  stop_agents({0});
  start_agents({0});
  expect_never_denied(2, saved);
}

TEST_F(StaleWordOfThree, ADiskThatIsReplacedWithoutARebootRemembersNoClone) {
  publish_and_wait(0, "first");
  stop_agents({2});
  rig.run_for(2 * kSecond);
  Computer& clone = rig.add_computer(2, first_file());
  part({2}, {clone.index()});
  ASSERT_TRUE(clone.start_agent());
  rig.run_for(5 * kSecond);
  const Stamp saved = publish_and_wait(0, "second");
  stop_agents({0, 1, clone.index()});
  empty_disk(1);
  start_agents({1, 2});
  expect_never_denied(1, saved);
}

TEST_F(StaleWordOfThree, ADiskThatIsReplacedWithoutARebootShowsNoMachineNeverToHaveRun) {
  const Stamp saved = publish_and_wait(0, "first");
  stop_agents({2});
  Fleet file = with_move(with_machines(first_file(), 5), 0, 3);
  install(file);
  start_added(file);
  rig.run_for(5 * kSecond);
  EXPECT_FALSE(opens_on(0, 3)) << "a fleet of three grows only with all three";
  stop_agents({0, 1, 3, 4});
  for (const std::size_t machine : {0, 1}) empty_disk(machine);
  start_agents({0, 1, 2});
  expect_never_denied(0, saved);
}

TEST_F(StaleWordOfThree, WhatTwoCopiesSaveIsNotDeniedByMachinesThatLackTheFile) {
  publish_and_wait(0, "first");
  stop_agents({2});
  const Fleet file = with_retirements(first_file(), {2}, 0);
  give(file, {0});
  rig.run_for(2 * kSecond);
  const Stamp saved = publish_and_wait(0, "second");
  stop_agents({0, 1});
  rig.computers[1].disk.copies.replace({});
  start_agents({1, 2});
  expect_never_denied(1, saved);
  expect_never_denied(2, saved);
}

// When m3 and m4 last ran, m0 and m2 were down. Besides m1, only m5 saw them return.
TEST_F(StaleWordOfSix, TwoThatSleptThroughAReturnAndARetirementDenyNothing) {
  stop_agents({0, 2});
  rig.run_for(4 * kSecond);
  for (const std::size_t machine : {3, 4}) rig.computers[machine].pause_agent(true);
  rig.run_for(8 * kSecond);
  start_agents({0, 2});
  rig.run_for(5 * kSecond);
  install(with_retirements(first_file(), {5}, 0));
  rig.run_for(10 * kSecond);
  stop_agents({5});
  const Stamp saved = publish_and_wait(0, "on m0, m1 and m2");
  stop_agents({0, 1, 2});
  rig.computers[1].disk.copies.replace({});
  start_agents({1});
  for (const std::size_t machine : {3, 4}) rig.computers[machine].pause_agent(false);
  expect_never_denied(1, saved);
}

TEST_F(StaleWordOfNine, AnAgentThatIsSlowToReadItsDiskStillVouches) {
  const Stamp saved = publish_and_wait(0, "first");
  for (int life = 0; life < 2; ++life) ASSERT_TRUE(opens_on(0, 0));
  rig.run_for(3 * kSecond);
  const Machines running{0, 1, 2, 3, 4, 5};
  power_off({6, 7, 8});
  rig.run_for(5 * kSecond);
  stop_agents(running);
  rig.computers[0].disk.hung_until = rig.timeline.now() + 800 * kMillisecond;
  start_agents(running);
  rig.run_for(10 * kSecond);
  expect_sure(1, 0, saved);
}

TEST_F(StaleWordOfSeven, AnAgentThatNeverReadItsDiskLeavesItsSuccessorNothingToVouchFor) {
  publish_and_wait(0, "first");
  rig.run_for(kSecond);
  Computer& home = rig.computers[0];
  stop_agents({0});
  home.disk.hung_until = kEndOfTime;
  start_agents({0});
  rig.run_for(3 * kSecond);
  const Stamp saved = publish_and_wait(0, "on three other disks");
  for (int life = 0; life < 2; ++life) {
    ASSERT_TRUE(opens_on(0, 0));
    publish_and_wait(0, "in the mailbox too");
  }
  const State latest = fetch(6, 0);
  stop_agents({0});
  stop_agents({latest.kept_on.begin(), latest.kept_on.begin() + latest.copies});
  home.disk.hung_until = 0;
  start_agents({0});
  rig.run_for(3 * kSecond);
  const State state = fetch(0, 0, saved.incarnation);
  EXPECT_TRUE(state.out_of_reach || state.stamp == saved);
}

}  // namespace
}  // namespace hearsay::sim::stale_word_test
