// Staged histories of the record's keepers.
#include "record/settled.hpp"

namespace hearsay::sim {
namespace {

using enum ChangeOutcome::Kind;

TEST(RecordKeepers, FoundTheFleetFromItsFile) {
  Settled fleet(7);
  const FleetRecord& record = fleet[6].record();
  EXPECT_EQ(record.witnesses, (MachineList{0, 1, 2, 3, 4}));
  EXPECT_TRUE(
      std::ranges::equal(record.machines, fleet.file.machines, std::equal_to<MachineEntry>()));
  EXPECT_TRUE(std::ranges::equal(record.workers, fleet.file.workers, std::equal_to<WorkerEntry>()));
  EXPECT_EQ(record.workers.find("w3")->set.term, 0);
}

TEST(RecordKeepers, ASlowLeaderIsPassedOver) {
  Settled fleet(5);
  fleet[0].lag = 2 * kSecond;
  for (std::size_t count = 0; count < 20; ++count) {
    const Time began_at = fleet.timeline.now();
    ASSERT_TRUE(fleet.decides(1 + count % 4));
    EXPECT_LT(fleet.timeline.now() - began_at, kSecond);
  }
}

TEST(RecordKeepers, RivalLeadersLetOneFinishOnSlowDisks) {
  Settled fleet(5);
  std::size_t decided = 0;
  for (Member& member : fleet.members) member.disk_latency = 2 * kSecond;
  for (Member& member : fleet.members) {
    member.keeper->propose(NoChange(), kEndOfTime, [&](const ChangeOutcome&) { ++decided; });
    fleet.timeline.run_for(700 * kMillisecond);
  }
  EXPECT_TRUE(fleet.run_until([&] { return decided == 5; }, 40 * kSecond));
}

TEST(RecordKeepers, FoundNothingWithoutEveryWitness) {
  Chamber fleet(make_fleet(7, 7));
  fleet[4].lose_power();
  EXPECT_FALSE(fleet.run_until([&] { return fleet.chronicle.latest() != 0; }));
  EXPECT_EQ(fleet[0].keeper->witnesses_in_doubt(), MachineList{4});
  fleet[4].start();
  EXPECT_TRUE(fleet.settle());
}

TEST(RecordKeepers, AFoundingThatIsTakenOverWaitsForItsOwnWitnesses) {
  Chamber fleet(with_witnesses(5, 3));
  const auto has_accepted = [&] {
    const auto stored = consensus::load_record_file(
        fleet[0].disk.backups().back().fleet_record.bytes(), fleet.file.id);
    return stored && stored->pledge.accepted != consensus::Ballot();
  };
  fleet[1].disk_latency = 100 * kMillisecond;
  ASSERT_TRUE(fleet.run_until(has_accepted));
  fleet[1].lose_power();
  fleet.file.machines[1].witness = false;
  fleet.file.machines[3].witness = true;
  EXPECT_FALSE(fleet.run_until([&] { return fleet.chronicle.latest() != 0; }));
  fleet[1].start();
  EXPECT_TRUE(fleet.settle());
}

TEST(RecordKeepers, AFirstEntryThatItsLeaderLosesIsFoundAgainAtOnce) {
  Chamber fleet(make_fleet(5, 5));
  fleet.longest_delay = 20 * kMillisecond;
  const auto has_heard = [](const Member& one) { return one.keeper->is_catching_up(); };
  ASSERT_TRUE(fleet.run_until([&] { return std::ranges::any_of(fleet.members, has_heard); }));
  const std::uint64_t lineage = fleet[0].record().lineage;
  fleet[0].lose_power();
  fleet[0].disk.restore({});
  fleet[0].start();
  for (const Member& one : fleet.members) ASSERT_EQ(one.record().entry, 0);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.is_settled(); }, 3 * kSecond));
  EXPECT_EQ(fleet[0].record().lineage, lineage);
}

TEST(RecordKeepers, TwoEmptyDisksFoundNoSecondFleet) {
  Settled fleet(with_witnesses(5, 1));
  const std::uint64_t lineage = fleet[4].record().lineage;
  fleet.isolate({0, 1});
  fleet.empty({0, 1});
  fleet.timeline.run_for(20 * kSecond);
  EXPECT_EQ(fleet[0].record().entry, 0);
  fleet.heal();
  ASSERT_TRUE(fleet.settle());
  EXPECT_EQ(fleet[0].record().lineage, lineage);
}

