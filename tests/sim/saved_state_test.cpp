// Promise 8, one fault at a time.
#include "sim/saved_fixture.hpp"

namespace hearsay::sim::saved_state_test {
namespace {

TEST_F(Saved, EveryVersionSurvivesAPowerLossOfAllMachinesTheMomentItIsSaved) {
  publish_all();
  for (std::size_t machine = 0; machine < kMachines; ++machine) cut_power(machine);
  for (std::size_t machine = 0; machine < kMachines; ++machine) boot(machine);
  await_serving(2);
  expect_all(2);
}

TEST_F(Saved, AVersionIsNotSavedBeforeTheSlowestOfItsDisksHasSynced) {
  publish_and_wait(0, "old");
  for (const std::size_t machine : keeping()) {
    rig.computers[machine].disk.hung_until = rig.timeline.now() + 300 * kMillisecond;
    publish(0, "new");
    EXPECT_FALSE(is_copied_within(0, 290 * kMillisecond));
    EXPECT_TRUE(is_copied_within(0, 30 * kMillisecond));
  }
}

TEST_F(Saved, SavingTakesOneRoundTripAndOneSync) {
  publish_and_wait(0, "first");
  const std::uint64_t before = metrics(0).copies_sent;
  for (int count = 0; count < 20; ++count) {
    rig.run_for(kSecond);
    publish(0, text_of(count, 4096));
    EXPECT_TRUE(is_copied_within(0, rig.computers[0].disk.latency + 3 * kMillisecond));
  }
  std::uint64_t sent = 0;
  for (std::size_t machine = 0; machine < kMachines; ++machine)
    sent += metrics(machine).copies_sent;
  EXPECT_EQ(sent - before, 2 * 20);
}

TEST_F(Saved, ARollingReplacementOfEveryDiskLosesNothingIfItWaitsUntilEachIsSafe) {
  publish_all();
  for (std::size_t machine = 0; machine < kMachines; ++machine) {
    ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(machine); }, 5 * kSecond));
    replace_disk(machine);
    boot(machine);
    ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(machine); }, 5 * kSecond));
  }
  expect_all(0);
}

TEST_F(Saved, AMachineWithAnOldDiskNeverAnswersFromIt) {
  publish_and_wait(0, "old");
  const CopyFile::Image backup = rig.computers[0].disk.copies.synced();
  const Stamp stamp = publish_and_wait(0, "new");
  for (const CopyFile::Image& image : {backup, CopyFile::Image{}}) {
    replace_disk(0, image);
    boot(0);
    await_serving(0);
    EXPECT_EQ(fetch(0, 0).stamp, stamp);
    rig.run_for(2 * kSecond);
  }
}

TEST_F(Saved, TwoEmptyDisksAndAThirdOutOfReachAreNotTakenForNoState) {
  const Stamp stamp = publish_and_wait(0, "precious");
  const std::set<std::size_t> machines = keeping();
  const std::size_t last = *machines.rbegin();
  for (const std::size_t machine : machines)
    machine == last ? cut_power(last) : replace_disk(machine);
  for (const std::size_t machine : machines) {
    if (machine != last) boot(machine);
  }
  await_serving(0);
  for (int count = 0; count < 10; ++count, rig.run_for(kSecond))
    EXPECT_EQ(require_version(fetch(0, 0)).error().code, Errc::out_of_reach);
  boot(last);
  rig.run_for(kSecond);
  EXPECT_EQ(fetch(0, 0).stamp, stamp);
}

TEST_F(Saved, AWorkerWithNoStateIsEmptyThoughTwoMachinesAreDown) {
  cut_power(1);
  cut_power(2);
  EXPECT_EQ(require_version(fetch(0, 1)).error().code, Errc::empty);
  cut_power(3);
  for (const WorkerId q : {0, 1}) EXPECT_EQ(fetch(0, q).obstacle, StateObstacle::too_few_witnesses);
}

