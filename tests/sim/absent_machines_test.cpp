// Promise 8 while machines stay away: those that restart catch up wherever that can be known.
#include "sim/saved_fixture.hpp"

namespace hearsay::sim::absent_machines_test {
namespace {

class Absent : public Saved {
 protected:
  using Saved::Saved;
  bool becomes_safe(std::size_t machine) {
    return rig.run_until([&] { return is_safe_to_stop(machine); }, 10 * kSecond);
  }
  void restart_agent(std::size_t machine) {
    rig.computers[machine].kill_agent();
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  void expect_sure(std::size_t asker, WorkerId q) {
    const State state = fetch(asker, q);
    EXPECT_FALSE(state.out_of_reach) << "w" << q;
    EXPECT_TRUE(as_text(state.bytes) == text_of(q, kLargest)) << "w" << q;
  }
  void cut_between(const std::set<std::size_t>& some, const std::set<std::size_t>& others) {
    for (const std::size_t one : some) {
      for (const std::size_t other : others) rig.cut(rig.computers[one], rig.computers[other]);
    }
  }
  void mend_between(const std::set<std::size_t>& some, const std::set<std::size_t>& others) {
    for (const std::size_t one : some) {
      for (const std::size_t other : others) rig.mend(rig.computers[one], rig.computers[other]);
    }
  }
};

TEST_F(Absent, EveryOtherMachineCanRestartInTurnWhateverBecomesOfItsDisk) {
  publish_all();
  for (const std::size_t machine : {4, 5}) cut_power(machine);
  rig.run_for(1200 * kMillisecond);
  for (int round = 0; round < 3; ++round) {
    for (std::size_t machine = 0; machine < 4; ++machine) {
      ASSERT_TRUE(becomes_safe(machine));
      if (round == 0) {
        restart_agent(machine);
      } else {
        round == 1 ? cut_power(machine) : replace_disk(machine);
        rig.run_for(round * kSecond);
        boot(machine);
      }
      ASSERT_TRUE(becomes_safe(machine)) << "m" << machine << " in round " << round;
      for (WorkerId q = 0; q < kMachines; ++q) expect_sure(machine, q);
    }
  }
}

TEST_F(Absent, AMachineCatchesUpAfterACrashLoopWhileWorkersKeepPublishing) {
  const auto publish_and_look = [&] {
    for (WorkerId q = 0; q < 4; ++q) publish(q, "busy");
    return is_safe_to_stop(1);
  };
  publish_all();
  cut_between({4, 5}, {0, 1, 2, 3});
  for (int count = 0; count < 40; ++count, rig.run_for(50 * kMillisecond)) publish_and_look();
  ASSERT_TRUE(rig.run_until(publish_and_look, 5 * kSecond, 50 * kMillisecond));
  for (int count = 0; count < 5; ++count, rig.run_for(20 * kMillisecond)) {
    rig.computers[1].disk.copies.replace({});
    restart_agent(1);
  }
  ASSERT_TRUE(rig.run_until(publish_and_look, 10 * kSecond, 50 * kMillisecond));
  expect_sure(1, 4);
}

TEST_F(Absent, AgentsThatRestartOnIntactDisksHaveLostNothingWhoeverWentWithThem) {
  publish_all();
  for (const std::size_t machine : {4, 5}) cut_power(machine);
  for (std::size_t machine = 0; machine < 4; ++machine) restart_agent(machine);
  for (std::size_t machine = 0; machine < 4; ++machine) ASSERT_TRUE(becomes_safe(machine));
  for (WorkerId q = 0; q < kMachines; ++q) expect_sure(0, q);
}

TEST_F(Absent, AnAgentThatRestartsOnAnOldOrDamagedFileIsNotTakenInByIt) {
  publish_and_wait(0, "old");
  const std::set<std::size_t> keepers = keeping();
  const std::size_t last = *keepers.rbegin();
  const CopyFile::Image backup = rig.computers[last].disk.copies.synced();
  publish_and_wait(0, "new");
  for (const std::size_t machine : keepers) {
    if (machine != last) cut_power(machine);
  }
  for (const CopyFile::Image& image : {backup, backup, CopyFile::Image{}}) {
    rig.computers[last].kill_agent();
    rig.computers[last].disk.copies.replace(image);
    ASSERT_TRUE(rig.computers[last].start_agent());
    rig.run_for(5 * kSecond);
    EXPECT_TRUE(fetch(last, 0).out_of_reach);
  }
}

TEST_F(Absent, AWorkerMovesAndItsNewMachineReboots) {
  publish_all();
  for (const std::size_t machine : {4, 5}) cut_power(machine);
  Fleet fleet = rig.computers[0].fleet;
  fleet.workers[4].machine = 1;
  ++fleet.workers[4].moves;
  install(fleet);
  rig.run_for(3 * kSecond);
  cut_power(1);
  boot(1);
  ASSERT_TRUE(becomes_safe(1));
  expect_sure(1, 4);
}

TEST_F(Absent, TheyAreUsedAgainOnceTheyAreBack) {
  cut_between({4, 5}, {0, 1, 2, 3});
  rig.run_for(5 * kSecond);
  mend_between({4, 5}, {0, 1, 2, 3});
  rig.run_for(3 * kSecond);
  for (const std::size_t machine : {2, 3}) cut_power(machine);
  std::set<MachineId> keepers_for_others;
  for (const WorkerId q : {0, 1, 4, 5}) {
    publish_and_wait(q, "with the last four");
    const State state = fetch(0, q);
    for (const MachineId machine : state.kept_on) {
      if (machine != q) keepers_for_others.insert(machine);
    }
  }
  EXPECT_TRUE(keepers_for_others.contains(4) && keepers_for_others.contains(5));
}

// To the rest, this looks just like a power loss of m0.
TEST_F(Absent, NothingIsSavedWithThemBehindTheBackOfTheRest) {
  publish_all();
  cut_between({4, 5}, {0, 1, 2, 3});
  rig.run_for(5 * kSecond);
  cut_between({0}, {1, 2, 3});
  mend_between({4, 5}, {0});
  for (int round = 0; round < 2; ++round) {
    for (const WorkerId q : {0, 4}) {
      publish(q, "unseen");
      EXPECT_FALSE(is_copied_within(q, 5 * kSecond));
    }
    restart_agent(0);
  }
  mend_between({0}, {1});
  EXPECT_TRUE(is_copied_within(4, 5 * kSecond));
}

TEST_F(Absent, AMinorityMakesNoSetSoTheRestKnowThatItSavedNothing) {
  cut_between({4, 5}, {0, 1, 2, 3});
  rig.run_for(5 * kSecond);
  mend_between({4, 5}, {0, 1, 2, 3});
  rig.run_for(3 * kSecond);
  cut_between({0, 4, 5}, {1, 2, 3});
  rig.run_for(2 * kSecond);
  publish(4, "unseen");
  expect_save_held_up(4, StateObstacle::too_few_witnesses);
  for (const std::size_t machine : {4, 5}) cut_power(machine);
  replace_disk(0);
  mend_between({0}, {1, 2, 3});
  boot(0);
  await_serving(0);
  rig.run_for(10 * kSecond);
  EXPECT_EQ(require_version(fetch(0, 4)).error().code, Errc::empty);
}

// m1, m3 and m4 are a majority of the witnesses.
TEST_F(Absent, AWitnessThatBootsBehindACutMakesNoMajorityThere) {
  cut_between({3, 4}, {0, 1, 2, 5});
  rig.run_for(5 * kSecond);
  cut_power(1);
  cut_between({1}, {0, 2, 5});
  mend_between({1}, {3, 4});
  boot(1);
  rig.run_for(10 * kSecond);
  publish(4, "unseen");
  EXPECT_FALSE(is_copied_within(4, 5 * kSecond));
  for (const std::size_t machine : {3, 4}) cut_power(machine);
  replace_disk(1);
  mend_between({1}, {0, 2, 5});
  boot(1);
  rig.run_for(15 * kSecond);
  EXPECT_EQ(require_version(fetch(1, 4)).error().code, Errc::out_of_reach);
}

class ManyAbsent : public Absent {
 protected:
  ManyAbsent() : Absent(make_fleet(12, 12)) {}
};

TEST_F(ManyAbsent, AMachineStillAnswersForItsOwnWorkersAfterAReboot) {
  publish_and_wait(0, text_of(0, kLargest));
  for (const std::size_t machine : {8, 9, 10, 11}) cut_power(machine);
  rig.run_for(3 * kSecond);
  ASSERT_TRUE(becomes_safe(0));
  replace_disk(0);
  boot(0);
  ASSERT_TRUE(becomes_safe(0));
  expect_sure(1, 0);
  EXPECT_EQ(require_version(fetch(0, 8)).error().code, Errc::empty);
}

// A clone of m0, or a worker that moves, behind a cut that has three of the five witnesses.
class Newcomer : public Absent, public testing::WithParamInterface<std::size_t> {
 protected:
  Newcomer() : Absent(fleet_with_witnesses(GetParam())) {
    for (std::size_t machine = 3; machine < GetParam(); ++machine) rest.insert(machine);
  }
  static Fleet fleet_with_witnesses(std::size_t machines) {
    Fleet fleet = make_fleet(machines, machines);
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < 5;
    return fleet;
  }
  // The worker runs on that computer besides, and publishes.
  std::unique_ptr<WorkerProcess> publish_on(Computer& computer, WorkerId id) {
    auto worker = std::make_unique<WorkerProcess>(computer, id);
    EXPECT_TRUE(rig.run_until([&] { return worker->try_open(); }, 15 * kSecond));
    EXPECT_TRUE(worker->endpoint().publish(as_bytes("unseen"), computer.now()));
    worker->ring_if_needed();
    return worker;
  }
  // With m1, m2 and these.
  Computer& start_clone(std::set<std::size_t> others = {}) {
    others.insert({1, 2});
    for (const std::size_t machine : others) rest.erase(machine);
    cut_between(others, rest);
    Computer& clone = rig.add_computer(0, rig.computers[0].fleet);
    clone.disk.restore(rig.computers[0].disk.record());
    cut_between({clone.index()}, rest);
    EXPECT_TRUE(clone.start_agent());
    return clone;
  }
  // On every machine of the far side, a fetch has what was saved or is unsure.
  void expect_not_missed(WorkerProcess& worker, WorkerId q) {
    const StateWriter& state = worker.endpoint().state();
    if (!state.is_copied(state.published())) return;
    for (const std::size_t machine : rest) {
      if (!rig.computers[machine].serving()) continue;
      FetchProcess process(rig.computers[machine], std::array{q}, 0);
      std::optional<State> found;
      // The original stops when it learns that its clone has run.
      const auto has_ended = [&] {
        return (machine == 0 && rig.computers[0].agent() == nullptr) || (found = process.poll());
      };
      ASSERT_TRUE(rig.run_until(has_ended, 5 * kSecond, 100 * kMicrosecond));
      EXPECT_TRUE(found ? found->out_of_reach || found->stamp >= state.published()
                        : rig.computers[0].view()->header->superseded != 0)
          << "w" << q << " on m" << machine;
    }
  }