TEST(RecordKeepers, AnIdleFleetSendsAndStoresNothing) {
  Settled fleet(7);
  fleet.bytes_sent = fleet.bytes_stored = 0;
  fleet.timeline.run_for(100 * kSecond);
  EXPECT_EQ(fleet.bytes_sent + fleet.bytes_stored, 0);
}

TEST(RecordKeepers, OneOfTwoRivalMovesWinsAndTheOtherIsToldWhy) {
  Settled fleet(7);
  const RecordedWorker worker = *fleet[0].record().workers.find("w0");
  std::map<MachineId, ChangeOutcome> outcomes;
  for (const MachineId to : {5, 6}) {
    EditWorker move{worker.revision, worker.as_listed()};
    move.worker.machine = to;
    move.worker.moves = 1;
    fleet[to].keeper->propose(move, kEndOfTime, [&, to](const auto& end) { outcomes[to] = end; });
  }
  ASSERT_TRUE(fleet.run_until([&] { return outcomes.size() == 2; }));
  const MachineId winner = fleet[5].record().workers.find("w0")->machine;
  EXPECT_EQ(outcomes[winner].kind, made);
  EXPECT_EQ(outcomes[5 + 6 - winner].refusal.reason, "worker w0 was changed meanwhile");
}

TEST(RecordKeepers, ARefusedChangeIsNotMadeByALateRepeat) {
  Settled fleet(5);
  fleet.longest_delay = 800 * kMillisecond;
  fleet.loss_percent = 10;
  std::size_t refusals = 0;
  for (std::size_t id = 10; id < 110; ++id) {
    const WorkerEntry worker = make_worker(id, id);
    if (fleet.propose(4, AddWorker{worker}).kind != refused) continue;
    ++refusals;
    fleet.propose(0, AddMachine{make_machine(id)});
    fleet.timeline.run_for(2 * kSecond);
    ASSERT_EQ(fleet[0].record().workers.find(worker.name), nullptr) << "it was made after all";
  }
  EXPECT_GT(refusals, 50);
}

TEST(RecordKeepers, AChangeThatCannotBeEncodedIsRefused) {
  Settled fleet(3);
  MachineEntry machine = make_machine(3);
  machine.zone.resize(5000, 'z');
  EXPECT_EQ(fleet.propose(1, AddMachine{machine}).kind, refused);
  EXPECT_TRUE(fleet.decides(1));
}

TEST(RecordKeepers, AMajorityGoesOnAndAMinorityConfirmsNothing) {
  Settled fleet(5);
  fleet.isolate({0, 1});
  EXPECT_TRUE(fleet.decides(4));
  EXPECT_TRUE(fleet.confirms_latest(3));
  EXPECT_TRUE(fleet[2].keeper->hears_enough_witnesses());
  EXPECT_FALSE(fleet[2].keeper->hears_enough_other_witnesses({}));
  EXPECT_EQ(fleet.propose(0, NoChange()).kind, unknown);
  EXPECT_FALSE(fleet.confirms_latest(1));
  EXPECT_FALSE(fleet[1].keeper->hears_enough_witnesses());
}

// Machines 0 to 2 decide an entry. Then 2 forgets it, and joins the two that never had it.
void expect_no_majority_with_a_forgetful_witness(void (Member::*stop)()) {
  Settled fleet(5);
  const RecordFiles::Record backup = fleet[2].disk.record();
  fleet.isolate({3, 4});
  ASSERT_TRUE(fleet.decides(0));
  (fleet[2].*stop)();
  fleet[2].disk.restore(backup);
  fleet.heal();
  fleet.isolate({0, 1});
  fleet[2].start();
  EXPECT_FALSE(fleet.confirms_latest(3));
  EXPECT_FALSE(fleet.decides(3));
  fleet.heal();
  EXPECT_TRUE(fleet.settle());
}

TEST(RecordKeepers, AWitnessThatBootsFromAnOldDiskMakesNoMajority) {
  expect_no_majority_with_a_forgetful_witness(&Member::lose_power);
}

TEST(RecordKeepers, NorDoesOneWhoseRunFolderOutlastsItsDisk) {
  expect_no_majority_with_a_forgetful_witness(&Member::kill);
}

TEST(RecordKeepers, RestartedAgentsKeepTheirLives) {
  Settled fleet(5);
  fleet.switch_off({3, 4});
  for (const std::size_t index : {0, 1, 2}) fleet[index].kill();
  fleet.switch_on({0, 1, 2});
  EXPECT_TRUE(fleet[0].keeper->is_named());
  EXPECT_TRUE(fleet.decides(1));
}

