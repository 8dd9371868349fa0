// Promise 8 when word of a retirement, a start or a change of witnesses has not come everywhere.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::late_word_test {
namespace {

template <std::size_t MachineCount, std::size_t WitnessCount, std::size_t WorkerCount = 1>
class LateWordAmong : public SavedAmong<MachineCount, WitnessCount, WorkerCount> {
 protected:
  void rejoin(const Machines& some, const Machines& others) {
    for (const std::size_t one : some) {
      for (const std::size_t other : others)
        this->rig.mend(this->rig.computers[one], this->rig.computers[other]);
    }
  }
  void give_and_wait(const Fleet& file, const Machines& machines) {
    this->give(file, machines);
    this->rig.run_for(8 * kSecond);
  }
};

using LateWordOfThree = LateWordAmong<3, 3>;
using LateWordOfFive = LateWordAmong<5, 3>;
using LateWordOfSix = LateWordAmong<6, 5>;
using LateWordOfEight = LateWordAmong<8, 3>;

TEST_F(LateWordOfSix, RetiredMachinesAreNoKeepersHoweverFewAreLeft) {
  publish_and_wait(0, "first");
  const Machines rest{1, 2, 3, 4, 5, 6, 7};
  Fleet file = with_machines(first_file(), 8);
  give(file, {1, 2, 3, 4, 5});
  start_added(file);
  rig.run_for(8 * kSecond);
  part({0}, rest);
  file = with_witnesses(file, {5, 6, 7});
  give_and_wait(file, rest);
  give_and_wait(with_retirements(file, {1, 2, 3, 4}, 5), rest);
  ASSERT_TRUE(is_safe_to_stop(1) && is_safe_to_stop(2));
  for (const std::size_t machine : {1, 2}) rig.computers[machine].pause_agent(true);
  part({1, 2}, {3, 4, 5, 6, 7});
  rig.run_for(3 * kSecond);
  for (const std::size_t machine : {1, 2}) rig.computers[machine].pause_agent(false);
  rig.run_for(3 * kSecond);
  rejoin({0}, {1, 2});
  rig.run_for(3 * kSecond);
  const Stamp stamp = publish(0, "second");
  if (is_copied_within(0, 5 * kSecond)) expect_not_denied(5, 0, stamp);

  rejoin({0}, {3, 4, 5, 6, 7});
  rejoin({1, 2}, {3, 4, 5, 6, 7});
  give(with_retirements(file, {1, 2, 3, 4}, 5), {0});
  EXPECT_TRUE(is_copied_within(0, 10 * kSecond));
  expect_sure(5, 0, stamp);
}

TEST_F(LateWordOfThree, EmptyDisksDoNotAgreeToAChangeOfWitnesses) {
  const Stamp saved = publish_and_wait(0, "first");
  Fleet file = with_machines(first_file(), 5);
  install(file);
  rig.run_for(8 * kSecond);
  file = with_witnesses(with_machines(file, 7), {3, 4, 5});
  for (MachineEntry& machine : file.machines) ++machine.edits;  // Or the marks would not count.
  start_added(file);
  rig.run_for(10 * kSecond);
  part({0, 1, 2}, {3, 4, 5, 6});
  give(with_move(file, 0, 3), {3, 4, 5, 6});
  EXPECT_FALSE(opens_on(0, 3));
  for (const std::size_t asker : {0, 3}) expect_not_denied(asker, 0, saved);
  give(with_forced_move(file, 0, 3), {3, 4, 5, 6});
  ASSERT_TRUE(opens_on(0, 3));
  const Stamp stamp = publish(0, "second");
  if (is_copied_within(0, 10 * kSecond)) expect_not_denied(0, 0, stamp);
}

TEST_F(LateWordOfEight, AKeeperDoesNotPassForNeverStartedWhileItsFloorIsOnItsWay) {
  constexpr std::size_t kAsker = 3;
  constexpr std::size_t kRelay = 4;
  constexpr std::size_t kEarly = 5;
  Fleet file = with_move(with_machines(first_file(), 11), 0, 10);
  file.machines[8].zone = "a";
  file.machines[9].zone = "b";
  install(file);
  rig.run_for(3 * kSecond);
  part({kAsker, kRelay}, {0, 1, 2, kEarly, 6, 7});
  power_off({7});
  boot(7);
  rig.run_for(5 * kSecond);
  // It has that news for the relay, which then passes on no more for a second.
  rig.computers[kEarly].kill_agent();
  start_added(file);
  part({kAsker, kRelay}, {8, 9, 10});
  ASSERT_TRUE(opens_on(0, 10));
  const Stamp saved = publish_and_wait(0, "precious");
  // Stand-ins may have taken it while the new machines were starting.
  ASSERT_TRUE(rig.run_until([&] { return keeping() == Machines{8, 9, 10}; }, 5 * kSecond));
  rig.run_for(5 * kSecond);
  ASSERT_EQ(keeping(), (Machines{8, 9, 10}));
  power_off({8, 9, 10});
  const Machines rest{0, 1, 2, 6, 7};
  for (const std::size_t machine : rest) rig.computers[machine].kill_agent();
  rejoin({kRelay}, {0, 1, 2, kEarly, 6, 7});
  ASSERT_TRUE(rig.computers[kEarly].start_agent());
  rig.run_for(50 * kMillisecond);
  for (const std::size_t machine : rest) ASSERT_TRUE(rig.computers[machine].start_agent());
  for (int round = 0; round < 40; ++round) {
    rig.run_for(25 * kMillisecond);
    expect_not_denied(kAsker, 0, saved);
  }
}

TEST_F(LateWordOfFive, ASlowFetchDoesNotGoByAMachineThatCaughtUpMeanwhile) {
  const std::vector<std::size_t> placed = keepers_of(0);
  const std::size_t other = placed[1];
  const std::size_t keeper = placed[2];
  rig.computers[keeper].disk.full = 1;
  publish_and_wait(0, text_of(0, kLargest));
  ASSERT_TRUE(opens_on(0, 0));
  const Stamp saved = publish_and_wait(0, "precious");
  const State kept = fetch(0, 0);
  const std::size_t stand_in = *std::ranges::find_if(
      kept.kept_on, [&](std::size_t one) { return one != 0 && one != other; });
  const std::size_t asker = a_machine_outside({0, other, keeper, stand_in});
  rig.computers[0].kill_agent();
  FetchProcess process(rig.computers[asker], std::array<WorkerId, 1>{0}, saved.incarnation);
  ASSERT_FALSE(process.poll());
  rig.run_for(150 * kMillisecond);
  part({other, stand_in}, {asker, keeper});
  rig.run_for(120 * kMillisecond);
  // The keeper has answered that it lacks the version. Then it gets it, and its stand-in drops it.
  rig.computers[asker].pause_agent(true);
  for (const std::size_t machine : {other, stand_in}) rig.computers[machine].kill_agent();
  rejoin({other, stand_in}, {keeper});
  rig.computers[keeper].disk.full = 0;
  for (const std::size_t machine : {std::size_t{0}, other, stand_in})
    ASSERT_TRUE(rig.computers[machine].start_agent());
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.run_until([&] { return metrics(stand_in).copies_kept == 0; }, 3 * kSecond));
  rig.run_for(50 * kMillisecond);
  rig.computers[stand_in].kill_agent();
  rejoin({other, stand_in}, {asker});
  ASSERT_TRUE(rig.computers[stand_in].start_agent());
  rig.run_for(1050 * kMillisecond);
  power_off({0, other});
  rig.computers[asker].pause_agent(false);
  const State state = drain(process).at(0);
  EXPECT_TRUE(state.out_of_reach || std::max(state.stamp, state.newer) >= saved);
}