TEST_F(Saved, CopiesFollowAWorkerThatMoves) {
  const Stamp stamp = publish_and_wait(0, "precious");
  const std::size_t target = a_machine_outside(keeping());
  rig.workers[0].reset();
  Fleet fleet = rig.computers[0].fleet;
  fleet.workers[0].machine = static_cast<MachineId>(target);
  ++fleet.workers[0].moves;
  install(fleet);
  EXPECT_EQ(fetch(target, 0).stamp, stamp);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(keeping().size(), 3);
  EXPECT_EQ(fetch(target, 0).source, target);
}

TEST_F(Saved, AWorkerThatMovesBackIsNotAnsweredForByItsOldMailbox) {
  publish_and_wait(0, "old");
  const auto evicted = std::move(rig.workers[0]);
  Fleet fleet = rig.computers[0].fleet;
  const auto move_to = [&](MachineId machine) {
    fleet.workers[0].machine = machine;
    ++fleet.workers[0].moves;
    install(fleet);
  };
  move_to(1);
  rig.run_for(50 * kMillisecond);
  rig.workers[0] = std::make_unique<WorkerProcess>(rig.computers[1], 0);
  ASSERT_TRUE(rig.boot());
  const Stamp stamp = publish_and_wait(0, "new");
  rig.workers[0].reset();
  move_to(0);
  rig.run_for(kMillisecond);
  EXPECT_EQ(fetch(3, 0).stamp, stamp);
}

TEST_F(Saved, ACutOffMachineVouchesForNoWorkerThatMayHaveMoved) {
  const Stamp old = publish_and_wait(0, "old");
  isolate(0);
  rig.run_for(2 * kSecond);
  const State state = fetch(0, 0);
  EXPECT_EQ(state.stamp, old);
  EXPECT_TRUE(state.out_of_reach);
  EXPECT_EQ(require_version(fetch(0, kMachines)).error().code, Errc::out_of_reach);

  for (std::size_t other = 1; other < kMachines; ++other)
    rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(5 * kSecond);
  for (const std::size_t machine : {1, 2}) cut_power(machine);
  EXPECT_FALSE(fetch(0, 0).out_of_reach);
}

TEST_F(Saved, AnAgentCatchesUpWhileWorkersKeepPublishing) {
  rig.computers[2].kill_agent();
  ASSERT_TRUE(rig.computers[2].start_agent());
  await_serving(2);
  const auto publish_and_look = [&] {
    for (WorkerId q = 0; q < static_cast<WorkerId>(rig.workers.size()); ++q) publish(q, "busy");
    return metrics(2).copies_awaited == 0;
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(rig.run_until(publish_and_look, 3 * kSecond, 50 * kMillisecond));
    rig.computers[2].kill_agent();
    ASSERT_TRUE(rig.computers[2].start_agent());
    await_serving(2);
  }
}

TEST_F(Saved, AMachineThatCannotCatchUpIsNotSafeToStop) {
  publish_and_wait(1, "precious");
  std::set<std::size_t> members = keeping();
  for (const std::size_t machine : members) cut_power(machine);
  rig.run_for(5 * kSecond);
  boot(members.extract(1).value());
  EXPECT_FALSE(rig.run_until([&] { return is_safe_to_stop(1); }, 5 * kSecond));
  for (const std::size_t machine : members) boot(machine);
  EXPECT_TRUE(rig.run_until([&] { return is_safe_to_stop(1); }, 10 * kSecond));
}

class SavedOnThree : public Saved {
 protected:
  SavedOnThree() : Saved(make_fleet(3, 3)) {}
};

