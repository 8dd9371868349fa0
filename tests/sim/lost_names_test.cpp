// A recovery from a record that lacks a worker, whose saved state is on the machines that are off.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::lost_names_test {
namespace {

class LostName : public SavedAmong<7, 5, 7> {
 protected:
  static constexpr WorkerId kId = 7;

  static Fleet adding(const std::string& name, MachineId machine) {
    Fleet file = first_file();
    file.workers.push_back({.id = kId, .name = name, .machine = machine});
    return file;
  }
  void SetUp() override {
    Saved::SetUp();
    rig.workers.resize(kId + 1);
    power_off(rest);
    give(adding("missed", 1), knowers);
    ASSERT_TRUE(opens_on(kId, 1));
    publish_and_wait(kId, "of missed");
    rig.run_for(kSecond);
    power_off(knowers);
    for (const std::size_t machine : rest) boot(machine);
    rig.run_for(3 * kSecond);
    recover_on(3);
    rig.run_for(10 * kSecond);
  }
  void bring_back_the_knowers() {
    for (const std::size_t machine : knowers) boot(machine);
    rig.run_for(10 * kSecond);
    for (const std::size_t machine : knowers)
      ASSERT_GT(metrics(machine).record_entry, kLineageSpan);
  }
  void expect_state(const std::string& name, std::string_view expected) {
    for (const std::size_t asker : {0, 3}) {
      const WorkerEntry* worker = rig.computers[asker].in_force().worker(name);
      ASSERT_NE(worker, nullptr) << name;
      const State state = fetch(asker, worker->id);
      EXPECT_EQ(as_text(state.bytes), expected);
      EXPECT_FALSE(state.out_of_reach || state.newer.known()) << name;
    }
  }

  const Machines knowers{0, 1, 2};
  const Machines rest{3, 4, 5, 6};
};

TEST_F(LostName, ComesBackWithItsState) {
  bring_back_the_knowers();
  expect_state("missed", "of missed");
}

TEST_F(LostName, IsNotCalledEmptyWhenAFileAddsItAgain) {
  give(adding("missed", 1), rest);
  rig.run_for(2 * kSecond);
  EXPECT_TRUE(fetch(3, kId).out_of_reach);
  bring_back_the_knowers();
  expect_state("missed", "of missed");
}

TEST_F(LostName, KeepsItsStateFromTheNextOwnerOfItsId) {
  give(adding("later", 3), rest);
  rig.run_for(2 * kSecond);
  bring_back_the_knowers();
  expect_state("later", "");
  expect_state("missed", "of missed");

  ASSERT_TRUE(opens_on(kId, 3));
  publish_and_wait(kId, "of later");
  power_off(knowers);
  power_off(rest);
  for (const std::size_t machine : rest) boot(machine);
  bring_back_the_knowers();
  expect_state("later", "of later");
  expect_state("missed", "of missed");
}

// A job joins and retires unknown to m3 and m4, from which the fleet is then recovered.
class LostRetirement : public JoinedAmong<5> {
 protected:
  void SetUp() override {
    Saved::SetUp();
    power_off({3, 4});
    ASSERT_TRUE(joins(1, "job"));
    retire(1, kJoiner);
    lost_line = record_of(1).workers.find(kJoiner)->as_listed();
    power_off({0, 1, 2});
    for (const std::size_t machine : {3, 4}) boot(machine);
    rig.run_for(3 * kSecond);
    recover_on(3);
    rig.run_for(5 * kSecond);
  }
  void give_its_id_to(const std::string& name) {
    ASSERT_TRUE(joins(3, name));
    ASSERT_EQ(rig.endpoint(kJoiner).public_id(), lost_line.public_id());
    close(kJoiner);
    for (const std::size_t machine : {0, 1, 2}) boot(machine);
    rig.run_for(10 * kSecond);
    ASSERT_TRUE(joins(1, name));
  }