class ShunnedMajority : public LateWordAmong<5, 5, 5> {
 protected:
  // m1 and m2 are cut off just before m3 and m4 come back.
  void SetUp() override {
    LateWordAmong::SetUp();
    first_ = publish_and_wait(3, "first");
    part({3, 4}, {0, 1, 2});
    rig.run_for(4 * kSecond);
    part({0}, {1, 2});
    rig.run_for(2 * kSecond);
    rejoin({0}, {3, 4});
    rig.run_for(3 * kSecond);
    second_ = publish(3, "second");
    is_saved_ = is_copied_within(3, 10 * kSecond);
  }

  Stamp first_;
  Stamp second_;
  bool is_saved_ = false;
};

TEST_F(ShunnedMajority, SavesNothingThatTheHoldersWouldDeny) {
  power_off({3, 4});
  rig.computers[0].kill_agent();
  rig.computers[0].disk.copies.replace({});
  rig.run_for(2 * kSecond);
  rejoin({0}, {1, 2});
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(10 * kSecond);
  expect_not_denied(1, 3, is_saved_ ? second_ : first_);
}

TEST_F(ShunnedMajority, SavesWithoutEither) {
  EXPECT_TRUE(is_saved_);
  power_off({2});
  rejoin({1}, {0, 3, 4});
  EXPECT_TRUE(is_copied_within(3, 10 * kSecond));
}

TEST_F(ShunnedMajority, SavesOnceTheHoldersAreWrittenOff) {
  power_off({1, 2});
  Fleet file = with_retirements(first_file(), {1, 2}, 0);
  file.machines[1].written_off = file.machines[2].written_off = true;
  install(file);
  EXPECT_TRUE(is_copied_within(3, 10 * kSecond));
  rig.run_for(5 * kSecond);
  expect_sure(0, 3, second_);
}

}  // namespace
}  // namespace hearsay::sim::late_word_test
