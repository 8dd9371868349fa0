// What a recovery lacked, and what comes of it when the machines that had it return.
#include "protocol/record/given_record.hpp"
#include "record/settled.hpp"

namespace hearsay::sim {
namespace {

using enum ChangeOutcome::Kind;

// Machines 0 and 1 miss what the other three decide, and are recovered while those are off.
class StaleRecovery : public testing::Test {
 protected:
  explicit StaleRecovery(std::size_t machines = 5) : fleet(make_fleet(machines, 1)) {}

  void make(std::size_t by, const RecordChange& change) {
    const ChangeOutcome outcome = fleet.propose(by, change);
    EXPECT_EQ(outcome.kind, made) << outcome.refusal.reason;
  }
  RecordedWorker worker(const std::string& name, std::size_t at = 0) {
    const RecordedWorker* found = fleet[at].record().workers.find(name);
    EXPECT_NE(found, nullptr) << name;
    return found != nullptr ? *found : RecordedWorker();
  }
  RecordedWorker join(const std::string& name, MachineId machine, std::size_t by) {
    make(by, AddWorker{{.joined = true, .name = name, .machine = machine}, true});
    return worker(name, by);
  }
  void move(const std::string& name, MachineId to) {
    EditWorker edit{worker(name, to).revision, worker(name, to).as_listed(), true};
    edit.worker.machine = to;
    ++edit.worker.moves;
    make(to, edit);
  }
  void retire(const std::string& name, std::size_t by) {
    make(by, RetireWorker{worker(name, by).id, worker(name, by).revision, std::nullopt});
    make(by, RestIds{fleet[by].record().entry});
  }
  void give_set(const std::string& name, bool has_writer = true) {
    ReplaceSet change{worker(name).id, worker(name).set.term, {}, {}, worker(name).moves};
    const RecordedMachine& home = *fleet[0].record().machines.find(worker(name).machine);
    if (has_writer) change.writer = {home.id, home.admitted};
    for (const RecordedMachine& machine : fleet[0].record().machines) {
      if (machine.admitted != 0) change.members.push_back({machine.id, machine.admitted});
    }
    make(0, change);
  }
  void fall_behind() {
    fleet.timeline.run_for(kSecond);
    fleet.switch_off({0, 1});
  }
  void recover() {
    fleet.timeline.run_for(kSecond);
    fleet.switch_off({2, 3, 4});
    fleet.switch_on({0, 1});
    fleet.timeline.run_for(kSecond);
    EXPECT_TRUE(fleet[0].keeper->recover());
    fleet.timeline.run_for(kSecond);
  }
  void bring_back(const Indices& machines = {2, 3, 4}) {
    fleet.switch_on(machines);
    fleet.timeline.run_for(10 * kSecond);
    EXPECT_TRUE(fleet.is_settled());
  }
  void expect_back(const RecordedWorker& lost) {
    const RecordedWorker back = worker(lost.name);
    EXPECT_FALSE(back.retired);
    EXPECT_EQ(back.owner, lost.owner);
    EXPECT_TRUE(back.set.is_scattered());
    EXPECT_LE(back.first_moves, lost.first_moves) << "or its versions would be bygone";
  }