  WorkerEntry lost_line;
};

TEST_F(LostRetirement, DoesNotEndTheWorkerThatNowHasTheId) {
  give_its_id_to("heir");
  const Stamp saved = publish_and_wait(kJoiner, "precious");
  for (const Computer& computer : rig.computers)
    EXPECT_TRUE(computer.view()->is_of(kJoiner, saved.incarnation)) << computer.index();
}

TEST_F(LostRetirement, InAFileSparesANamesakeThatItsOwnLineRetires) {
  give_its_id_to("job");
  const auto is_retired_by = [&](WorkerEntry line) {
    line.retired = true;
    Fleet file = first_file();
    file.workers.push_back(line);
    give(file, {1});
    rig.run_for(2 * kSecond);
    return record_of(3).workers.find(kJoiner)->retired;
  };
  EXPECT_FALSE(is_retired_by(lost_line));
  EXPECT_TRUE(is_retired_by(record_of(3).workers.find(kJoiner)->as_listed()));
}

// A recovered record that lacks a worker arrives while its first version waits for the disks.
class LostJoin : public JoinedAmong<5> {
 protected:
  void SetUp() override {
    Saved::SetUp();
    isolate(0);
    rig.run_for(3 * kSecond);
    recover_on(0);
    ASSERT_TRUE(joins(1, "job"));
    for (Computer& computer : rig.computers)
      computer.disk.hung_until = rig.timeline.now() + 800 * kMillisecond;
    // So that the worker is still lacking when its members have their copies.
    rig.computers[0].disk.failing = 1;
    version = rig.endpoint(kJoiner).publish(as_bytes("first"), rig.computers[1].now()).value();
    for (std::size_t other = 1; other < 5; ++other)
      rig.mend(rig.computers[0], rig.computers[other]);
    ASSERT_TRUE(rig.run_until([&] { return record_of(1).workers.find(kJoiner) == nullptr; },
                              700 * kMillisecond));
  }
  void expect_version_back() {
    rig.computers[0].disk.failing = 0;
    rig.run_for(10 * kSecond);
    expect_sure(0, kJoiner, version);
    EXPECT_EQ(fetch(0, kJoiner).copies, kSetSize);
    EXPECT_EQ(metrics(1).copies_unclaimed, 0);
  }

  Stamp version;
};

TEST_F(LostJoin, LeavesItsVersionUnclaimedUntilItIsMadeAgain) {
  rig.run_for(2 * kSecond);
  EXPECT_EQ(metrics(1).copies_unclaimed, 1);
  EXPECT_EQ(metrics(1).copies_kept, 0);
  expect_version_back();
}

TEST_F(LostJoin, LosesNoVersionIfItIsMadeAgainBeforeThatIsSynced) {
  rig.computers[1].disk.hung_until = rig.timeline.now() + 4 * kSecond;
  rig.computers[0].disk.failing = 0;
  ASSERT_TRUE(
      rig.run_until([&] { return record_of(1).workers.find(kJoiner) != nullptr; }, 3 * kSecond));
  expect_version_back();
}

// While the agents of m0, m1 and m5 are stopped, m6 is added, and takes the worker over. The fleet
// is then recovered from those three.
class LostStay : public JoinedAmong<6> {
 protected:
  static constexpr std::size_t kLate = 6;

  Stamp save_on(std::size_t machine, std::string_view state) {
    const auto is_here = [&] { return apply(machine, {Wish::take_over, FixedText<64>("job")}); };
    for (int tries = 0; tries < 50 && !is_here(); ++tries) rig.run_for(100 * kMillisecond);
    EXPECT_TRUE(joins(machine, "job"));
    rig.homes[kJoiner] = machine;
    return publish_and_wait(kJoiner, state);
  }
  void stop_the_survivors() {
    rig.run_for(kSecond);
    for (const std::size_t machine : survivors) rig.computers[machine].kill_agent();
  }
  Stamp save_in_the_lost_stay() {
    if (rig.workers[kJoiner]) close(kJoiner);
    rig.run_for(4 * kSecond);
    const Fleet grown = with_machines(first_file(), kLate + 1);
    give(grown, {2});
    start_added(grown);
    rig.run_for(5 * kSecond);
    return save_on(kLate, "before the loss");
  }
  void recover_without_it() {
    rig.run_for(kSecond);
    isolate(kLate);
    power_off(lost);
    give(first_file(), lost);
    for (const std::size_t machine : survivors) ASSERT_TRUE(rig.computers[machine].start_agent());
    rig.run_for(3 * kSecond);
    recover_on(*survivors.begin());
    for (const std::size_t machine : lost) {
      Disk& disk = rig.computers[machine].disk;
      disk.restore(disk.backups()[0]);
      disk.copies.replace({});
      boot(machine);
    }
    rig.run_for(8 * kSecond);
  }
  void let_it_return() {
    for (std::size_t other = 0; other < kLate; ++other)
      rig.mend(rig.computers[kLate], rig.computers[other]);
    rig.run_for(10 * kSecond);
  }
  void move_to(std::size_t machine) {
    const RecordedWorker& job = *record_of(0).workers.find(kJoiner);
    EditWorker edit{job.revision, job.as_listed()};
    edit.worker.machine = static_cast<MachineId>(machine);
    edit.worker.takes_over = false;
    ++edit.worker.moves;
    make(0, edit, 0);
  }
  // The worker stays open on m0. Its version is kept, but ranks lower, so it is not called saved.
  void expect_to_outlast_a_running_workers_version() {
    stop_the_survivors();
    const Stamp earlier = publish(kJoiner, "earlier");
    const StateWriter& state = rig.endpoint(kJoiner).state();
    const std::unique_ptr<WorkerProcess> running = std::move(rig.workers[kJoiner]);
    const Stamp saved = save_in_the_lost_stay();
    recover_without_it();
    EXPECT_EQ(fetch(1, kJoiner).copies, kSetSize);
    let_it_return();
    EXPECT_FALSE(state.is_copied(earlier));
    expect_sure(0, kJoiner, saved);
    EXPECT_EQ(fetch(0, kJoiner, earlier.incarnation).stamp, earlier);
  }

