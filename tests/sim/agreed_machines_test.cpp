// A side of a cut gains no majority by changing the fleet file, and a fleet that boots saves once
// its witnesses are back, whatever the file has changed.
#include "sim/lookalikes_fixture.hpp"

namespace hearsay::sim::agreed_machines_test {
namespace {

using LookalikesOfFourWithThreeWitnesses = Lookalikes<4, 3>;

// m0's clone saves beyond the cut if most witnesses are there, and the near side changes the file.
template <std::size_t MachineCount, std::size_t WitnessCount>
class ClonedBeyondACut : public Lookalikes<MachineCount, WitnessCount> {
 protected:
  static constexpr bool kCloneSaves = 2 * (MachineCount / 2) < WitnessCount;

  void SetUp() override {
    Lookalikes<MachineCount, WitnessCount>::SetUp();
    for (std::size_t machine = 0; machine < MachineCount; ++machine)
      (machine < MachineCount / 2 ? near : far).insert(machine);
    this->part(near, far);
    const std::size_t clone = this->start_beyond(near, 0, file);
    saved = this->save_if(kCloneSaves, clone);
    far.insert(clone);
  }
  void add_machine(bool is_witness) {
    file = with_machines(file, file.machines.size() + 1);
    file.machines.back().witness = is_witness;
    near.insert(this->start_beyond(far, file.machines.back().id, file));
    expect_file_denies_nothing();
  }
  void retire_and_write_off_one() {
    file = with_retirements(file, {3}, 0);
    expect_file_denies_nothing();
    file.machines[3].written_off = true;
    expect_file_denies_nothing();
  }
  void swap_machines() {
    file = with_retirements(file, {3, 5, 6}, 0);
    expect_file_denies_nothing();
    for (const bool is_witness : {false, true}) add_machine(is_witness);
  }
  void expect_file_denies_nothing() {
    this->give(file, near);
    this->rig.run_for(8 * kSecond);
    for (const std::size_t asker : near) {
      // An added machine answers nothing until most witnesses know of it.
      if (asker < MachineCount || !kCloneSaves || this->rig.computers[asker].serving())
        this->expect_not_denied(asker, 0, saved);
    }
  }