  Settled fleet;
};

TEST_F(StaleRecovery, ALostWorkerWhoseIdHasJustBeenTakenGetsAnother) {
  fall_behind();
  const RecordedWorker lost = join("late", 2, 2);
  recover();
  ASSERT_EQ(join("other", 0, 0).id, lost.id);
  bring_back();
  expect_back(lost);
  EXPECT_FALSE(fleet[0].record().awaits_lost_changes());
}

TEST_F(StaleRecovery, ALostWorkerIsNotTakenForAnEarlierOwnerOfItsId) {
  fall_behind();
  const RecordedWorker lost = join("late", 2, 2);
  recover();
  for (const char* name : {"first", "second"}) {
    ASSERT_EQ(join(name, 0, 0).id, lost.id);
    retire(name, 0);
  }
  fleet.timeline.run_for(5 * kSecond);
  bring_back();
  expect_back(lost);
}

TEST_F(StaleRecovery, AWorkerThatHasRetiredSinceStaysAway) {
  const RecordedWorker gone = join("gone", 2, 2);
  fall_behind();
  recover();
  retire("gone", 0);
  ASSERT_EQ(join("heir", 0, 0).id, gone.id);
  bring_back();
  EXPECT_EQ(fleet[0].record().workers.find("gone"), nullptr);
}

TEST_F(StaleRecovery, ThePastOutlastsABootBeforeItIsAbsorbed) {
  fall_behind();
  const RecordedWorker lost = join("late", 2, 2);
  recover();
  fleet[1].kill();
  fleet.switch_on({2, 3, 4});
  fleet.timeline.run_for(kSecond);
  ASSERT_GT(fleet[2].record().entry, kLineageSpan);
  fleet.switch_off({2, 3, 4});
  fleet.timeline.run_for(5 * kSecond);
  bring_back({1, 2, 3, 4});
  expect_back(lost);
}

TEST_F(StaleRecovery, ALostWorkerOutlastsItsWrittenOffMachine) {
  fall_behind();
  const RecordedWorker joined = join("late", 2, 2);
  make(2, AddWorker{make_worker(7, 2)});
  const RecordedWorker listed = worker("w7", 2);
  recover();
  make(0, fleet.write_off(2));
  fleet.timeline.run_for(5 * kSecond);
  bring_back({3, 4});
  expect_back(joined);
  expect_back(listed);
  EXPECT_GT(worker("w7").moves, listed.moves);
}

TEST_F(StaleRecovery, ANamesakeThatHasSavedNothingGivesWay) {
  fall_behind();
  const RecordedWorker aux = join("aux", 2, 2);
  const RecordedWorker lost = join("job", 2, 2);
  recover();
  join("job", 0, 0);
  bring_back();
  expect_back(aux);
  expect_back(lost);
}

TEST_F(StaleRecovery, SoDoesOneWhoseEmptySetHasBeenNamed) {
  fall_behind();
  const RecordedWorker lost = join("job", 2, 2);
  recover();
  fleet.empty({2});
  ASSERT_TRUE(fleet.settle());
  join("job", 0, 0);
  give_set("job", false);
  bring_back({3, 4});
  expect_back(lost);
}

TEST_F(StaleRecovery, SoDoesOneThatHadRetired) {
  join("job", 2, 2);
  fall_behind();
  retire("job", 2);
  join("aux", 2, 2);
  const RecordedWorker lost = join("job", 2, 2);
  recover();
  bring_back();
  expect_back(lost);
}

TEST_F(StaleRecovery, ANamesakeThatMayHaveSavedStays) {
  fall_behind();
  join("aux", 2, 2);
  join("job", 2, 2);
  recover();
  fleet.empty({2});
  ASSERT_TRUE(fleet.settle());
  const RecordedWorker later = join("job", 0, 0);
  give_set("job");
  ASSERT_TRUE(fleet[0].keeper->recover());
  fleet.timeline.run_for(kSecond);
  bring_back({3, 4});
  expect_back(later);
  EXPECT_TRUE(fleet.has_warned_of("worker job, which the recovery lacked, cannot come back"));
}

TEST_F(StaleRecovery, ALostMoveIsOutrankedThoughAnotherHasItsCount) {
  join("job", 2, 2);
  fall_behind();
  move("job", 3);
  recover();
  move("job", 0);
  bring_back();
  EXPECT_EQ(worker("job").machine, 0);
  EXPECT_EQ(worker("job").moves, 2U);
}

TEST_F(StaleRecovery, AKeeperThatWasNotAskedHasASetReadAgainUnlessItsWorkerHasSaved) {
  for (const char* name : {"idle", "busy"}) join(name, 0, 2);
  fall_behind();
  for (const char* name : {"idle", "busy"}) {
    ReplaceSet change{worker(name, 2).id, 0};
    for (const MachineId id : {2, 3, 4})
      change.members.push_back({id, fleet[2].record().machines.find(id)->admitted});
    make(2, change);
  }
  recover();
  fleet.empty({2});
  ASSERT_TRUE(fleet.settle());
  give_set("w0", false);
  give_set("idle", false);
  give_set("busy");
  bring_back({3, 4});
  EXPECT_TRUE(worker("idle").set.is_scattered());
  EXPECT_FALSE(worker("busy").set.is_scattered());
  EXPECT_FALSE(worker("w0").set.is_scattered());
}

// Machine 2 comes back empty and retires. Then machines 3 and 4 return with copies.
class RetiredSince : public StaleRecovery {
 protected:
  bool is_asked_again(bool is_still_needed) {
    join("idle", 0, 2);
    fall_behind();
    ReplaceSet change{worker("idle", 2).id, 0};
    for (const MachineId id : {2, 3, 4})
      change.members.push_back({id, fleet[2].record().machines.find(id)->admitted});
    make(2, change);
    recover();
    fleet.empty({2, 5});
    EXPECT_TRUE(fleet.settle());
    const RecordedMachine leaver = *fleet[0].record().machines.find(2);
    EditMachine edit{leaver.revision, leaver.as_listed()};
    edit.machine.retired = true;
    edit.machine.witness = false;
    make(0, edit);
    for (const char* name : {"idle", "w0"}) {
      if (name == std::string("w0") && is_still_needed) continue;
      ReplaceSet named{worker(name).id, worker(name).set.term};
      for (const MachineId id : {0, 1, 5})
        named.members.push_back({id, fleet[0].record().machines.find(id)->admitted});
      make(0, named);
    }
    bring_back({3, 4});
    EXPECT_TRUE(worker("idle").set.is_scattered());
    EXPECT_TRUE(fleet[0].record().includes(worker("idle").set, 3));
    return fleet[0].record().is_in_any_set(2);
  }