TEST(RecordKeepers, AnAgentKnowsThatItsRecordHasGoneBack) {
  Settled fleet(7);
  fleet[6].is_disk_failing = true;
  ASSERT_TRUE(fleet.decides(6));
  fleet.timeline.run_for(kSecond);
  EXPECT_EQ(fleet[6].warnings, std::vector<std::string>{"the disk refused"});
  fleet.isolate({6});
  fleet[6].kill();
  fleet[6].disk.restore(fleet[6].disk.backups().back());
  fleet[6].start();
  EXPECT_TRUE(fleet[6].keeper->has_regressed());
  fleet.heal();
  EXPECT_TRUE(fleet.run_until([&] { return !fleet[6].keeper->has_regressed(); }));
}

TEST(RecordKeepers, NobodyWaitsForEntriesThatEveryWitnessHasLost) {
  Settled fleet(7);
  fleet.timeline.run_for(10 * kSecond);
  const Indices others{0, 1, 2, 3, 4, 5};
  std::vector<RecordFiles> earlier;
  earlier.reserve(fleet.members.size());
  for (const Member& member : fleet.members) earlier.push_back(member.disk);
  fleet[6].is_disk_failing = true;
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(fleet.decides(6));
  fleet[6].kill();
  fleet[6].is_disk_failing = false;
  fleet.switch_off(others);
  for (Member& member : fleet.members) member.disk.restore(earlier[member.index].backups().back());
  fleet.switch_on(others);
  fleet[6].start();
  ASSERT_TRUE(fleet[6].keeper->has_regressed());
  EXPECT_TRUE(fleet.run_until([&] { return !fleet[6].keeper->has_regressed(); }));
}

TEST(RecordKeepers, AnEntryThatOnlyItsDeadLeaderKnewIsFoundAgain) {
  Settled fleet(5);
  for (const Member& other : fleet.members) fleet.cut(fleet[0], other, true);
  ASSERT_EQ(fleet.propose(0, AddWorker{make_worker(9, 0)}).kind, made);
  fleet.switch_off({0});
  ASSERT_EQ(fleet[3].record().workers.find("w9"), nullptr);
  ASSERT_TRUE(fleet.confirms_latest(3));
  EXPECT_NE(fleet[3].record().workers.find("w9"), nullptr);
}

TEST(RecordKeepers, AfterABlackoutEveryWitnessMustAnswerOrBeWrittenOff) {
  Settled fleet(make_fleet(6, 1));
  fleet.switch_off({0, 1, 2, 3, 4, 5});
  fleet.switch_on({0, 1, 2, 3, 5});
  EXPECT_FALSE(fleet.decides(0));
  EXPECT_FALSE(fleet.confirms_latest(0));
  EXPECT_EQ(fleet.propose(5, fleet.write_off(4)).kind, made);
  EXPECT_TRUE(fleet.settle());
  EXPECT_TRUE(fleet.seats({0, 1, 2, 3, 5}));
}

TEST(RecordKeepers, TwoEmptyWitnessesNeedAnOperatorOnlyAmongThreeEvenAfterABlackout) {
  for (const std::size_t machines : {3, 4, 5}) {
    Settled fleet(machines);
    ASSERT_EQ(fleet.propose(2, AddWorker{make_worker(9, 0)}).kind, made);
    fleet.timeline.run_for(kSecond);
    for (Member& member : fleet.members) member.lose_power();
    fleet.empty({0, 1});
    for (Member& member : fleet.members) member.start();
    if (machines == 3) {
      ASSERT_FALSE(fleet.settle());
      EXPECT_TRUE(fleet.has_warned_of("hearsay fleet recover"));
      ASSERT_TRUE(fleet[2].keeper->recover());
    }
    ASSERT_TRUE(fleet.settle()) << machines;
    EXPECT_NE(fleet[0].record().workers.find("w9"), nullptr);
  }
}

TEST(RecordKeepers, ThreeEmptyWitnessesNeedARecovery) {
  Settled fleet(7);
  fleet.empty({0, 1, 2});
  EXPECT_FALSE(fleet.decides(6));
  EXPECT_TRUE(fleet.has_warned_of("hearsay fleet recover"));
  ASSERT_TRUE(fleet[6].keeper->recover());
  ASSERT_TRUE(fleet.settle());
  EXPECT_GT(fleet[0].record().entry, kLineageSpan);
  EXPECT_TRUE(fleet[0].record().workers.find("w1")->set.is_scattered());
  EXPECT_TRUE(fleet.decides(0));
}