  std::set<std::size_t> rest{0};
};

TEST_P(Newcomer, ACloneSavesNothingThatTheRestWouldNotKnowToMiss) {
  publish_and_wait(0, "old");
  const auto worker = publish_on(start_clone(), 0);
  publish(1, "unseen");
  rig.run_for(10 * kSecond);
  expect_not_missed(*worker, 0);
  expect_not_missed(*rig.workers[1], 1);
  EXPECT_FALSE(fetch(3, 0).out_of_reach);

  mend_between({1, 2, GetParam()}, rest);
  EXPECT_TRUE(is_copied_within(1, 10 * kSecond));
  const StateWriter& state = worker->endpoint().state();
  EXPECT_TRUE(rig.run_until([&] { return state.is_copied(state.published()); }, 10 * kSecond));
}

// Just enough machines meet the clone. They then go over to the original with little memory of it.
TEST_P(Newcomer, TheOriginalIsNotTakenInByMachinesThatHaveRestarted) {
  publish_and_wait(0, "old");
  std::set<std::size_t> movers;
  for (std::size_t machine = 3; machine <= (GetParam() + 1) / 2; ++machine) movers.insert(machine);
  Computer& clone = start_clone(movers);
  const auto worker = publish_on(clone, 0);
  const std::set<std::size_t> near{1, 2, clone.index()};
  const StateWriter& state = worker->endpoint().state();
  ASSERT_TRUE(rig.run_until([&] { return state.is_copied(state.published()); }, 10 * kSecond));
  expect_not_missed(*worker, 0);

  cut_between(movers, near);
  for (const std::size_t machine : movers) restart_agent(machine);
  mend_between(movers, rest);
  for (int count = 0; count < 20; ++count, rig.run_for(200 * kMillisecond))
    expect_not_missed(*worker, 0);
}

// In a larger fleet this takes more lost disks than promise 8 allows.
class NewcomerAmongFew : public Newcomer {};
INSTANTIATE_TEST_SUITE_P(Of, NewcomerAmongFew, testing::Values(5, 6));

// One machine visits the clone's side, and returns to the rest with an empty disk.
TEST_P(NewcomerAmongFew, TheOriginalIsNotTakenInByAMachineThatHasForgottenTheClone) {
  publish_and_wait(0, "old");
  Computer& clone = start_clone();
  const auto worker = publish_on(clone, 0);
  rig.run_for(5 * kSecond);
  const std::size_t last = GetParam() - 1;
  rest.erase(last);
  const std::set<std::size_t> near{1, 2, clone.index()};
  cut_between({last}, rest);
  mend_between({last}, near);
  rig.run_for(8 * kSecond);

  cut_between({last}, near);
  replace_disk(last);
  rig.computers[last].disk.restore({});
  mend_between({last}, rest);
  boot(last);
  for (int count = 0; count < 40; ++count, rig.run_for(500 * kMillisecond))
    expect_not_missed(*worker, 0);
}

TEST_P(NewcomerAmongFew, TheOriginalIsNotTakenInByAMachineThatHasLostItsDisk) {
  publish_and_wait(0, "old");
  Computer& clone = start_clone({3});
  const auto worker = publish_on(clone, 0);
  const std::set<std::size_t> near{1, 2, clone.index()};
  const StateWriter& state = worker->endpoint().state();
  ASSERT_TRUE(rig.run_until([&] { return state.is_copied(state.published()); }, 10 * kSecond));

  cut_between({3}, near);
  replace_disk(3);
  rig.computers[3].disk.restore({});
  mend_between({3}, rest);
  boot(3);
  for (int count = 0; count < 20; ++count, rig.run_for(500 * kMillisecond))
    expect_not_missed(*worker, 0);
}

TEST_P(Newcomer, AMovedWorkerSavesNothingThatItsOldHomeWouldNotKnowToMiss) {
  publish_and_wait(0, "old");
  const std::size_t last = GetParam() - 1;
  rest.erase(last);
  cut_between({1, 2, last}, rest);
  Fleet fleet = rig.computers[0].fleet;
  fleet.workers[0].machine = 1;
  ++fleet.workers[0].moves;
  for (const std::size_t machine : {1UL, 2UL, last}) rig.computers[machine].install(fleet);
  rig.run_for(2 * kSecond);
  {
    WorkerProcess early(rig.computers[1], 0);
    EXPECT_FALSE(rig.run_until([&] { return early.try_open(); }, 5 * kSecond));
  }

  mend_between({1, 2, last}, rest);
  install(fleet);
  const auto worker = publish_on(rig.computers[1], 0);
  const StateWriter& state = worker->endpoint().state();
  EXPECT_TRUE(rig.run_until([&] { return state.is_copied(state.published()); }, 10 * kSecond));
}

TEST_P(Newcomer, AnOldHomeThatLacksTheFileStopsVouchingOnceTheOthersHaveIt) {
  publish_and_wait(0, "old");
  Fleet fleet = rig.computers[0].fleet;
  fleet.workers[0].machine = 1;
  ++fleet.workers[0].moves;
  for (std::size_t machine = 1; machine < GetParam(); ++machine)
    rig.computers[machine].install(fleet);
  rig.run_for(2 * kSecond);
  const std::size_t last = GetParam() - 1;
  rest.erase(last);
  cut_between({1, 2, last}, rest);
  const auto worker = publish_on(rig.computers[1], 0);
  const StateWriter& state = worker->endpoint().state();
  const auto is_saved = [&] { return state.is_copied(state.published()); };
  const bool has_most_witnesses = last < 5;
  ASSERT_EQ(rig.run_until(is_saved, 10 * kSecond), has_most_witnesses);
  expect_not_missed(*worker, 0);
  mend_between({1, 2, last}, rest);
  ASSERT_TRUE(rig.run_until(is_saved, 10 * kSecond));
  expect_not_missed(*worker, 0);
}
INSTANTIATE_TEST_SUITE_P(Among, Newcomer, testing::Values(5, 6, 7, 12));

class FourMachines : public Absent {
 protected:
  FourMachines() : Absent(make_fleet(4, 4)) {}
};

TEST_F(FourMachines, WhileOneIsAwayAnotherCanRebootButTwoAwaitIt) {
  publish_all();
  cut_power(3);
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(becomes_safe(1));
  EXPECT_EQ(metrics(1).witnesses_too_few, 1);
  replace_disk(1);
  rig.run_for(2 * kSecond);
  boot(1);
  ASSERT_TRUE(becomes_safe(1));
  for (WorkerId q = 0; q < 4; ++q) expect_sure(0, q);
  for (const std::size_t machine : {1, 2}) cut_power(machine);
  for (const std::size_t machine : {1, 2}) boot(machine);
  EXPECT_FALSE(becomes_safe(1));
  boot(3);
  ASSERT_TRUE(becomes_safe(1));
  rig.run_for(5 * kSecond);
  for (WorkerId q = 0; q < 4; ++q) expect_sure(0, q);
  publish_and_wait(0, "again");
}

// Only m2 has not booted.
TEST_F(FourMachines, ThoseLeftAfterARetirementSaveAgainOnceItIsWrittenOff) {
  cut_power(3);
  rig.run_for(3 * kSecond);
  for (const std::size_t machine : {0, 1}) cut_power(machine);
  Fleet fleet = rig.computers[2].fleet;
  fleet.machines[0].retired = fleet.workers[0].retired = true;
  fleet.machines[0].witness = false;
  fleet.machines[3].witness = true;
  install(fleet);
  for (const std::size_t machine : {1, 3}) boot(machine);
  publish(2, "with the three that are left");
  EXPECT_FALSE(is_copied_within(2, 15 * kSecond)) << "m0 may run beside the originals of the two";
  fleet.machines[0].written_off = true;
  install(fleet);
  EXPECT_TRUE(is_copied_within(2, 15 * kSecond));
}

TEST(NewFleet, WaitsForNoMachineButItsWitnesses) {
  Fleet fleet = make_fleet(12, 1);
  for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < 5;
  Rig rig(fleet);
  for (std::size_t machine = 0; machine < 5; ++machine)
    ASSERT_TRUE(rig.computers[machine].start_agent());
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[0]->try_open(); }, 10 * kSecond));
  const Stamp version = rig.endpoint(0).publish(as_bytes("early"), rig.computers[0].now()).value();
  rig.workers[0]->ring_if_needed();
  EXPECT_TRUE(
      rig.run_until([&] { return rig.endpoint(0).state().is_copied(version); }, 5 * kSecond));
}

class SmallFleet : public Absent, public testing::WithParamInterface<std::size_t> {
 protected:
  SmallFleet() : Absent(make_fleet(GetParam(), GetParam())) {}
};

// The others and a clone of it could be saving later versions.
TEST_P(SmallFleet, AMachineThatHearsNoMajorityGivesItsVersionAndVouchesForNone) {
  const auto last = static_cast<WorkerId>(GetParam() - 1);
  const Stamp own = publish_and_wait(0, "own");
  publish_and_wait(last, "other");
  for (std::size_t machine = GetParam() / 2; machine <= last; ++machine) cut_power(machine);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(fetch(0, 0).stamp, own);
  for (const WorkerId q : {WorkerId{0}, last}) EXPECT_TRUE(fetch(0, q).out_of_reach) << "w" << q;
}
INSTANTIATE_TEST_SUITE_P(Of, SmallFleet, testing::Values(2, 3, 4));

}  // namespace
}  // namespace hearsay::sim::absent_machines_test