  RetiredSince() : StaleRecovery(6) {}
};

TEST_F(RetiredSince, AMachineThatWasSafeToStopIsNotNeededAgain) {
  EXPECT_FALSE(is_asked_again(false));
}

TEST_F(RetiredSince, OneThatAnotherSetStillNeedsIsKept) { EXPECT_TRUE(is_asked_again(true)); }

class LostMove : public StaleRecovery {
 protected:
  void stage(bool has_saved_since) {
    join("job", 0, 2);
    fall_behind();
    move("job", 3);
    recover();
    fleet.empty({2});
    ASSERT_TRUE(fleet.settle());
    give_set("job", has_saved_since);
    fleet.switch_on({3});
    fleet.timeline.run_for(3 * kSecond);
  }
};

TEST_F(LostMove, IsMadeAgainIfNothingHasBeenSavedSince) {
  stage(false);
  EXPECT_EQ(worker("job").machine, 3);
  EXPECT_FALSE(fleet[3].keeper->has_past());
}

TEST_F(LostMove, IsOtherwiseOnlyOutrankedOnceItsCopiesAreGone) {
  stage(true);
  fleet[3].kill();
  fleet[3].start();
  RecordService& record = *fleet[3].keeper;
  ASSERT_EQ(record.overtaken_stays().size(), 1U);
  EXPECT_EQ(record.overtaken_stays()[0].first, first_incarnation_of(1));
  EXPECT_EQ(record.overtaken_stays()[0].end, first_incarnation_of(2));
  const auto has_no_past = [&] {
    record.note_overtaken_gone();
    return !record.has_past();
  };
  ASSERT_TRUE(fleet.run_until(has_no_past));
  EXPECT_EQ(worker("job").machine, 0);
  EXPECT_EQ(worker("job").moves, 2U);
}

TEST_F(StaleRecovery, ALostWorkerFollowsItsMachineToANewId) {
  fall_behind();
  make(2, AddMachine{{.name = "j", .joined = true}, true});
  const RecordedWorker lost = join("late", 5, 2);
  recover();
  make(0, AddMachine{{.name = "k", .joined = true}, true});
  bring_back();
  expect_back(lost);
  const FleetRecord& record = fleet[0].record();
  EXPECT_EQ(record.machines.find(worker("late").machine)->name, "j");
  EXPECT_TRUE(record.includes(worker("late").set, worker("late").machine));
}

// Machine 0 recovers alone. Machine 1 knows of a `job` that the rest have since seen retire.
class MiddlingRecord : public StaleRecovery {
 protected:
  RecordedWorker stage(const std::string& heir) {
    fleet.switch_off({0});
    join("job", 2, 2);
    fleet.timeline.run_for(kSecond);
    fleet.switch_off({1});
    retire("job", 2);
    RecordedWorker lost = join(heir, 2, 2);
    fleet.timeline.run_for(kSecond);
    fleet.switch_off({2, 3, 4});
    fleet.switch_on({0});
    EXPECT_TRUE(fleet[0].keeper->recover());
    fleet.timeline.run_for(kSecond);
    return lost;
  }
};

TEST_F(MiddlingRecord, OustsNobodyIfItReturnsFirst) {
  const RecordedWorker lost = stage("job");
  bring_back({1});
  bring_back();
  expect_back(lost);
}

TEST_F(MiddlingRecord, RevivesNobodyIfItReturnsLast) {
  stage("other");
  bring_back();
  bring_back({1});
  EXPECT_EQ(fleet[0].record().workers.find("job"), nullptr);
}

TEST(Recoveries, OfAJoinerAloneGoOnAfterItsBootOnceTheOthersAreBack) {
  Settled fleet(5);
  fleet[4].listed = {4};
  fleet[4].has_joinable_file = true;
  fleet.switch_off({0, 1, 2, 3});
  ASSERT_TRUE(fleet[4].keeper->recover());
  fleet.timeline.run_for(kSecond);
  fleet.switch_off({4});
  fleet.switch_on({0, 1, 2, 3, 4});
  EXPECT_TRUE(fleet.settle());
}

TEST(Recoveries, KeepAJoinThatEveryDiskHasOnlyAsAVote) {
  Settled fleet(2);
  for (Member& member : fleet.members) member.least_disk_latency = 50 * kMillisecond;
  ASSERT_EQ(fleet.propose(0, AddWorker{{.joined = true, .name = "first"}, true}).kind, made);
  fleet.switch_off({0, 1});
  fleet.switch_on({0, 1});
  ASSERT_EQ(fleet[0].record().workers.find("first"), nullptr);
  ASSERT_EQ(fleet[1].record().workers.find("first"), nullptr);
  ASSERT_TRUE(fleet[0].keeper->recover());
  fleet.timeline.run_for(2 * kSecond);
  EXPECT_NE(fleet[0].record().workers.find("first"), nullptr);
}

TEST(Foundings, AnOldOnesRecoveryDoesNotOutrankANewOne) {
  Settled fleet(6);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(fleet[0].keeper->recover());
    fleet.timeline.run_for(2 * kSecond);
  }
  fleet.switch_off({5});
  fleet.empty({0, 1, 2, 3, 4});
  ASSERT_TRUE(fleet.settle());
  ASSERT_EQ(fleet.propose(0, AddWorker{make_worker(9, 0)}).kind, made);
  fleet.switch_on({5});
  EXPECT_FALSE(fleet.settle());
  EXPECT_LT(fleet[0].record().entry, kLineageSpan);
  ASSERT_TRUE(fleet[0].keeper->recover());
  EXPECT_TRUE(fleet.settle());
  EXPECT_NE(fleet[5].record().workers.find("w9"), nullptr);
}

// Machine 5 keeps its disk while the others found the fleet again, and then is overruled.
class Refounding : public StaleRecovery {
 protected:
  void give_w0_a_set() {
    ReplaceSet change{0, 0};
    for (const MachineId id : {0, 1, 2})
      change.members.push_back({id, fleet[0].record().machines.find(id)->admitted});
    make(0, change);
  }
  bool is_followed(bool had_moved, bool has_saved_since, bool had_set = true) {
    if (had_set) give_w0_a_set();
    if (had_moved) move("w0", 5);
    fleet.timeline.run_for(kSecond);
    fleet.switch_off({5});
    fleet.empty({0, 1, 2, 3, 4});
    EXPECT_TRUE(fleet.settle());
    if (has_saved_since) give_w0_a_set();
    fleet.switch_on({5});
    fleet.timeline.run_for(kSecond);
    EXPECT_TRUE(fleet[0].keeper->recover());
    fleet.timeline.run_for(5 * kSecond);
    return fleet[5].record().lineage == fleet[0].record().lineage;
  }