TEST(RecordKeepers, WitnessesThatWereGivenUpFollowTheNewLineageWhenTheyReturn) {
  Settled fleet(7);
  fleet.isolate({0, 1, 2});
  ASSERT_TRUE(fleet.decides(0));
  ASSERT_TRUE(fleet[5].keeper->recover());
  ASSERT_TRUE(fleet.seats({3, 4, 5, 6}));
  EXPECT_TRUE(fleet.decides(3));
  fleet.heal();
  ASSERT_TRUE(fleet.settle());
  EXPECT_TRUE(fleet.seats({0, 1, 2, 3, 4}));
  EXPECT_GT(fleet[0].record().entry, kLineageSpan);
}

TEST(RecordKeepers, WhatARecoveryMissedComesBackWithAMachineThatHadIt) {
  Settled fleet(7);
  fleet.isolate({5, 6});
  EditWorker move{1, make_worker(2, 1)};
  move.worker.moves = 1;
  for (const RecordChange& change :
       std::vector<RecordChange>{AddMachine{make_machine(7)}, AddWorker{make_worker(7, 7)}, move})
    ASSERT_EQ(fleet.propose(0, change).kind, made);
  ASSERT_TRUE(fleet[5].keeper->recover());
  ASSERT_TRUE(fleet.seats({5, 6}));
  fleet.heal();
  const FleetRecord& record = fleet[5].record();
  ASSERT_TRUE(fleet.run_until([&] { return record.workers.find("w2")->machine == 1; }));
  EXPECT_TRUE(record.is_held(*record.workers.find("w2")));
  EXPECT_EQ(record.workers.lowest_free_id(), 8);
  EXPECT_TRUE(fleet.has_warned_of("recovered without 3"));
}

TEST(RecordKeepers, ADiskFromAnotherHistoryIsReportedAndNotFollowed) {
  Settled fleet(6);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(fleet.decides(5));
  fleet.timeline.run_for(kSecond);
  fleet.switch_off({5});
  fleet.empty({0, 1, 2, 3, 4});
  ASSERT_TRUE(fleet.settle());
  fleet.switch_on({5});
  EXPECT_FALSE(fleet.settle());
  EXPECT_EQ(fleet[0].keeper->rivals(), 1);
  EXPECT_TRUE(fleet.has_warned_of("machine m5 has a fleet record with another history"));
  ASSERT_TRUE(fleet[0].keeper->recover());
  EXPECT_TRUE(fleet.settle());
  EXPECT_EQ(fleet[0].keeper->rivals() + fleet[5].keeper->rivals(), 0);
}

void expect_abandoned_branch_not_to_pass(Level level) {
  RecordTuning tuning;
  tuning.levels.founding = level;
  Settled fleet(make_fleet(3, 3), tuning);
  const auto back_up = [&] {
    fleet.timeline.run_for(kSecond);
    return std::array{fleet[0].disk.record(), fleet[1].disk.record(), fleet[2].disk.record()};
  };
  const auto restore = [&](const auto& backups, const Indices& indices) {
    fleet.switch_off(indices);
    for (const std::size_t index : indices) fleet[index].disk.restore(backups[index]);
    fleet.switch_on(indices);
    fleet.timeline.run_for(2 * kSecond);
  };
  const auto early = back_up();
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(fleet.decides(0));
  const auto abandoned = back_up();
  restore(early, {0, 1, 2});
  ASSERT_TRUE(fleet.decides(0));
  restore(abandoned, {0, 1});
  EXPECT_FALSE(fleet.confirms_latest(0));
  EXPECT_TRUE(fleet.has_warned_of("another history"));
  ASSERT_TRUE(fleet[2].keeper->recover());
  EXPECT_TRUE(fleet.settle());
}

TEST(RecordKeepers, TwoDisksOfAnAbandonedBranchDoNotPassForTheLatest) {
  expect_abandoned_branch_not_to_pass(kLevel9);
}

// Only what a snapshot has can then show it.
TEST(RecordKeepers, TwoDisksOfAnAbandonedBranchDoNotPassWithoutSeams) {
  expect_abandoned_branch_not_to_pass(kLevel8);
}

TEST(RecordKeepers, ThreeMachinesAllAgreeToAFourth) {
  Settled fleet(3);
  fleet.switch_off({2});
  EXPECT_EQ(fleet.propose(1, AddMachine{make_machine(3)}).refusal.cause,
            ChangeRefusal::Cause::out_of_reach);
  EXPECT_TRUE(fleet.decides(0));
  EXPECT_TRUE(fleet.confirms_latest(0));
  EXPECT_EQ(fleet[0].record().machines.size(), 3);
  fleet.switch_on({2});
  fleet.propose(1, AddMachine{make_machine(3)});
  EXPECT_EQ(fleet[1].record().machines.size(), 4);
}

