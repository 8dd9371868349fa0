// Commits that wait for a slow disk or a long copy, and that nobody waits for.
#include "sim/log_clients_fixture.hpp"

namespace hearsay::sim::last_commits_test {
namespace {

class SlowSyncs : public TroubledAmong<3, 24> {
 protected:
  // Those of m0.
  void SetUp() override {
    TroubledAmong::SetUp();
    rig.computers[0].tuning.logs.most_stretch_pages = 64;
    rig.computers[0].kill_agent();
    ASSERT_TRUE(rig.computers[0].start_agent());
    await_serving(0);
    for (WorkerId worker = 0; worker < 24; worker += 3) {
      commit_a_record(writers.emplace(worker, writer_on(0, {}, worker)).first->second, worker);
      ASSERT_TRUE(is_copied_within(worker, 5 * kSecond));
    }
  }
  std::map<WorkerId, Stamp> commit_all() {
    std::map<WorkerId, Stamp> stamps;
    for (auto& [worker, writer] : writers) {
      commit_a_record(writer, worker);
      stamps[worker] = rig.endpoint(worker).state().published();
    }
    return stamps;
  }
  void expect_busy_logs_saved() {
    for (int turn = 0; turn < 20; ++turn, rig.run_for(250 * kMillisecond)) commit_all();
    const std::map<WorkerId, Stamp> awaited = commit_all();
    for (int turn = 0; turn < 200; ++turn, rig.run_for(250 * kMillisecond)) commit_all();
    for (const auto& [worker, stamp] : awaited)
      EXPECT_TRUE(rig.endpoint(worker).state().is_copied(stamp)) << "w" << worker;
  }
  void expect_successors_find(const std::map<WorkerId, Stamp>& last) {
    for (const auto& [worker, stamp] : last) {
      ASSERT_TRUE(opens_on(worker, 0, 20 * kSecond));
      EXPECT_EQ(fetch(0, worker).newer, stamp) << "w" << worker << " lacks its last commit";
    }
  }
  void end_all() {
    for (const auto& [worker, writer] : writers) rig.workers[worker].reset();
  }