  Machines survivors{0, 1, 5};
  const Machines lost{2, 3, 4};
};

TEST_F(LostStay, IsNotOvertakenByAVersionThatWasLeftUnsavedBeforeIt) {
  save_on(0, "first");
  stop_the_survivors();
  publish(kJoiner, "never saved");
  const Stamp saved = save_in_the_lost_stay();
  recover_without_it();
  let_it_return();
  expect_sure(0, kJoiner, saved);
}

TEST_F(LostStay, IsNotOvertakenByWhatARunningWorkerPublishedBeforeIt) {
  save_on(0, "first");
  expect_to_outlast_a_running_workers_version();
}

TEST_F(LostStay, IsNotOvertakenByWhatWasPublishedBeforeItSinceAnEarlierRecovery) {
  save_on(0, "first");
  recover_on(0);
  rig.run_for(5 * kSecond);
  expect_to_outlast_a_running_workers_version();
}

TEST_F(LostStay, IsOvertakenByWhatIsPublishedSinceAndKeptAfterAnotherRecovery) {
  save_on(0, "first");
  stop_the_survivors();
  save_in_the_lost_stay();
  recover_without_it();
  ASSERT_TRUE(joins(0, "job"));
  rig.homes[kJoiner] = 0;
  rig.computers[0].kill_agent();
  const Stamp since = publish(kJoiner, "since");
  recover_on(1);
  rig.run_for(3 * kSecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(10 * kSecond);
  ASSERT_EQ(fetch(1, kJoiner).copies, kSetSize);
  let_it_return();
  expect_sure(0, kJoiner, since);
}

TEST_F(LostStay, OutranksNothingThatAWorkerWhichRanOnIsToldIsSaved) {
  save_on(0, "first");
  stop_the_survivors();
  std::unique_ptr<WorkerProcess> running = std::move(rig.workers[kJoiner]);
  save_in_the_lost_stay();
  survivors = {1, 5};
  recover_without_it();
  rig.workers[kJoiner] = std::move(running);
  rig.homes[kJoiner] = 0;
  publish(kJoiner, "unaware of the recovery");
  ASSERT_TRUE(rig.computers[0].start_agent());
  EXPECT_FALSE(is_copied_within(kJoiner, 10 * kSecond));
  const Stamp saved = publish_and_wait(kJoiner, "again");
  let_it_return();
  expect_sure(1, kJoiner, saved);
}

TEST_F(LostStay, IsOvertakenByWhatIsPublishedSinceWhileTheAgentIsDown) {
  save_on(0, "first");
  stop_the_survivors();
  save_in_the_lost_stay();
  recover_without_it();
  ASSERT_TRUE(joins(0, "job"));
  rig.homes[kJoiner] = 0;
  rig.computers[0].kill_agent();
  const Stamp since = publish(kJoiner, "since");
  ASSERT_TRUE(rig.computers[0].start_agent());
  ASSERT_TRUE(is_copied_within(kJoiner, 5 * kSecond));
  let_it_return();
  expect_sure(0, kJoiner, since);
}

TEST_F(LostStay, OnceOvertakenDoesNotComeBackFromItsMailbox) {
  save_on(2, "first");
  stop_the_survivors();
  save_in_the_lost_stay();
  // Its handle keeps the mailbox.
  const std::unique_ptr<WorkerProcess> evicted = std::move(rig.workers[kJoiner]);
  recover_without_it();
  const Stamp saved = save_on(2, "since");
  let_it_return();
  expect_sure(0, kJoiner, saved);
  restart_agent(kLate);
  rig.run_for(5 * kSecond);
  expect_sure(0, kJoiner, saved);
}

TEST_F(LostStay, OnceOvertakenIsNotHandedOverWithALaterStayOnItsMachine) {
  save_on(2, "first");
  stop_the_survivors();
  save_in_the_lost_stay();
  const std::unique_ptr<WorkerProcess> evicted = std::move(rig.workers[kJoiner]);
  recover_without_it();
  const Stamp saved = save_on(2, "since");
  close(kJoiner);
  let_it_return();
  move_to(kLate);
  rig.run_for(3 * kSecond);
  move_to(2);
  const auto holds_it = [&] { return record_of(kLate).workers.find(kJoiner)->held_by == kLate; };
  ASSERT_TRUE(rig.run_until(holds_it, kSecond, 10 * kMicrosecond));
  isolate(kLate);
  rig.run_for(kSecond);
  restart_agent(kLate);
  let_it_return();
  expect_sure(0, kJoiner, saved);
}

// The record on the disks of a worker's set may lag behind their copies.
TEST_F(LostStay, ThatNoRecordHasStaysBelowLaterSaves) {
  save_on(0, "first");
  rig.run_for(kSecond);
  const Machines all{0, 1, 2, 3, 4, 5};
  std::vector<FileImage> records;
  records.reserve(all.size());
  for (const Computer& computer : rig.computers)
    records.push_back(computer.disk.record().fleet_record);
  close(kJoiner);
  const Stamp moved = save_on(2, "moved");
  close(kJoiner);
  power_off(all);
  for (const std::size_t machine : all) {
    Disk& disk = rig.computers[machine].disk;
    disk.restore({disk.record().incarnations, records[machine]});
  }
  for (const std::size_t machine : survivors) boot(machine);
  rig.run_for(3 * kSecond);
  recover_on(0);
  for (const std::size_t machine : lost) boot(machine);
  rig.run_for(10 * kSecond);
  expect_sure(1, kJoiner, moved);
  const Stamp saved = save_on(0, "since");
  expect_sure(1, kJoiner, saved);
}

using RecoveredFleet = JoinedAmong<5>;

TEST_F(RecoveredFleet, KeepsWhatARunningWorkerPublishedBeforeAndConfirmsOnlyItsNext) {
  publish_and_wait(0, "first");
  for (Computer& computer : rig.computers) computer.disk.hung_until = rig.timeline.now() + kSecond;
  const Stamp second = publish(0, "second");
  recover_on(0);
  EXPECT_FALSE(is_copied_within(0, 10 * kSecond));
  const State kept = fetch(1, 0);
  EXPECT_EQ(kept.stamp, second);
  EXPECT_EQ(kept.copies, kSetSize);
  EXPECT_TRUE(rig.endpoint(0).must_publish_again());
  publish_and_wait(0, "third");
  EXPECT_FALSE(rig.endpoint(0).must_publish_again());
}

TEST_F(RecoveredFleet, SavesWhatAWorkerPublishesJustBeforeItEnds) {
  publish_and_wait(0, "first");
  recover_on(0);
  rig.run_for(5 * kSecond);
  const Stamp last = publish(0, "last");
  close(0);
  rig.run_for(3 * kSecond);
  power_off({0});
  expect_sure(1, 0, last);
}

TEST_F(RecoveredFleet, SavesWhatAWorkerPublishesAsItEndsWhileItsAgentIsDown) {
  publish_and_wait(0, "first");
  recover_on(0);
  rig.run_for(5 * kSecond);
  rig.computers[0].kill_agent();
  const Stamp last = publish(0, "last");
  close(0);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(3 * kSecond);
  power_off({0});
  expect_sure(1, 0, last);
}

TEST_F(RecoveredFleet, SavesAVersionFromBeforeThatTheStoreTakesLateAndThenRests) {
  publish_and_wait(0, "first");
  rig.computers[0].kill_agent();
  const Stamp last = publish(0, "last");
  close(0);
  recover_on(1);
  rig.run_for(5 * kSecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(8 * kSecond);
  const EntryNumber entry = record_of(1).entry;
  rig.run_for(5 * kSecond);
  EXPECT_EQ(record_of(1).entry, entry);
  EXPECT_TRUE(is_safe_to_stop(0));
  EXPECT_EQ(record_of(1).workers.find(0)->written_after, 0);
  power_off({0});
  expect_sure(1, 0, last);
}

}  // namespace
}  // namespace hearsay::sim::lost_names_test