TEST(WitnessSeats, AreFilledUpToFive) {
  EXPECT_TRUE(Settled(with_witnesses(7, 1)).seats({0, 1, 2, 3, 4}));
}

TEST(WitnessSeats, PassFromAnAbsentWitnessToItsZoneAndBack) {
  Fleet file = make_fleet(9, 1);
  for (MachineEntry& machine : file.machines) machine.zone = std::to_string(machine.id % 3);
  Settled fleet(file);
  fleet.switch_off({2});
  EXPECT_FALSE(fleet.run_until([&] { return fleet[0].record().seated != 1; }, 55 * kSecond));
  EXPECT_TRUE(fleet.seats({0, 1, 3, 4, 5}));
  fleet.switch_on({2});
  EXPECT_TRUE(fleet.seats({0, 1, 2, 3, 4}));
}

TEST(WitnessSeats, PassFromAWitnessWhoseDiskFailsOrHangsAndBack) {
  Settled fleet(7);
  fleet[0].is_disk_failing = true;
  fleet[1].disk_latency = 1000 * kSecond;
  ASSERT_TRUE(fleet.decides(2));
  EXPECT_TRUE(fleet.seats({2, 3, 4, 5, 6}, 70 * kSecond));
  fleet[0].is_disk_failing = false;
  EXPECT_TRUE(fleet.seats({0, 2, 3, 4, 5}));
  EXPECT_TRUE(fleet.settle());
}

TEST(WitnessSeats, GoToLastingMachinesFirst) {
  Fleet file = with_witnesses(7, 3);
  file.machines[3].short_lived = true;
  Settled fleet(file);
  EXPECT_TRUE(fleet.seats({0, 1, 2, 4, 5}));
  fleet.propose(0, fleet.edit_of(4, [](MachineEntry& machine) { machine.short_lived = true; }));
  EXPECT_TRUE(fleet.seats({0, 1, 2, 5, 6}));
}

TEST(WitnessSeats, OutlastEveryFirstWitness) {
  Settled fleet(10);
  for (const Indices& dying : {Indices{0, 1}, Indices{2, 3}, Indices{4}}) {
    fleet.switch_off(dying);
    fleet.timeline.run_for(70 * kSecond);
  }
  EXPECT_EQ(fleet[9].record().witnesses, (MachineList{5, 6, 7, 8, 9}));
  EXPECT_TRUE(fleet.decides(9));
}

TEST(WitnessSeats, AreNeverGivenUpWithoutASuccessor) {
  Settled fleet(5);
  fleet.switch_off({3, 4});
  fleet.timeline.run_for(200 * kSecond);
  EXPECT_EQ(fleet[0].record().witnesses.size(), 5);
}

TEST(WitnessSeats, FollowAFleetThatShrinksToOne) {
  Settled fleet(make_fleet(5, 1));
  for (MachineList left{0, 1, 2, 3, 4}; left.size() > 1;) {
    const MachineId last = left.extract(*left.rbegin()).value();
    const auto retire = [](MachineEntry& machine) { machine.retired = true; };
    ASSERT_EQ(fleet.propose(0, fleet.edit_of(last, retire)).kind, made);
    ASSERT_TRUE(fleet.seats(left));
    fleet.switch_off({last});
  }
  EXPECT_TRUE(fleet.decides(0));
}

TEST(RecordKeepers, AnEmptyMachineCatchesUpWithALargeRecordThatTakesAThousandChangesASecond) {
  Fleet file = make_fleet(12, 8000);
  Settled fleet(file);
  fleet.longest_delay = 20 * kMillisecond;
  fleet.bytes_sent = 0;
  std::size_t done = 0;
  for (WorkerId id = 0; id < 5000; ++id) {
    if (id == 1000) fleet.empty({11});
    EditWorker edit{1, file.workers[id]};
    edit.worker.optional = true;
    fleet[id % 11].keeper->propose(edit, fleet.timeline.now() + kSecond,
                                   [&](const auto& end) { done += end.kind == made ? 1 : 0; });
    fleet.timeline.run_for(kMillisecond);
  }
  EXPECT_TRUE(fleet[11].keeper->is_named());
  fleet.timeline.run_for(kSecond);
  EXPECT_EQ(done, 5000);
  EXPECT_EQ(fleet[11].record(), fleet[0].record());
  EXPECT_LT(fleet.bytes_sent / 5000 / 12, 100) << "bytes for each change and machine";
}

}  // namespace
}  // namespace hearsay::sim