  std::map<WorkerId, LogWriter> writers;
};

TEST_F(SlowSyncs, OfManyLogsAreNoHang) {
  files(0).sync_takes = 200 * kMillisecond;
  expect_busy_logs_saved();
  for (std::size_t machine = 0; machine < 3; ++machine)
    EXPECT_EQ(metrics(machine).copies_refused + metrics(machine).peer_disks_failing, 0);
}

TEST_F(SlowSyncs, DropNoLastCommitAtARestart) {
  files(0).sync_takes = 200 * kMillisecond;
  commit_all();
  rig.run_for(100 * kMillisecond);
  const std::map<WorkerId, Stamp> last = commit_all();
  end_all();
  expect_successors_find(last);
}

TEST_F(SlowSyncs, NorDoesAStallOfSeconds) {
  rig.computers[0].disk.hung_until = rig.timeline.now() + 3 * kSecond;
  commit_all();
  rig.run_for(100 * kMillisecond);
  const std::map<WorkerId, Stamp> last = commit_all();
  end_all();
  expect_successors_find(last);
}

TEST_F(SlowSyncs, NorAFullDiskThatMendsBeforeTheSuccessorsCome) {
  files(0).full = 1;
  const std::map<WorkerId, Stamp> last = commit_all();
  end_all();
  rig.run_for(10 * kSecond);
  files(0).full = 0;
  rig.run_for(2 * kSecond);
  expect_successors_find(last);
}

TEST_F(SlowSyncs, ADiskThatStaysHungHoldsUpNoSuccessorAndIsBlamed) {
  rig.computers[0].disk.hung_until = rig.timeline.now() + 1000 * kSecond;
  commit_all();
  rig.run_for(100 * kMillisecond);
  EXPECT_TRUE(opens_on(0, 0, 10 * kSecond));
  EXPECT_NE(said.find("gave up the last commit of w0"), std::string::npos) << said;
}

// The gate must read the commit's last page back, since later ones were synced with it.
TEST_F(SlowSyncs, AHangBehindAWaitingCommitStopsNoAgent) {
  files(0).sync_takes = 200 * kMillisecond;
  commit_a_record(writers.at(3), 3);
  rig.run_for(50 * kMillisecond);
  commit_a_record(writers.at(0));
  ASSERT_TRUE(writers.at(0).try_append(as_bytes(text_of(1, 100 * kPageBytes))));
  const PageNumber synced = writers.at(0).gauge().ring->synced.load();
  ASSERT_TRUE(rig.run_until([&] { return writers.at(0).gauge().ring->synced.load() != synced; },
                            5 * kSecond));
  rig.computers[0].disk.hung_until = rig.timeline.now() + 3 * kSecond;
  EXPECT_TRUE(is_copied_within(0, 10 * kSecond));
}

TEST_F(SlowSyncs, OfOverASecondLetABusyDisksCommitBeSaved) {
  files(0).sync_takes = 1500 * kMillisecond;
  commit_a_record(writers.at(0));
  for (int turn = 0; turn < 300; ++turn, rig.run_for(100 * kMillisecond))
    commit_a_record(writers.at(3), 3);
  EXPECT_TRUE(is_copied_within(0, kMillisecond));
}

TEST_F(SlowSyncs, OfBusyLogsMakeNoReadOfAQuietOneCrawl) {
  LogWriter quiet = std::move(writers.extract(0).mapped());
  constexpr std::size_t kRecords = 40;
  const std::string text = text_of(1, 100 * kPageBytes);
  for (std::size_t record = 0; record < kRecords; ++record)
    ASSERT_TRUE(
        rig.run_until([&] { return quiet.try_append(as_bytes(text)).has_value(); }, kSecond));
  commit_a_record(quiet);
  ASSERT_TRUE(is_copied_within(0, 20 * kSecond));
  files(0).sync_takes = 200 * kMillisecond;
  for (const std::size_t machine : {0, 1}) {
    ASSERT_TRUE(opens_reader(machine));
    Result<std::optional<Bytes>> record;
    const auto has_ended = [&] {
      while ((record = reader->try_next(rig.timeline.now())) && *record) continue;
      return record.has_value();
    };
    for (int turn = 0; turn < 24; ++turn) {
      commit_all();
      if (rig.run_until(has_ended, 250 * kMillisecond)) break;
    }
    EXPECT_TRUE(record) << "on m" << machine;
  }
}

class SlowDiskOfMany : public Saved {
 protected:
  static constexpr WorkerId kWorkers = 24;

  SlowDiskOfMany() : Saved(fleet_of_large_states()) {}
  static Fleet fleet_of_large_states() {
    Fleet fleet = make_fleet(1, kWorkers);
    fleet.settings = {};
    return fleet;
  }
};

TEST_F(SlowDiskOfMany, HoldsUpSuccessorsUntilTheirVersionsAreTaken) {
  rig.computers[0].disk.hung_until = rig.timeline.now() + 3 * kSecond;
  for (WorkerId worker = 0; worker < kWorkers; ++worker) publish(worker, text_of(worker, kLargest));
  rig.run_for(1500 * kMillisecond);
  ASSERT_LT(metrics(0).copies_kept, kWorkers) << "the store has room for all";
  std::unique_ptr<WorkerProcess>& last = rig.workers[kWorkers - 1];
  last.reset();
  last = std::make_unique<WorkerProcess>(rig.computers[0], kWorkers - 1);
  EXPECT_FALSE(rig.run_until([&] { return last->try_open(); }, kSecond));
  EXPECT_TRUE(rig.run_until([&] { return last->try_open(); }, 2 * kSecond));
}

class LongCopy : public TroubledAmong<7> {
 protected:
  // The worker has committed on a machine that has yet to get its log.
  void SetUp() override {
    TroubledAmong::SetUp();
    saved = save(*author(), 200);
    heir = a_machine_outside(keepers(saved));
    files(heir).sync_takes = 400 * kMillisecond;
    rig.workers[0].reset();
    install(file = with_move(first_file(), 0, heir));
    ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
    LogWriter writer = writer_on(heir, saved.head);
    commit_a_record(writer);
    last = {rig.endpoint(0).state().published(), {}, saved.records};
    last.records.push_back(0);
  }