  Fleet file = ClonedBeyondACut::first_file();
  Machines near;
  Machines far;
  Stamp saved;
};
using ClonedAmongFour = ClonedBeyondACut<4, 4>;
using ClonedAmongFive = ClonedBeyondACut<5, 5>;
using ClonedAmongSeven = ClonedBeyondACut<7, 5>;
using ClonedAmongSevenWitnesses = ClonedBeyondACut<7, 7>;

TEST_F(ClonedAmongFour, HalfGainsNoMajorityByARetirementOrOneWriteOff) {
  retire_and_write_off_one();
}
TEST_F(ClonedAmongFive, TwoGainNoMajorityByARetirementOrOneWriteOff) { retire_and_write_off_one(); }
TEST_F(ClonedAmongSeven, ThreeGainNoMajorityBySwappingMachines) { swap_machines(); }
TEST_F(ClonedAmongSevenWitnesses, ThreeGainNoMajorityBySwappingMachines) { swap_machines(); }

TEST_F(LookalikesWithFourWitnesses, HalvesThatEachRetireAWitnessSplitNoFleet) {
  const Machines near{2, 3};
  const Machines far{0, 1, 4};
  part(near, far);
  give(with_witnesses(first_file(), {0, 1, 2}), far);
  const Fleet file = with_machines(with_witnesses(with_move(first_file(), 0, 2), {1, 2, 3}), 8);
  give(file, near);
  for (const std::size_t added : {5, 6, 7}) start_beyond(far, added, file);
  expect_no_save_denied(false, 2, 0);
}

// Each side hears three of four at every moment.
TEST_F(LookalikesOfFourWithThreeWitnesses, ClonesThatStartAsACutBeginsGiveNobodyAMajority) {
  part({0, 1}, {2, 3});
  const Fleet file = with_move(first_file(), 0, 2);
  give(file, {2, 3});
  const std::size_t clone = start_beyond({0, 1}, 0, file);
  const std::size_t other = start_beyond({2, 3, clone}, 3, first_file());
  give(file, {2, 3, clone});
  give(first_file(), {0, 1, other});
  const Stamp saved = save_if(false, 0);
  for (int count = 0; count < 5; ++count, rig.run_for(kSecond))
    for (const std::size_t asker : {2UL, 3UL, clone}) expect_not_denied(asker, 0, saved);
}

// To the five on this side, two machines have stayed off after a power loss.
TEST_F(LookalikesOfSeven, FourWithTheOriginalsOfTwoClonesVouchForNothing) {
  const Machines far{0, 1, 3, 4};
  part({2, 5, 6}, far);
  start_beyond(far, 1, first_file());
  const Stamp saved = save_if(false, start_beyond(far, 0, first_file()));
  for (const std::size_t asker : far) expect_not_denied(asker, 0, saved);
}

TEST_F(LookalikesOfSeven, FourWithTheOriginalsDenyNothingThatTwoClonesSave) {
  const Machines far{0, 1, 5, 6};
  part({2, 3, 4}, far);
  start_beyond(far, 1, first_file());
  const Stamp saved = save_if(true, start_beyond(far, 0, first_file()));
  for (const std::size_t asker : far) expect_not_denied(asker, 0, saved);
}

TEST_F(LookalikesOfThree, ADeadMachineIsSwappedForANewOneOnceItIsWrittenOff) {
  const Stamp saved = save_on(0);
  power_off({2});
  rig.run_for(3 * kSecond);
  Fleet file = with_machines(first_file(), 4);
  install(file);
  rig.run_for(6 * kSecond);
  expect_sure(1, 0, saved);
  file = with_retirements(file, {2}, 0);
  file.machines[2].written_off = true;
  install(file);
  start_added(file);
  rig.run_for(6 * kSecond);
  expect_sure(3, 0, saved);
}

TEST_F(LookalikesOfFive, ThreeMachinesAreAddedWhileOneIsDown) {
  const Stamp saved = save_on(0);
  power_off({4});
  rig.run_for(3 * kSecond);
  const Fleet file = with_machines(first_file(), 8);
  install(file);
  rig.run_for(2 * kSecond);
  start_added(file);
  rig.run_for(15 * kSecond);
  expect_sure(7, 0, saved);
  for (const std::size_t machine : {0, 5, 6, 7}) EXPECT_TRUE(is_safe_to_stop(machine)) << machine;
}

// Its clone saves with machines that it never knew of, and one of those returns with an empty disk.
// The parameters say whether it gets the file only once it has heard that one, and whether the
// clone has most of the witnesses.
class MissedGrowth : public LookalikesOfFive,
                     public testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(EarlyOrLate, MissedGrowth,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(MissedGrowth, HidesNoClone) {
  const auto [is_late, has_witnesses] = GetParam();
  rig.run_for(3 * kSecond);
  rig.computers[0].kill_agent();
  rig.run_for(2 * kSecond);
  Fleet file = with_machines(first_file(), 8);
  give(file, {1, 2, 3, 4});
  rig.run_for(7 * kSecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(5 * kSecond);
  Machines near{0, 1};
  Machines far{3, 4};
  (has_witnesses ? far : near).insert(2);
  part(near, far);
  rig.run_for(2 * kSecond);
  if (!is_late) give(file, {0});
  for (const std::size_t machine : {5, 6}) far.insert(start_beyond(near, machine, file));
  const std::size_t clone = start_beyond(near, 0, file);
  far.insert(clone);
  const Stamp saved = save_if(has_witnesses, clone);
  rig.run_for(kSecond);
  power_off(far);
  for (const std::size_t machine : {5, 7}) near.insert(start_beyond(far, machine, file));
  if (is_late) {
    rig.run_for(4 * kSecond);
    give(file, {0});
  }
  for (const std::size_t witness : {7, 5}) {
    rig.run_for(4 * kSecond);
    file.machines[witness].witness = true;
    give(file, near);
  }
  rig.run_for(12 * kSecond);
  expect_not_denied(0, 0, saved);
}

TEST_F(LookalikesOfFour, NoneIsSafeToStopUntilAWriteOffCanDoWithoutIt) {
  const Stamp saved = save_on(0);
  power_off({3});
  rig.run_for(4 * kSecond);
  Fleet file = with_retirements(first_file(), {3}, 0);
  file.machines[3].written_off = true;
  install(file);
  rig.run_for(100 * kMillisecond);
  ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(2) && metrics(2).witnesses_too_few == 0; },
                            10 * kSecond));
  power_off({2});
  rig.run_for(10 * kSecond);
  expect_sure(1, 0, saved);
}

TEST_F(LookalikesOfSeven, FourVouchAgainOnceOneOfTheOtherThreeIsWrittenOff) {
  const Stamp saved = save_on(0);
  power_off({4, 5, 6});
  Fleet file = with_retirements(first_file(), {6}, 0);
  file.machines[6].written_off = true;
  install(file);
  rig.run_for(10 * kSecond);
  expect_sure(1, 0, saved);
}

TEST_F(LookalikesOfThree, AMachineThatMissedTwoChangesAwaitsOnlyThePresentWitnesses) {
  Fleet file = with_move(first_file(), 0, 2);
  for (std::size_t count = 4; count <= 9; ++count) {
    file = with_machines(file, count);
    install(file);
    start_added(file);
  }
  rig.run_for(10 * kSecond);
  power_off({8});
  for (const Machines& witnesses : {Machines{0, 1, 2, 3}, Machines{0, 1, 2, 3, 4}}) {
    install(with_witnesses(file, witnesses));
    rig.run_for(12 * kSecond);
  }
  for (const std::size_t machine : {0, 1}) {
    power_off({machine});
    rig.run_for(4 * kSecond);
  }
  boot(8);
  rig.run_for(10 * kSecond);
  reboot({2});
  expect_save_to_await({0, 1}, 2);
}

TEST_F(LookalikesOfSeven, AfterAPowerLossAnyFiveDenyNothingAndSaveOnceTheRestAreBack) {
  for (std::size_t one = 2; one < 7; ++one) {
    for (std::size_t other = 1; other < one; ++other) {
      SCOPED_TRACE(testing::Message() << "without m" << other << " and m" << one);
      Machines five{0, 1, 2, 3, 4, 5, 6};
      for (const std::size_t machine : {one, other}) five.erase(machine);
      power_off({one, other});
      reboot(five);
      if (other < 5) {
        expect_save_to_await({one, other});
      } else {
        // Every witness is back, but the set has m6, and its other two members have booted.
        expect_no_save_denied(false, 0, 4);
        const Impasse impasse = rig.endpoint(0).state().impasse();
        EXPECT_EQ(name(impasse.obstacle), name(StateObstacle::set_out_of_reach));
        EXPECT_TRUE(std::ranges::equal(impasse.machines(), std::array{one}));
        for (const std::size_t machine : {one, other}) boot(machine);
        expect_sure_of_a_save(0, 4);
      }
      rig.run_for(10 * kSecond);
    }
  }
}

TEST_F(LookalikesOfSeven, AFleetThatBootsWithOneMoreMachineAwaitsTwoWitnesses) {
  power_off({0, 1, 2, 3, 4, 5, 6});
  const Fleet file = with_machines(first_file(), 8);
  install(file);
  for (const std::size_t machine : {0, 1, 2, 5, 6}) boot(machine);
  start_added(file);
  expect_save_to_await({3, 4});
}

TEST_F(LookalikesOfNine, AFleetThatBootsWithAWriteOffAwaitsAWitness) {
  power_off({0, 1, 2, 3, 4, 5, 6, 7, 8});
  Fleet file = with_retirements(first_file(), {8}, 0);
  file.machines[8].written_off = true;
  install(file);
  for (const std::size_t machine : {0, 1, 2, 3, 5, 6, 7}) boot(machine);
  expect_save_to_await({4});
}

TEST_F(LookalikesOfNine, AMachineThatMissedAChangeHoldsUpNoBootAfterAPowerLoss) {
  power_off({8});
  install(with_witnesses(first_file(), {0, 1, 2, 3, 4, 5}));
  rig.run_for(12 * kSecond);
  power_off({0, 1, 2, 3, 4, 5, 6, 7});
  for (const std::size_t machine : {8, 0, 1, 2, 3, 5, 6, 7}) boot(machine);
  EXPECT_TRUE(save_on(0).known());
}

using LookalikesWithSevenWitnesses = Lookalikes<7, 7>;

TEST_F(LookalikesWithSevenWitnesses, SixThatBootTogetherSaveWithoutTheSeventh) {
  power_off({4});
  reboot({0, 1, 2, 3, 5, 6});
  expect_sure_of_a_save(0, 6);
}

}  // namespace
}  // namespace hearsay::sim::agreed_machines_test