TEST_F(SavedOnThree, AnOldDiskThatRefusesCopiesNeverCountsAsCaughtUp) {
  publish_and_wait(0, "old");
  const CopyFile::Image backup = rig.computers[2].disk.copies.synced();
  const Stamp stamp = publish_and_wait(0, "new");
  replace_disk(2, backup);
  boot(2);
  // The disk fails only now, or the agent could not start.
  ASSERT_TRUE(
      rig.run_until([&] { return rig.computers[2].serving(); }, 5 * kSecond, 100 * kMicrosecond));
  rig.computers[2].disk.failing = 1;
  rig.run_for(8 * kSecond);
  for (const std::size_t machine : {0, 1}) cut_power(machine);
  rig.run_for(2 * kSecond);
  const State state = fetch(2, 0);
  EXPECT_TRUE(state.stamp == stamp || state.out_of_reach);
  EXPECT_NE(metrics(2).copies_awaited, 0U);
}

class SavedOnTwo : public Saved {
 protected:
  SavedOnTwo() : Saved(make_fleet(2, 2)) {}
};

TEST_F(SavedOnTwo, AddedMachinesDenyNothingThatTheFirstTwoSaved) {
  const Stamp stamp = publish_and_wait(0, "precious");
  Fleet fleet = rig.computers[0].fleet;
  rig.workers.clear();
  while (fleet.machines.size() < 5) fleet.machines.push_back(make_machine(fleet.machines.size()));
  for (MachineId added = 2; added < 5; ++added)
    ASSERT_TRUE(rig.add_computer(added, fleet).start_agent());
  for (std::size_t added = 2; added < 5; ++added) await_serving(added);
  rig.run_for(10 * kSecond);
  cut_power(0);
  cut_power(1);
  rig.run_for(15 * kSecond);
  // They are no members until one of the first two has the file, and must found nothing either.
  EXPECT_TRUE(fetch(2, 0).out_of_reach);

  rig.computers[1].install(fleet);
  boot(0);
  boot(1);
  rig.run_for(10 * kSecond);
  cut_power(0);
  cut_power(1);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(fetch(2, 0).stamp, stamp);

  install(fleet);
  boot(0);
  boot(1);
  for (std::size_t machine = 0; machine < 5; ++machine)
    ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(machine); }, 10 * kSecond));
  cut_power(0);
  cut_power(1);
  EXPECT_EQ(fetch(2, 0).stamp, stamp);
}

TEST_F(Saved, AKeeperThatTheAskersFileLacksIsMissed) {
  constexpr std::size_t kAsker = 3;
  Fleet fleet = rig.computers[0].fleet;
  fleet.machines.push_back(make_machine(kMachines));
  fleet.machines.back().zone = "z3";
  ASSERT_TRUE(rig.add_computer(kMachines, fleet).start_agent());
  for (Computer& computer : rig.computers) {
    if (computer.index() != kAsker) computer.install(fleet);
  }
  rig.run_for(5 * kSecond);
  publish_and_wait(5, "precious");
  const std::set<std::size_t> keepers = keeping();
  ASSERT_TRUE(keepers.contains(kMachines) && !keepers.contains(kAsker) && !keepers.contains(2));
  for (const std::size_t machine : keepers) rig.computers[machine].kill_agent();
  rig.run_for(2 * kSecond);
  rig.computers[2].pause_agent(true);
  EXPECT_EQ(fetch(kAsker, 5).obstacle, StateObstacle::set_out_of_reach);
}

// Their workers move to the heir, and every other machine is a witness.
Fleet with_retired(Fleet fleet, const std::set<std::size_t>& retired, std::size_t heir) {
  for (MachineEntry& machine : fleet.machines) {
    machine.retired = retired.contains(machine.id);
    machine.witness = !machine.retired;
  }
  for (WorkerEntry& worker : fleet.workers) {
    if (!retired.contains(worker.machine)) continue;
    worker.machine = static_cast<MachineId>(heir);
    ++worker.moves;
  }
  return fleet;
}

