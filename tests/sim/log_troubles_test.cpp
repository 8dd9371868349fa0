// What readers and writers get while disks are full, hang or have lost pages.
#include "protocol/state/log_store.hpp"
#include "sim/log_clients_fixture.hpp"

namespace hearsay::sim::log_troubles_test {
namespace {

using TroubledLogs = TroubledAmong<3>;
using TroubledLogsOfFive = TroubledAmong<5>;

TEST_F(TroubledLogs, APageThatAllHaveLostIsNamedAndItsFileCanBePutBack) {
  const Commit made = save(*author(), 50);
  const LogFile file = file_of(made, 20);
  const LogFiles::Page backup = files(2).synced(file, 4);
  for (std::size_t machine = 0; machine < 3; ++machine) files(machine).damage(file, 4);
  rig.run_for(5 * kSecond);
  expect_damaged(1);
  EXPECT_EQ(metrics(1).logs_damaged, 1);
  EXPECT_NE(said.find("no machine has page 4 of the file " + file.name()), std::string::npos);

  EXPECT_NE(said.find("conv=notrunc,sparse"), std::string::npos) << "later pages would go";
  files(2).put_unsynced(file, 4, *backup);
  EXPECT_TRUE(is_kept_thrice_within(made, 10 * kSecond));
  expect_read(1, made);
  rig.run_for(kSecond);
  EXPECT_EQ(metrics(1).logs_damaged, 0);
}

// On a machine outside the set, so that only a change of set can save it.
TEST_F(TroubledLogsOfFive, OneThatIsWrittenAfreshReplacesOneThatIsBeyondRepair) {
  const Commit made = save(*author(), 50);
  const Machines members = keepers(made);
  const std::size_t heir = a_machine_outside(members);
  for (const std::size_t machine : members) files(machine).damage(file_of(made, 0), 0);
  rig.run_for(5 * kSecond);
  rig.workers[0].reset();
  install(with_move(first_file(), 0, heir));
  ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
  expect_damaged(heir);
  const auto log = author();
  log->trim();
  const Commit restored = commit(*log, 5);
  ASSERT_TRUE(is_copied_within(0, 10 * kSecond)) << "it is never saved";
  expect_read(1, restored);
  rig.run_for(10 * kSecond);
  for (std::size_t machine = 0; machine < 5; ++machine) {
    EXPECT_EQ(metrics(machine).logs_damaged, 0);
    EXPECT_TRUE(is_safe_to_stop(machine));
  }
}

TEST_F(TroubledLogs, AWorkerWhoseLogIsBeyondRepairCanBeRetired) {
  const Commit made = save(*author(), 50);
  for (std::size_t machine = 0; machine < 3; ++machine) files(machine).damage(file_of(made, 0), 0);
  rig.run_for(5 * kSecond);
  rig.workers[0].reset();
  Fleet fleet = first_file();
  fleet.workers[0].retired = true;
  install(fleet);
  rig.run_for(10 * kSecond);
  for (std::size_t machine = 0; machine < 3; ++machine) {
    EXPECT_EQ(metrics(machine).logs_damaged + metrics(machine).log_file_bytes, 0);
    EXPECT_TRUE(is_safe_to_stop(machine));
  }
}

TEST_F(TroubledLogs, EmptyDisksAreNoProofThatADamagedLogWasNeverSaved) {
  const Commit made = save(*author(), 50);
  power_off({0, 1, 2});
  files(0).damage(file_of(made, 20), 4);
  for (const std::size_t machine : {1, 2}) {
    rig.computers[machine].disk.copies.replace({});
    files(machine).replace({});
  }
  for (std::size_t machine = 0; machine < 3; ++machine) boot(machine);
  rig.run_for(10 * kSecond);
  expect_damaged(1);
  EXPECT_EQ(files(0).files().size(), 7);
}

// All three disks are harmed, and the old one has an earlier commit whole.
TEST_F(TroubledLogs, AnOldDiskDoesNotOutvoteTwoThatHaveLostAPage) {
  const auto log = author();
  save(*log, kFilePages);
  const CopyFile::Image copies = rig.computers[2].disk.copies.synced();
  const LogFiles::Image pages = files(2).files();
  save(*log, kFilePages);
  const Commit last = save(*log, 1);
  const LogFile file = file_of(last, 2 * kFilePages);
  const LogFiles::Page backup = files(0).synced(file, 0);
  power_off({0, 1, 2});
  rig.computers[2].disk.copies.replace(copies);
  files(2).replace(pages);
  for (const std::size_t machine : {0, 1}) files(machine).damage(file, 0);
  for (std::size_t machine = 0; machine < 3; ++machine) boot(machine);
  rig.run_for(10 * kSecond);
  for (std::size_t machine = 0; machine < 3; ++machine) expect_damaged(machine);

  files(1).put_unsynced(file, 0, *backup);
  EXPECT_TRUE(is_kept_thrice_within(last, 10 * kSecond));
  expect_read(2, last);
}

// Had it been saved, and the third disk been put back from just before, all would look the same.
TEST_F(TroubledLogs, AnUnsavedCommitThatTwoHaveLostGivesWayWithAWarning) {
  const auto log = author();
  const Commit saved = save(*log, kFilePages);
  power_off({2});
  const Commit unsaved = commit(*log, 1);
  ASSERT_TRUE(rig.run_until([&] { return keepers(unsaved).size() == 2; }, kSecond));
  power_off({0, 1});
  for (const std::size_t machine : {0, 1}) files(machine).remove_folder();
  for (std::size_t machine = 0; machine < 3; ++machine) boot(machine);
  EXPECT_TRUE(rig.run_until(
      [&] { return said.find("gave up a damaged commit") != std::string::npos; }, 10 * kSecond));
  rig.run_for(5 * kSecond);
  EXPECT_EQ(keepers(saved).size(), 3);
  expect_read(0, saved);
}

// So a log that has one commit of each incarnation also shows an old disk.
TEST_F(TroubledLogs, ASuccessorSaysThatWhatItResumedFromIsSaved) {
  const Commit saved = save(*author(), 1);
  ASSERT_TRUE(opens_on(0, 0));
  expect_read(0, saved);
  LogWriter writer = writer_on(0, reader->head());
  EXPECT_EQ(LogHead::take(writer.head_to_commit().value())->saved, saved.stamp);
}

// The home's later commit was never saved. If it went for that, so would the others' for lack of
// it.
TEST_F(TroubledLogs, FoldersThatAreAllRemovedLeaveNoSureAnswer) {
  const auto log = author();
  save(*log, 20);
  isolate(0);
  commit(*log, 20);
  rig.run_for(kSecond);
  power_off({0, 1, 2});
  for (const std::size_t other : {1, 2}) rig.mend(rig.computers[0], rig.computers[other]);
  for (std::size_t machine = 0; machine < 3; ++machine) {
    files(machine).remove_folder();
    boot(machine);
  }
  rig.run_for(10 * kSecond);
  expect_damaged(1);
}

// It could as well be of another founding, or of a stay that a recovery has lost.
TEST_F(TroubledLogs, ATrimmedHeadThatIsOnlyFoundOnADiskFreesNothing) {
  const Commit first = save(*author(), 5);
  const CopyFile::Image copies = rig.computers[1].disk.copies.synced();
  const LogFiles::Image pages = files(1).files();
  ASSERT_TRUE(opens_on(0, 0));
  auto log = author(first);
  log->trim();
  const Commit trimmed = save(*log, 1);
  power_off({0, 1, 2});
  rig.computers[1].disk.copies.replace(copies);
  files(1).replace(pages);
  for (std::size_t machine = 0; machine < 3; ++machine) boot(machine);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(metrics(1).copies_kept, 2) << "a save is freed";
  ASSERT_TRUE(opens_on(0, 0));
  log = author(trimmed);
  log->trim();
  save(*log, 1);
  rig.run_for(kSecond);
  for (std::size_t machine = 0; machine < 3; ++machine) EXPECT_EQ(metrics(machine).copies_kept, 1);
}

TEST_F(TroubledLogs, AWriterIsToldThatItsUnsavedCommitIsLost) {
  LogWriter writer = writer_on(0);
  commit_a_record(writer);
  ASSERT_TRUE(is_copied_within(0, 5 * kSecond));
  isolate(0);
  commit_a_record(writer);
  rig.run_for(kSecond);
  rig.computers[0].kill_agent();
  files(0).damage(files(0).files().begin()->first, 1);
  for (const std::size_t other : {1, 2}) rig.mend(rig.computers[0], rig.computers[other]);
  // As if the set's change came before the gate's next try.
  rig.computers[0].tuning.state.disk_retry_gap = 5 * kSecond;
  ASSERT_TRUE(rig.computers[0].start_agent());
  EXPECT_TRUE(
      rig.run_until([&] { return ring->trouble.load() == LogTrouble::pages_lost; }, 10 * kSecond))
      << "its wait never ends";
}

TEST_F(TroubledLogs, AStartTrustsNoHoles) {
  const auto log = author();
  const Commit made = save(*log, kFilePages);
  power_off({1});
  LogFiles::Image image = files(1).files();
  image.at(file_of(made, 0)).synced[3] = nullptr;
  files(1).replace(image);
  // The scrub would find it too, in hours.
  rig.computers[1].tuning.logs.review_gap = 600 * kSecond;
  boot(1);
  save(*log, 1);
  EXPECT_EQ(keepers(made).size(), 3);
}

TEST_F(TroubledLogs, ACommitThatWaitsForAFullDiskHidesNoSavedOne) {
  LogWriter writer = writer_on(0);
  commit_a_record(writer);
  ASSERT_TRUE(is_copied_within(0, 5 * kSecond));
  const Commit saved{rig.endpoint(0).state().published(), {}, {0}};
  files(0).full = 1;
  commit_a_record(writer);
  rig.run_for(kSecond);
  expect_read(1, saved);
  EXPECT_EQ(ring->trouble.load(), LogTrouble::disk_full);
  files(0).full = 0;
  EXPECT_TRUE(is_copied_within(0, 5 * kSecond));
  rig.run_for(kSecond);
  EXPECT_EQ(ring->trouble.load(), LogTrouble::none);
}

TEST_F(TroubledLogs, AFirstCommitThatHidesPublishedStateIsNotPassedOver) {
  publish_and_wait(0, "published");
  ASSERT_TRUE(opens_on(0, 0));
  files(1).full = files(2).full = 1;
  const Commit first = commit(*author(), 5);
  rig.run_for(2 * kSecond);
  ASSERT_EQ(fetch(1, 0).newer, first.stamp);
  expect_read(1, first);
}

TEST_F(TroubledLogs, ACommitThatWaitsForAFullDiskHoldsUpNoSuccessor) {
  LogWriter writer = writer_on(0);
  files(0).full = 1;
  commit_a_record(writer);
  rig.run_for(kSecond);
  EXPECT_TRUE(opens_on(0, 0)) << "it never opens";
}

TEST_F(TroubledLogsOfFive, ANewHomeWithNoRoomForTheLogSaysSo) {
  const Commit made = save(*author(), 50);
  const std::size_t heir = a_machine_outside(keepers(made));
  files(heir).room_pages = 10;
  rig.workers[0].reset();
  install(with_move(first_file(), 0, heir));
  ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
  LogWriter writer = writer_on(heir, made.head);
  commit_a_record(writer);
  EXPECT_FALSE(is_copied_within(0, 3 * kSecond));
  EXPECT_EQ(ring->trouble.load(), LogTrouble::disk_full);
  expect_read(heir, made);
  files(heir).room_pages = 1000;
  EXPECT_TRUE(is_copied_within(0, 10 * kSecond));
}

TEST_F(TroubledLogs, ADiskThatHangsHoldsUpNoReadOnItsMachine) {
  const Commit made = save(*author(), 200);
  ASSERT_TRUE(opens_reader(1));
  rig.computers[1].disk.hung_until = rig.timeline.now() + 100 * kSecond;
  EXPECT_EQ(read_rest().value_or(0), made.records.size()) << "the log cannot be read";
}

TEST_F(TroubledLogsOfFive, AReadOfAnUnsavedCommitEndsOnceItsOnlyMachinesHaveGone) {
  const auto log = author();
  const Commit saved = save(*log, 5);
  const Machines members = keepers(saved);
  const std::size_t outsider = a_machine_outside(members);
  const Machines holders{0, *std::next(members.begin())};
  for (std::size_t machine = 0; machine < 5; ++machine)
    files(machine).full = !holders.contains(machine);
  const Commit unsaved = commit(*log, 20);
  rig.run_for(kSecond);
  ASSERT_TRUE(opens_reader(outsider));
  ASSERT_EQ(reader->stamp(), unsaved.stamp);
  power_off(holders);
  // Their failed writes may have left some of its pages.
  for (std::size_t machine = 0; machine < 5; ++machine) {
    if (!holders.contains(machine) && files(machine).files().contains(file_of(unsaved, 5)))
      files(machine).cut_short(file_of(unsaved, 5), 5);
  }
  const Result<std::size_t> read = read_rest();
  EXPECT_TRUE(!read && read.error().code == Errc::io) << "the read never ends";
  reader->give_back_desk();
  expect_read(outsider, saved);
}

using ManyLogs = TroubledAmong<1, 8>;

TEST_F(ManyLogs, ShareTheirSyncs) {
  rig.computers[0].disk.latency = 50 * kMillisecond;
  rig.computers[0].tuning.logs.review_gap = 600 * kSecond;
  rig.computers[0].tuning.logs.most_stretch_pages = 64;
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  await_serving(0);
  std::vector<std::unique_ptr<LogAuthor>> logs;
  for (WorkerId worker = 0; worker < 8; ++worker)
    save(*logs.emplace_back(author({}, worker)), 1, worker);
  const std::uint64_t before = files(0).syncs;
  for (const auto& log : logs) commit(*log, 1);
  for (WorkerId worker = 0; worker < 8; ++worker)
    ASSERT_TRUE(is_copied_within(worker, 5 * kSecond));
  EXPECT_LE(files(0).syncs - before, 5);
}

TEST_F(TroubledLogs, PagesGiveWayWhileMessagesLackTime) {
  const Computer& computer = rig.computers[0];
  Context context{*computer.agent(), computer.fleet, 0, {}, computer.view().value(), 1, kSecond};
  context.plan.store_bytes = 8 << 20;
  Store heads(context, computer.agent()->record());
  LogStore logs(context, heads);
  const auto count_given = [&](PageNumber pages) {
    std::vector<SharedStretch> held{logs.take_stretch(LogStore::Use::getting, {}, {0, 1000})};
    while (held.back()) held.push_back(logs.take_stretch(LogStore::Use::getting, {}, {0, pages}));
    return held.size() - 1;
  };
  EXPECT_EQ(count_given(1000), 4);
  context.turn.begin_slice(Chore::arrivals, 0);
  ASSERT_TRUE(context.turn.has_time());
  ASSERT_FALSE(context.turn.has_time());
  EXPECT_EQ(count_given(1000), 1);
  EXPECT_GT(count_given(1), 100) << "small commits wait";
}

}  // namespace
}  // namespace hearsay::sim::log_troubles_test