  // As when machine 5 joins through machine 0, and is given this id.
  Result<> welcome(MachineId id) {
    consensus::StoredRecord stored;
    stored.record = fleet[5].record();
    MachineEntry self = *fleet.file.machine(5);
    self.id = id;
    return consensus::take_given_record(stored, fleet[0].record(), self);
  }

  Refounding() : StaleRecovery(6) {}
};

TEST_F(Refounding, ADiskThatCouldBuryALaterSaveStaysOut) {
  EXPECT_FALSE(is_followed(true, true));
  EXPECT_NE(fleet[5].keeper->conflict().value_or(Error()).detail.find("state of w0 "),
            std::string::npos);
}

TEST_F(Refounding, ADiskComesBackIfItsWorkerHadNotMoved) { EXPECT_TRUE(is_followed(false, true)); }

// The recovery may lack the set, as after a power loss.
TEST_F(Refounding, ADiskStaysOutThoughTheRecordShowsNoSave) {
  EXPECT_FALSE(is_followed(true, false));
}

// It may have a version that was never saved.
TEST_F(Refounding, ADiskStaysOutThoughItsOwnRecordShowsNoSave) {
  EXPECT_FALSE(is_followed(true, true, false));
}

TEST_F(Refounding, SuchADiskStaysOutIfItsMachineJoins) {
  ASSERT_FALSE(is_followed(true, true));
  const Result<> taken = welcome(5);
  ASSERT_FALSE(taken);
  EXPECT_EQ(taken.error().code, Errc::superseded);
}

TEST_F(Refounding, ADiskThatIsNotOverruledJoinsOnlyUnderItsOwnId) {
  fleet.switch_off({5});
  fleet.empty({0, 1, 2, 3, 4});
  ASSERT_TRUE(fleet.settle());
  fleet.switch_on({5});
  EXPECT_TRUE(welcome(5));
  EXPECT_FALSE(welcome(4));
  EXPECT_FALSE(welcome(6));
}

TEST_F(Refounding, ARivalOutlastsThePauseBetweenItsLinks) {
  fleet.switch_off({5});
  fleet.empty({0, 1, 2, 3, 4});
  ASSERT_TRUE(fleet.settle());
  fleet.switch_on({5});
  fleet.timeline.run_for(kSecond);
  ASSERT_EQ(fleet[0].keeper->rivals(), 1U);
  fleet.switch_off({5});
  fleet.timeline.run_for(kSecond);
  EXPECT_EQ(fleet[0].keeper->rivals(), 1U);
  fleet.timeline.run_for(2 * kSecond);
  EXPECT_EQ(fleet[0].keeper->rivals(), 0U);
}

TEST(Branches, OneThatOnlyChangedAWorkerDoesNotGiveWayInSilence) {
  Settled fleet(6);
  const Indices witnesses{0, 1, 2, 3, 4};
  std::map<std::size_t, RecordFiles::Record> backups;
  for (const std::size_t index : witnesses) backups.emplace(index, fleet[index].disk.record());
  EditWorker edit{1, fleet.file.workers[0]};
  edit.worker.optional = true;
  ASSERT_EQ(fleet.propose(5, edit).kind, made);
  fleet.isolate({5});
  fleet.switch_off(witnesses);
  for (const auto& [index, backup] : backups) fleet[index].disk.restore(backup);
  // After the second boot, none has the entries that would show where the two parted.
  for (int boots = 0; boots < 2; ++boots) {
    fleet.switch_off(witnesses);
    fleet.switch_on(witnesses);
    for (int count = 0; count < 3; ++count) ASSERT_TRUE(fleet.decides(0));
  }
  fleet.heal();
  EXPECT_FALSE(fleet.settle());
  EXPECT_TRUE(fleet.has_warned_of("another history"));
}

TEST(Foundings, AnUpgradeIsKnownThoughEveryWitnessIsNew) {
  Fleet file = make_fleet(5, 1);
  file.machines[1].witness = file.machines[2].witness = false;
  Chamber fleet(file);
  for (const std::size_t old : {1, 2}) {
    fleet[old].lose_power();
    fleet[old].has_strays = true;
    fleet[old].start();
  }
  ASSERT_TRUE(fleet.settle());
  EXPECT_TRUE(fleet[0].record().workers.find("w0")->set.is_scattered());
}

TEST(Foundings, AReplacedMachineBeginsNoHistoryWithTwoEmptyDisks) {
  Settled fleet(make_fleet(3, 1));
  fleet.switch_off({2});
  ASSERT_EQ(fleet.propose(0, retirement_of(*fleet[0].record().machines.find(2))).kind, made);
  fleet[1].listed = {0, 1};
  fleet.empty({0, 1});
  fleet.switch_on({2});
  fleet.timeline.run_for(kSecond);
  EXPECT_FALSE(fleet.confirms_latest(0));
  EXPECT_FALSE(fleet.decides(2));
}

}  // namespace
}  // namespace hearsay::sim