TEST_F(Saved, RetiredMachinesHandOnAllTheirCopies) {
  const Stamp stamp = publish_and_wait(0, "precious");
  const std::set<std::size_t> retired = keeping();
  const std::size_t heir = a_machine_outside(retired);
  for (const WorkerEntry& worker : rig.computers[0].fleet.workers) {
    if (retired.contains(worker.machine)) rig.workers[worker.id].reset();
  }
  const Fleet fleet = with_retired(rig.computers[0].fleet, retired, heir);
  install(fleet);
  EXPECT_EQ(fetch(heir, 0).stamp, stamp);
  for (const std::size_t machine : retired) {
    ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(machine); }, 5 * kSecond));
    cut_power(machine);
  }
  rig.run_for(kSecond);
  EXPECT_EQ(fetch(heir, 0).copies, 3);

  // They are not missed by a machine that must catch up.
  replace_disk(heir);
  boot(heir);
  await_serving(heir);
  EXPECT_EQ(require_version(fetch(heir, kMachines)).error().code, Errc::empty);
}

TEST_F(Saved, RetiringOneOfThreeMissingKeepersDoesNotMakeTheirStateEmpty) {
  publish_and_wait(0, "precious");
  const std::set<std::size_t> machines = keeping();
  for (const std::size_t machine : machines) cut_power(machine);
  rig.run_for(100 * kSecond);
  Fleet fleet = rig.computers[0].fleet;
  const std::size_t asker = a_machine_outside(machines);
  const std::size_t gone = *machines.rbegin();
  fleet.machines[gone].retired = true;
  fleet.machines[gone].witness = false;
  for (WorkerEntry& worker : fleet.workers) worker.retired = worker.machine == gone;
  install(fleet);
  rig.run_for(10 * kSecond);
  EXPECT_EQ(require_version(fetch(asker, 0)).error().code, Errc::out_of_reach);

  // The two that return may have old disks, so the third is missed until it is written off.
  for (const std::size_t machine : machines) {
    if (machine != gone) boot(machine);
  }
  rig.run_for(15 * kSecond);
  EXPECT_EQ(fetch(asker, 0).awaited, std::vector{static_cast<MachineId>(gone)});
  fleet.machines[gone].written_off = true;
  install(fleet);
  rig.run_for(15 * kSecond);
  for (const std::size_t machine : machines) cut_power(machine);
  // Two witnesses are down, but the fleet has seated a fifth by itself.
  EXPECT_EQ(require_version(fetch(asker, kMachines)).error().code, Errc::empty);
  const State state = fetch(asker, 0);
  EXPECT_TRUE(as_text(state.bytes) == "precious" && !state.out_of_reach);
}

// Three machines have the only copies of worker 0's state, and are retired while they are down.
class RetiredAway : public Saved {
 protected:
  void retire_keepers() {
    stamp = publish_and_wait(0, "precious");
    retired = keeping();
    heir = a_machine_outside(retired);
    fleet = with_retired(rig.computers[0].fleet, retired, heir);
    for (const std::size_t machine : retired) cut_power(machine);
    install(fleet);
    rig.run_for(200 * kSecond);
    ASSERT_EQ(require_version(fetch(heir, 0)).error().code, Errc::out_of_reach);
  }
  void reboot_the_rest() {
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      if (!retired.contains(machine)) cut_power(machine);
    }
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      if (!retired.contains(machine)) boot(machine);
    }
    rig.run_for(10 * kSecond);
  }

  Stamp stamp;
  std::set<std::size_t> retired;
  std::size_t heir = 0;
  Fleet fleet;
};

TEST_F(RetiredAway, TheyAreMissedUntilTheyAreWrittenOff) {
  retire_keepers();
  // They were most of the witnesses too.
  recover_on(heir);
  rig.run_for(5 * kSecond);
  reboot_the_rest();
  EXPECT_EQ(require_version(fetch(heir, 0)).error().code, Errc::out_of_reach);
  for (MachineEntry& machine : fleet.machines) machine.written_off = machine.retired;
  install(fleet);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(require_version(fetch(heir, 0)).error().code, Errc::out_of_reach);
  for (MachineEntry& machine : fleet.machines) machine.loses_state = machine.retired;
  install(fleet);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(require_version(fetch(heir, 0)).error().code, Errc::empty);
}

