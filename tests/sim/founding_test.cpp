// Edits of a fleet whose record has no first entry, since one witness has never started.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::founding_test {
namespace {

// Of seven machines, one witness and m6 have not started. w5 is open on m5, behind a cut.
class Founding : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    for (std::size_t machine = 0; machine < 6; ++machine) {
      if (machine != late_witness) start(machine, first);
    }
    ASSERT_TRUE(opens(*rig.workers[5]));
    for (const std::size_t other : others) rig.cut(rig.computers[5], rig.computers[other]);
  }
  void start(std::size_t machine, const Fleet& file) {
    rig.computers[machine].install(file);
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  void reboot_witnesses(const Fleet& file) {
    for (std::size_t machine = 0; machine < 5; ++machine) {
      if (machine != late_witness) rig.computers[machine].power_off();
    }
    for (std::size_t machine = 0; machine < 5; ++machine) {
      if (machine == late_witness) continue;
      rig.computers[machine].power_on();
      start(machine, file);
    }
  }
  void mend() {
    for (const std::size_t other : others) rig.mend(rig.computers[5], rig.computers[other]);
  }
  bool opens(WorkerProcess& process) {
    return rig.run_until([&] { return process.try_open(); }, 10 * kSecond);
  }
  void expect_held_until_released(const Fleet& last_witness_file) {
    start(6, moved);
    WorkerProcess process(rig.computers[6], 5);
    ASSERT_FALSE(opens(process));
    EXPECT_TRUE(opens(*rig.workers[6]));
    start(late_witness, last_witness_file);
    ASSERT_FALSE(opens(process));
    ASSERT_NE(rig.computers[6].agent()->record().current().entry, 0U);
    mend();
    EXPECT_TRUE(opens(process));
  }

  const std::size_t late_witness = GetParam();
  const Machines others{0, 1, 2, 3, 4, 6};
  const Fleet first = make_fleet(7, 7);
  const Fleet moved = with_move(first, 5, 6);
  Rig rig{first};
};

// The first witness leads the founding.
INSTANTIATE_TEST_SUITE_P(LateWitness, Founding, testing::Values(0, 4));

TEST_P(Founding, AMovedWorkerWaitsOnAMachineThatHasJustBooted) {
  expect_held_until_released(moved);
}

TEST_P(Founding, AMovedWorkerWaitsThoughTheLastWitnessHasTheOldFile) {
  expect_held_until_released(first);
}

TEST_P(Founding, AMovedWorkerWaitsThoughEveryWitnessHasBootedWithTheMove) {
  reboot_witnesses(moved);
  expect_held_until_released(moved);
}

TEST_P(Founding, ANameThatTwoFilesAddOpensOnOneMachine) {
  const auto adding_on = [&](MachineId machine) {
    Fleet file = first;
    file.workers.push_back({.id = 7, .name = "added", .machine = machine});
    return file;
  };
  rig.computers[5].install(adding_on(5));
  start(6, adding_on(6));
  WorkerProcess one(rig.computers[5], 7);
  WorkerProcess other(rig.computers[6], 7);
  ASSERT_FALSE(opens(one));
  ASSERT_FALSE(opens(other));
  start(late_witness, first);
  EXPECT_TRUE(opens(other));
  mend();
  EXPECT_FALSE(opens(one));
}

// Three of five witnesses are gone with their workers, and one machine's file says so.
class LostWitnesses : public testing::TestWithParam<std::size_t> {
 protected:
  void start(const Machines& machines) {
    for (const std::size_t machine : machines) ASSERT_TRUE(rig.computers[machine].start_agent());
    rig.run_for(2 * kSecond);
  }
  void write_off(const Machines& witnesses) {
    Fleet file = with_witnesses(with_retirements(first, {2, 3, 4}, 1), witnesses);
    for (const std::size_t machine : {2, 3, 4}) file.machines[machine].written_off = true;
    for (const std::size_t machine : {5, 6, 7}) ++file.machines[machine].edits;
    rig.computers[GetParam()].install(file);
  }
  void expect_founded() {
    const auto is_named = [&](std::size_t one) {
      return rig.computers[one].agent()->record().is_named();
    };
    ASSERT_TRUE(rig.run_until([&] { return std::ranges::all_of(left, is_named); }, 10 * kSecond));
    for (const WorkerId worker : {2, 3, 4}) {
      WorkerProcess process(rig.computers[1], worker);
      EXPECT_TRUE(rig.run_until([&] { return process.try_open(); }, 5 * kSecond));
    }
    for (const std::size_t machine : left)
      EXPECT_EQ(rig.computers[machine].agent()->metrics().fleet_reloads_refused, 0U);
  }

  const Machines left{0, 1, 5, 6, 7, 8};
  const Fleet first = with_witnesses(make_fleet(9, 9), {0, 1, 2, 3, 4});
  Rig rig{first};
};

// The first witness, another, a new one, and none.
INSTANTIATE_TEST_SUITE_P(EditedOn, LostWitnesses, testing::Values(0, 1, 5, 8));

TEST_P(LostWitnesses, OneFileFoundsTheRecord) {
  start(left);
  write_off({0, 1});
  expect_founded();
}

TEST_P(LostWitnesses, SoDoesOneThatMarksOthers) {
  start(left);
  write_off({0, 1, 5, 6, 7});
  expect_founded();
}

// Those that are away may have a record, and eras that these lack.
TEST_P(LostWitnesses, NoEraIsTakenWithoutMostOfThatFilesWitnesses) {
  const Machines few = GetParam() == 5 ? Machines{1, 5, 8} : Machines{0, 1, 8};
  start(few);
  write_off({0, 1, 5, 6, 7});
  rig.run_for(10 * kSecond);
  for (const std::size_t machine : few) EXPECT_FALSE(rig.computers[machine].serving());
}

TEST(FirstStart, TwoFilesThatEachMarkTheOtherMachineStillFoundTheRecord) {
  Rig rig(with_witnesses(make_fleet(2, 2), {0}));
  rig.computers[0].install(with_witnesses(make_fleet(2, 2), {1}));
  ASSERT_TRUE(rig.boot());
  EXPECT_TRUE(
      rig.run_until([&] { return rig.computers[1].agent()->record().is_named(); }, 5 * kSecond));
}

TEST(FirstStart, AWorkerThatHadMovedBeforeOpensWithoutTheLastWitness) {
  Rig rig(with_move(make_fleet(6, 6), 0, 5));
  for (const std::size_t machine : {1, 2, 3, 5}) ASSERT_TRUE(rig.computers[machine].start_agent());
  WorkerProcess process(rig.computers[5], 0);
  EXPECT_TRUE(rig.run_until([&] { return process.try_open(); }, 10 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::founding_test