  Commit saved;
  Commit last;
  std::size_t heir = 0;
  Fleet file;
};

TEST_F(LongCopy, HidesNoSavedCommit) {
  rig.run_for(kSecond);
  expect_read(0, saved);
}

TEST_F(LongCopy, MakesItsMachineUnsafeToStop) {
  rig.run_for(4 * kSecond);
  EXPECT_FALSE(is_safe_to_stop(heir));
  EXPECT_TRUE(is_copied_within(0, 60 * kSecond));
  EXPECT_TRUE(rig.run_until([&] { return is_safe_to_stop(heir); }, 60 * kSecond));
}

TEST_F(LongCopy, IsHandedOnAfterAShortCut) {
  rig.workers[0].reset();
  install(with_move(file, 0, 0));
  rig.run_for(2 * kSecond);
  isolate(heir);
  rig.run_for(2 * kSecond);
  for (const Computer& other : rig.computers) {
    if (other.index() != heir) rig.mend(rig.computers[heir], other);
  }
  ASSERT_TRUE(opens_on(0, 0, 120 * kSecond));
  expect_read(0, last);
}

TEST_F(LongCopy, IsHandedOnBeforeARetiredMachineIsSafeToStop) {
  rig.workers[0].reset();
  install(with_retirements(file, {heir}, 0));
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(heir); }, 120 * kSecond));
  power_off({heir});
  EXPECT_TRUE(opens_on(0, 0));
  expect_read(0, last);
}

class UnsavedCommit : public TroubledAmong<5> {
 protected:
  // It is whole on its own machine, whose pages then stop or crawl.
  void strand_a_commit(const std::function<void()>& harm) {
    const auto log = author();
    saved = save(*log, 5);
    heir = a_machine_outside(keepers(saved));
    const Commit unsaved = commit(*log, 2000);
    ASSERT_TRUE(
        rig.run_until([&] { return fetch(0, 0).newer == unsaved.stamp && fetch(0, 0).copies != 0; },
                      10 * kSecond));
    ASSERT_EQ(keepers(unsaved), Machines{0});
    harm();
    rig.run_for(2 * kSecond);
  }
  void expect_fail_over() {
    expect_read(heir, saved);
    const std::unique_ptr<WorkerProcess> old = std::move(rig.workers[0]);
    install(with_forced_move(first_file(), 0, heir));
    ASSERT_TRUE(opens_on(0, heir));
    expect_read(heir, saved);
    LogWriter writer = writer_on(heir, saved.head);
    commit_a_record(writer);
    EXPECT_TRUE(is_copied_within(0, 8 * kSecond));
  }

  Commit saved;
  std::size_t heir = 0;
};

TEST_F(UnsavedCommit, IsHandedOnByAPlainMoveThroughAStall) {
  strand_a_commit([&] {
    rig.computers[0].disk.hung_until = rig.timeline.now() + 3 * kSecond;
    rig.workers[0].reset();
    install(with_move(first_file(), 0, heir));
  });
  ASSERT_TRUE(opens_on(0, heir, 60 * kSecond));
  ASSERT_TRUE(opens_reader(heir));
  EXPECT_GT(reader->stamp(), saved.stamp);
}

TEST_F(UnsavedCommit, OnAHungDiskHoldsUpNoReaderOrHeir) {
  strand_a_commit([&] { rig.computers[0].disk.hung_until = rig.timeline.now() + 1000 * kSecond; });
  expect_fail_over();
}

TEST_F(UnsavedCommit, BehindANarrowLinkHoldsUpNoReaderOrHeir) {
  strand_a_commit([&] {
    for (std::size_t machine = 1; machine < 5; ++machine)
      rig.network.path(rig.computers[0].station, rig.computers[machine].station).throttle = 100'000;
  });
  expect_fail_over();
}

}  // namespace
}  // namespace hearsay::sim::last_commits_test