TEST_F(RetiredAway, OnceTheyHaveHandedOnNotEvenABlackoutMakesThemMissed) {
  retire_keepers();
  for (const std::size_t machine : retired) boot(machine);
  const auto is_safe = [&](std::size_t machine) { return is_safe_to_stop(machine); };
  ASSERT_TRUE(rig.run_until([&] { return std::ranges::all_of(retired, is_safe); }, 15 * kSecond));
  for (const std::size_t machine : retired) cut_power(machine);
  reboot_the_rest();
  const State state = fetch(heir, 0);
  EXPECT_EQ(state.stamp, stamp);
  EXPECT_FALSE(state.out_of_reach);
}

TEST_F(Saved, AWrittenOffDiskAndTwoMachinesThatAreAwayMayHaveEveryCopy) {
  publish_and_wait(0, "precious");
  const std::set<std::size_t> machines = keeping();
  const std::size_t asker = a_machine_outside(machines);
  for (const std::size_t machine : machines) cut_power(machine);
  Fleet fleet = with_retired(rig.computers[0].fleet, {*machines.rbegin()}, asker);
  fleet.machines[*machines.rbegin()].written_off = true;
  install(fleet);
  rig.run_for(10 * kSecond);
  EXPECT_EQ(require_version(fetch(asker, 0)).error().code, Errc::out_of_reach);
}

TEST_F(Saved, AnEarlierRetirementDoesNotHoldUpALaterOne) {
  const Stamp stamp = publish_and_wait(0, "precious");
  Fleet fleet = with_retired(rig.computers[0].fleet, {kMachines - 1}, 0);
  install(fleet);
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(kMachines - 1); }, 10 * kSecond));
  cut_power(kMachines - 1);

  // Two machines must catch up just as the next is retired.
  for (const std::size_t machine : {1, 2}) replace_disk(machine);
  install(with_retired(fleet, {kMachines - 2, kMachines - 1}, 0));
  for (const std::size_t machine : {1, 2}) boot(machine);
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(kMachines - 2); }, 10 * kSecond));
  EXPECT_EQ(fetch(1, 0).stamp, stamp);
}

TEST_F(Saved, TwoRetiredMachinesThatAreAwayAndOneLostDiskDoNotMakeAStateEmpty) {
  publish_and_wait(0, "precious");
  std::set<std::size_t> retired = keeping();
  const std::size_t emptied = retired.extract(*retired.rbegin()).value();
  const Fleet fleet = with_retired(rig.computers[0].fleet, retired, emptied);
  for (const std::size_t machine : retired) cut_power(machine);
  replace_disk(emptied);
  install(fleet);
  boot(emptied);
  rig.run_for(100 * kSecond);
  EXPECT_EQ(require_version(fetch(emptied, 0)).error().code, Errc::out_of_reach);
}

TEST_F(Saved, AStoppingAgentHandsOnAVersionThatWasPublishedJustBefore) {
  const Stamp stamp = publish(0, "last words");
  rig.computers[0].ask_agent_to_stop();
  ASSERT_TRUE(rig.run_until([&] { return rig.computers[0].agent() == nullptr; }, kSecond / 4));
  replace_disk(0);
  const State state = fetch(3, 0);
  EXPECT_EQ(state.stamp, stamp);
  EXPECT_EQ(state.copies, 3);
}

TEST_F(Saved, AKeeperThatStopsDoesNotHoldUpThePublisher) {
  publish_and_wait(0, "first");
  rig.computers[*keeping().rbegin()].ask_agent_to_stop();
  for (int count = 0; count < 100; ++count, rig.run_for(10 * kMillisecond)) {
    publish(0, "next");
    ASSERT_TRUE(is_copied_within(0, 150 * kMillisecond));
  }
}

TEST_F(Saved, NothingIsSavedOnFullOrFailingDisksAndAllIsOnceTheyMend) {
  for (int Disk::*fault : {&Disk::full, &Disk::failing}) {
    for (Computer& computer : rig.computers) computer.disk.*fault = computer.index() < 4 ? 1 : 0;
    const Stamp stamp = publish(0, text_of(1, kLargest));
    EXPECT_FALSE(is_copied_within(0, 3 * kSecond));
    EXPECT_EQ(fetch(3, 0).stamp, stamp);
    EXPECT_EQ(metrics(0).copies_lacking, 1);
    EXPECT_NE(metrics(0).copy_disk_failures, 0);
    rig.require_delivery(0, 1);
    for (Computer& computer : rig.computers) computer.disk.*fault = 0;
    EXPECT_TRUE(is_copied_within(0, 2 * kSecond));
  }
  for (std::size_t machine = 0; machine < kMachines; ++machine) cut_power(machine);
  for (std::size_t machine = 0; machine < kMachines; ++machine) boot(machine);
  await_serving(0);
  EXPECT_TRUE(as_text(fetch(0, 0).bytes) == text_of(1, kLargest));
}

TEST_F(Saved, HungDisksArePassedOverAndHoldUpNoMessage) {
  publish_and_wait(0, "old");
  const std::set<std::size_t> machines = keeping();
  for (const std::size_t machine : machines) rig.computers[machine].disk.hung_until = kEndOfTime;
  publish(0, "new");
  rig.require_delivery(0, 1);
  EXPECT_TRUE(is_copied_within(0, 2 * kSecond));
  for (const std::size_t machine : machines) replace_disk(machine);
  EXPECT_EQ(as_text(fetch(a_machine_outside(machines), 0).bytes), "new");
}

TEST_F(Saved, ADiskThatStaysHungKeepsCountingAsFailing) {
  publish_and_wait(0, "old");
  rig.computers[0].disk.hung_until = kEndOfTime;
  publish(0, "new");
  rig.run_for(5 * kSecond);
  EXPECT_EQ(metrics(0).copy_disk_failures, 0U);
  rig.run_for(20 * kSecond);
  EXPECT_EQ(metrics(0).copy_disk_failures, 2U);
}

TEST_F(Saved, AVersionThatCannotBeReadIsNamedAsNewer) {
  const Stamp stamp = publish_and_wait(0, "precious");
  const std::set<std::size_t> machines = keeping();
  for (const std::size_t machine : machines) cut_power(machine);
  boot(0);
  await_serving(0);
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  // The scan ends, and the first read of the version itself never does.
  ASSERT_TRUE(rig.run_until([&] { return metrics(0).copies_kept != 0; }, kSecond, kMicrosecond));
  rig.computers[0].disk.hung_until = kEndOfTime;
  const State state = fetch(0, 0);
  EXPECT_TRUE(state.out_of_reach);
  EXPECT_EQ(state.newer, stamp);
}

TEST_F(Saved, DamagedCopiesAreFoundAndMadeAgain) {
  publish_and_wait(0, "precious");
  const std::set<std::size_t> machines = keeping();
  for (const std::size_t machine : machines) {
    rig.computers[machine].kill_agent();
    ASSERT_TRUE(rig.computers[machine].start_agent());
    ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(machine); }, 5 * kSecond));
    rig.computers[machine].disk.copies.damage();
    rig.run_for(8 * kSecond);
    EXPECT_EQ(metrics(machine).copies_damaged, 1);
  }
  for (const std::size_t machine : machines) cut_power(machine);
  boot(0);
  await_serving(0);
  EXPECT_EQ(as_text(fetch(0, 0).bytes), "precious");
}

TEST_F(Saved, TheFileHoldsLittleMoreThanWhatIsKept) {
  for (int count = 0; count < 200; ++count)
    publish_and_wait(0, text_of(count, kLargest >> count % 5));
  const std::size_t largest = copy_blocks_for(kLargest);
  EXPECT_LE(rig.computers[0].disk.copies.synced().size(), 2 * largest);
}

}  // namespace
}  // namespace hearsay::sim::saved_state_test
