// The agents' side of logs, one failure at a time. Every job on a disk is also checked by
// world/log_rules.hpp.
#include "protocol/state/log_pages.hpp"
#include "sim/log_fixture.hpp"

namespace hearsay::sim::logs_test {
namespace {

using Logs = LogsAmong<5, 2>;
using LogsOfThree = LogsAmong<3>;

std::size_t another(const Machines& machines, std::size_t skipped = 0) {
  return std::vector(machines.upper_bound(0), machines.end()).at(skipped);
}

TEST_F(Logs, AFleetWithoutAnyDoesNoWorkForThem) {
  publish_and_wait(0, "plain");
  rig.run_for(3 * kSecond);
  for (const Computer& computer : rig.computers) EXPECT_EQ(computer.disk.logs.jobs, 0);
}

TEST_F(Logs, ACommitIsSavedOnlyWithItsPagesOnThreeDisksAndCostsOnlyItsChanges) {
  const auto log = author();
  const Commit first = save(*log, 100);
  EXPECT_EQ(keepers(first).size(), 3);
  const std::uint64_t before = pages_written();
  const Commit second = save(*log, 2);
  EXPECT_EQ(pages_written() - before, 3 * 2);
  ASSERT_EQ(keepers(second).size(), 3);
  for (const std::size_t machine : keepers(second))
    EXPECT_TRUE(reads_whole({&rig.computers[machine]}, owner(), second));
}

TEST_F(Logs, AnEmptyOneIsSavedToo) { EXPECT_EQ(keepers(save(*author(), 0)).size(), 3); }

TEST_F(Logs, AFetchGivesNeitherAHeadNorWordThatThereIsNoState) {
  publish_and_wait(0, "plain, and older");
  ASSERT_TRUE(opens_on(0, 0));
  const Commit made = save(*author(), 1);
  for (const std::size_t asker : {0, 4}) {
    const State state = fetch(asker, 0);
    EXPECT_FALSE(state.stamp.known());
    EXPECT_TRUE(state.bytes.empty());
    EXPECT_EQ(state.newer, made.stamp);
    EXPECT_EQ(require_version(state).error().code, Errc::out_of_reach);
  }
}

class LogsAtLevelSeven : public Logs {
 protected:
  LogsAtLevelSeven() {
    for (Computer& computer : rig.computers) computer.tuning.record.levels = {7, 7};
  }
};

TEST_F(LogsAtLevelSeven, ReachNoDisk) {
  commit(*author(), 1);
  EXPECT_FALSE(is_copied_within(0, 2 * kSecond));
  for (const Computer& computer : rig.computers) EXPECT_TRUE(synced_heads(computer).empty());
}

TEST_F(Logs, AWriterThatCommitsFasterThanTheDisksSyncStarvesNoSave) {
  for (Computer& computer : rig.computers) computer.disk.latency = 30 * kMillisecond;
  const auto log = author();
  const Commit first = commit(*log, 1);
  const auto is_saved = [&] {
    commit(*log, 1);
    return rig.endpoint(0).state().is_copied(first.stamp);
  };
  EXPECT_TRUE(rig.run_until(is_saved, 3 * kSecond, 10 * kMillisecond));
}

TEST_F(Logs, ALostMemberIsReplacedWithTheWholeLog) {
  const Commit made = save(*author(), 300);
  cut_power(another(keepers(made)));
  EXPECT_TRUE(is_kept_thrice_within(made, 10 * kSecond));
}

TEST_F(Logs, ARepairGoesOnFromAnotherSourceWhenOneDies) {
  const Commit made = save(*author(), 1000);
  const Machines old = keepers(made);
  for (const std::size_t machine : old) files(machine).pages_read = 0;
  const std::uint64_t before = pages_written();
  cut_power(another(old));
  ASSERT_TRUE(rig.run_until([&] { return pages_written() > before + 100; }, 10 * kSecond));
  const std::size_t source =
      std::ranges::max(old, {}, [&](std::size_t one) { return files(one).pages_read; });
  ASSERT_EQ(keepers(made).size(), 2);
  cut_power(source);
  EXPECT_TRUE(is_kept_thrice_within(made, 20 * kSecond));
  EXPECT_EQ(pages_written() - before, 2 * 1000);
}

TEST_F(Logs, ACommitPassesAnotherLogsRepair) {
  const auto small = author({}, 1);
  const Machines own = keepers(save(*small, 1, 1), 1);
  const Commit large = save(*author(), 3000);
  std::vector<std::size_t> others;
  std::ranges::set_difference(keepers(large), own, std::back_inserter(others));
  ASSERT_FALSE(others.empty());
  std::vector<std::uint64_t> before;
  for (const std::size_t machine : own) before.push_back(files(machine).pages_written);
  const auto is_member_pulling = [&] {
    auto had = before.begin();
    return std::ranges::any_of(own,
                               [&](auto one) { return files(one).pages_written > *had++ + 20; });
  };
  cut_power(others.front());
  ASSERT_TRUE(rig.run_until(is_member_pulling, 10 * kSecond));
  commit(*small, 1);
  EXPECT_TRUE(is_copied_within(1, 100 * kMillisecond));
  EXPECT_EQ(keepers(large).size(), 2);
}

TEST_F(Logs, AfterAPowerLossOfAllNothingIsCopiedAgain) {
  const Commit made = save(*author(), 50);
  const std::uint64_t before = pages_written();
  power_off({0, 1, 2, 3, 4});
  for (std::size_t machine = 0; machine < 5; ++machine) boot(machine);
  ASSERT_TRUE(opens_on(0, 0));
  const Commit next = save(*author(made), 1);
  EXPECT_EQ(keepers(next).size(), 3);
  EXPECT_EQ(pages_written() - before, 3);
}

TEST_F(Logs, AWorkerThatMovesTakesItsLogAlong) {
  const Commit made = save(*author(), 50);
  const std::size_t heir = a_machine_outside(keepers(made));
  cut_power(0);
  give(with_forced_move(first_file(), 0, heir), {1, 2, 3, 4});
  ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
  const Commit next = save(*author(made), 1);
  EXPECT_TRUE(reads_whole({&rig.computers[heir]}, owner(), next));
  EXPECT_GE(keepers(next).size(), 3);
}

TEST_F(Logs, AHeadThatWaitsAtTheGateOfASealedMemberIsNotSaved) {
  const auto log = author();
  const Commit saved = save(*log, 1);
  const std::size_t slow = another(keepers(saved));
  const std::size_t heir = a_machine_outside(keepers(saved));
  rig.computers[slow].disk.latency = 400 * kMillisecond;
  const std::uint64_t before = files(slow).pages_written;
  const Commit late = commit(*log, 40);
  ASSERT_TRUE(rig.run_until([&] { return files(slow).pages_written > before; }, 2 * kSecond));
  isolate(0);
  give(with_forced_move(first_file(), 0, heir), {1, 2, 3, 4});
  rig.run_for(500 * kMillisecond);
  rig.computers[slow].disk.latency = 2 * kMillisecond;
  const auto old_process = std::move(rig.workers[0]);
  ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
  for (std::size_t other = 1; other < 5; ++other) rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(3 * kSecond);
  EXPECT_FALSE(old_process->endpoint().state().is_copied(late.stamp));
}

TEST_F(Logs, ATrimFreesItsFilesOnlyOnceTheyHaveLingered) {
  const auto log = author();
  const Machines members = keepers(save(*log, 5 * kFilePages));
  log->trim();
  const Commit made = save(*log, 1);
  rig.run_for(kSecond / 2);
  for (const std::size_t machine : members) EXPECT_EQ(files(machine).files().size(), 6);
  rig.run_for(kSecond);
  for (const std::size_t machine : members) EXPECT_EQ(files(machine).files().size(), 1);
  EXPECT_EQ(keepers(made), members);
}

TEST_F(LogsOfThree, OnlySoManyShortFilesLinger) {
  for (Computer& computer : rig.computers) {
    computer.kill_agent();
    computer.tuning.logs = {.most_lingering_pages = 1024};
    ASSERT_TRUE(computer.start_agent());
  }
  for (int life = 0; life < 40; ++life) {
    ASSERT_TRUE(opens_on(0, 0));
    save(*author(), 1);
  }
  rig.run_for(5 * kSecond);
  EXPECT_EQ(files(1).files().size(), kKeptIncarnations + 4);
}

TEST_F(Logs, EarlierIncarnationsGoWithTheFirstTrimAndNotBefore) {
  const Commit first = save(*author(), 2 * kFilePages);
  ASSERT_TRUE(opens_on(0, 0));
  const auto log = author(first);
  const Machines members = keepers(save(*log, 1));
  rig.run_for(2 * kSecond);
  EXPECT_EQ(fetch(0, 0).incarnations.size(), 2);
  log->trim();
  save(*log, 1);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(fetch(0, 0).incarnations.size(), 1);
  for (const std::size_t machine : members) EXPECT_EQ(files(machine).files().size(), 1);
}

TEST_F(Logs, ATrimThatOnlyOneMemberHadCostsNothingWhenThatDies) {
  const auto log = author();
  const Commit saved = save(*log, 5 * kFilePages);
  isolate(0);
  log->trim();
  commit(*log, 1);
  rig.run_for(3 * kSecond);
  ASSERT_EQ(files(0).files().size(), 1);
  cut_power(0);
  ASSERT_TRUE(is_kept_thrice_within(saved, 10 * kSecond));
  EXPECT_TRUE(reads_whole({&rig.computers[another(keepers(saved))]}, owner(), saved));
}

TEST_F(Logs, ATrimDuringARepairEndsOnThreeDisks) {
  const auto log = author();
  const Commit large = save(*log, 2000);
  const std::uint64_t before = pages_written();
  cut_power(another(keepers(large)));
  ASSERT_TRUE(rig.run_until([&] { return pages_written() > before + 50; }, 10 * kSecond));
  log->trim();
  EXPECT_GE(keepers(save(*log, 1)).size(), 3);
}

TEST_F(Logs, ARetiredWorkersFilesGoThoughItsHeadWaitsAtAGate) {
  const auto log = author();
  const std::size_t slow = another(keepers(save(*log, 1)));
  rig.computers[slow].disk.latency = 200 * kMillisecond;
  const std::uint64_t before = files(slow).pages_written;
  commit(*log, 80);
  ASSERT_TRUE(rig.run_until([&] { return files(slow).pages_written > before; }, 2 * kSecond));
  rig.workers[0].reset();
  Fleet fleet = first_file();
  fleet.workers[0].retired = true;
  install(fleet);
  const auto has_none = [](const Computer& one) { return one.disk.logs.files().empty(); };
  EXPECT_TRUE(rig.run_until([&] { return std::ranges::all_of(rig.computers, has_none); },
                            20 * kSecond, 100 * kMillisecond));
}

TEST_F(Logs, AMemberWhoseDiskRefusesPagesIsReplaced) {
  const auto log = author();
  const Machines members = keepers(save(*log, 10));
  files(another(members)).failing = 1;
  EXPECT_FALSE(keepers(save(*log, 1)).contains(another(members)));
  files(another(members)).failing = 0;
  files(another(members, 1)).full = 1;
  const Commit made = save(*log, 1);
  EXPECT_GE(keepers(made).size(), 3);
  EXPECT_FALSE(keepers(made).contains(another(members, 1)));
  EXPECT_TRUE(said.find("cannot keep logs on this disk: the disk is full") != std::string::npos);
}

TEST_F(LogsOfThree, ASaveWaitsForAFullDiskWhichFreesWhatLingers) {
  for (Computer& computer : rig.computers) {
    computer.kill_agent();
    computer.tuning.logs.linger = 600 * kSecond;
    computer.disk.logs.room_pages = 100;
    ASSERT_TRUE(computer.start_agent());
  }
  const auto log = author();
  for (int rewrite = 0; rewrite < 10; ++rewrite) {
    log->trim();
    EXPECT_EQ(keepers(save(*log, 30)).size(), 3);
  }
}

TEST_F(LogsOfThree, ADamagedPageIsFoundAndOnlyThatIsGotAgain) {
  const Commit made = save(*author(), 50);
  const std::uint64_t before = pages_written();
  files(1).damage(file_of(made, 20), 20 % kFilePages);
  ASSERT_EQ(keepers(made).size(), 2);
  EXPECT_TRUE(is_kept_thrice_within(made, 5 * kSecond));
  EXPECT_EQ(pages_written() - before, 1);
  EXPECT_TRUE(said.find("are got again: they are damaged") != std::string::npos);
}

TEST_F(LogsOfThree, EveryDiskMayLoseAnotherPageAtOnce) {
  const Commit made = save(*author(), 50);
  for (std::uint32_t machine = 0; machine < 3; ++machine)
    files(machine).damage(file_of(made, 0), machine);
  EXPECT_TRUE(is_kept_thrice_within(made, 5 * kSecond));
}

TEST_F(LogsOfThree, APageThatEveryDiskHasLostIsNotTakenForNoState) {
  const Commit made = save(*author(), 50);
  for (std::size_t machine = 0; machine < 3; ++machine) files(machine).damage(file_of(made, 0), 0);
  rig.run_for(10 * kSecond);
  const State state = fetch(0, 0);
  EXPECT_TRUE(state.out_of_reach);
  EXPECT_EQ(state.newer, made.stamp);
  EXPECT_EQ(files(1).files().size(), 7);
}

TEST_F(LogsOfThree, AnUnsavedCommitThatIsDamagedGivesWayEvenAfterAPowerLossOfAll) {
  const auto log = author();
  const Commit saved = save(*log, kFilePages);
  isolate(0);
  const Commit unsaved = commit(*log, 1);
  rig.run_for(kSecond);
  power_off({0, 1, 2});
  files(0).damage(file_of(unsaved, kFilePages), 0);
  for (const std::size_t other : {1, 2}) rig.mend(rig.computers[0], rig.computers[other]);
  for (std::size_t machine = 0; machine < 3; ++machine) {
    boot(machine);
  }
  rig.run_for(5 * kSecond);
  EXPECT_EQ(fetch(0, 0).newer, saved.stamp);
  EXPECT_EQ(keepers(saved).size(), 3);
}

TEST_F(LogsOfThree, ErrorsThatStrikeEveryReadAndPassFreeNothing) {
  const auto log = author();
  const Commit made = save(*log, 50);
  for (std::size_t machine = 0; machine < 3; ++machine) files(machine).unreadable = 1;
  rig.run_for(5 * kSecond);
  EXPECT_EQ(fetch(0, 0).newer, made.stamp);
  for (std::size_t machine = 0; machine < 3; ++machine) files(machine).unreadable = 0;
  EXPECT_EQ(keepers(save(*log, 1)).size(), 3);
}

TEST_F(LogsOfThree, AFolderThatIsRemovedIsFilledAgain) {
  const auto log = author();
  const Commit made = save(*log, 50);
  files(1).remove_folder();
  EXPECT_TRUE(is_kept_thrice_within(made, 5 * kSecond));
  // The next write finds out before the scrub does.
  files(2).remove_folder();
  EXPECT_EQ(keepers(save(*log, 1)).size(), 3);
}

TEST_F(LogsOfThree, AStartTakesNoHeadThatLacksFilesForACopy) {
  const auto log = author();
  const Commit made = save(*log, 50);
  rig.computers[1].kill_agent();
  rig.computers[1].tuning.logs.review_gap = 600 * kSecond;
  files(1).cut_short(file_of(made, 20), 1);
  ASSERT_TRUE(rig.computers[1].start_agent());
  EXPECT_EQ(keepers(save(*log, 1)).size(), 3);
}

TEST_F(LogsOfThree, NothingIsRemovedWhileAHeadCannotBeRead) {
  const Commit made = save(*author(), 50);
  power_off({0, 1, 2});
  for (std::size_t machine = 0; machine < 3; ++machine) {
    rig.computers[machine].disk.copies.unreadable = 1;
    boot(machine);
  }
  rig.run_for(5 * kSecond);
  EXPECT_EQ(keepers(made).size(), 3);
}

TEST_F(LogsOfThree, AHeadOfAClonesHistoryReplacesNone) {
  const auto log = author();
  const Commit saved = save(*log, 10);
  LogAuthor clone(*rig.workers[0], owner(), runs);
  for (int page = 0; page < 5; ++page) clone.append(std::string(kPagePayloadBytes - 4, 'x'));
  const LogFiles::Image before = files(0).files();
  clone.commit();
  // Only its head arrives.
  files(0).replace(before);
  EXPECT_FALSE(is_copied_within(0, 3 * kSecond));
  for (const Computer& computer : rig.computers)
    EXPECT_TRUE(reads_whole({&computer}, owner(), saved));
  EXPECT_EQ(fetch(1, 0).incarnations.size(), 1);
}

TEST_F(LogsOfThree, AHeadWhosePagesAreNowhereHoldsUpNoSuccessor) {
  const Commit saved = save(*author(), 1);
  ASSERT_TRUE(opens_on(0, 0));
  author({.head = {{{77, 0, 5, 1}}}})->commit();
  EXPECT_FALSE(is_copied_within(0, kSecond));
  ASSERT_TRUE(opens_on(0, 0));
  EXPECT_EQ(fetch(0, 0).newer, saved.stamp);
}

TEST_F(LogsOfThree, OneLastsThrough120CrashesInARow) {
  Commit made;
  for (std::size_t run = 0; run < LogHead::kMostRuns; ++run) {
    ASSERT_TRUE(opens_on(0, 0));
    const auto log = author(made);
    made = save(*log, 1);
  }
  EXPECT_EQ(made.head.runs.size(), LogHead::kMostRuns);
  rig.run_for(2 * kSecond);
  for (const Computer& computer : rig.computers)
    EXPECT_TRUE(reads_whole({&computer}, owner(), made));
}

TEST_F(Logs, ARollingRestartCopiesNoLogTwiceToOneDisk) {
  const auto log = author();
  save(*log, 200);
  for (Computer& computer : rig.computers) {
    computer.kill_agent();
    ASSERT_TRUE(computer.start_agent());
    await_serving(computer.index());
    save(*log, 1);
  }
  for (const Computer& computer : rig.computers) EXPECT_LE(computer.disk.logs.pages_written, 205);
}

// Unpaced, the typical wait is 26 ms.
TEST(PagePulls, LeaveLittleQueueForMessagesOnANarrowLink) {
  constexpr std::int64_t kBytesPerSecond = 12'500'000;
  constexpr std::size_t kPages = 6000;
  Fleet fleet = make_fleet(2, 4);
  fleet.settings = {};
  Rig rig(fleet);
  rig.network.divide([](const Station& station) { return station.index == 0; },
                     Bottleneck(kBytesPerSecond, 100 * kMillisecond));
  ASSERT_TRUE(rig.boot(30 * kSecond));
  rig.run_for(4 * kSecond);
  LogAuthor log(*rig.workers[0], owner_of(fleet.workers[0]), 1);
  for (std::size_t page = 0; page < kPages; ++page)
    log.append(std::string(kPagePayloadBytes - 4, 'x'));
  const Stamp stamp = log.commit().stamp;
  ASSERT_TRUE(
      rig.run_until([&] { return rig.computers[1].disk.logs.pages_written != 0; }, 10 * kSecond));
  const Time end = rig.timeline.now() + 2 * kSecond * kPages * kPageBytes / kBytesPerSecond;
  std::vector<Time> waits;
  while (!rig.endpoint(0).state().is_copied(stamp)) {
    const Time sent_at = rig.timeline.now();
    ASSERT_LT(sent_at, end);
    ASSERT_TRUE(rig.send(2, 1, as_bytes("message")));
    ASSERT_TRUE(rig.run_until([&] { return rig.receive(1).has_value(); }, kSecond));
    waits.push_back(rig.timeline.now() - sent_at);
    rig.run_for(5 * kMillisecond);
  }
  std::ranges::sort(waits);
  EXPECT_LT(waits.at(waits.size() / 2), 10 * kMillisecond);
}

TEST(LogPages, AgreeWithASetOfSinglePages) {
  Random random(1);
  LogPages pages(8);
  std::set<std::pair<RunId, PageNumber>> model;
  const auto any_range = [&] {
    const PageNumber first = random.below(40);
    return PageRange{first, first + random.below(12)};
  };
  for (int step = 0; step < 20'000; ++step) {
    const RunId run = 1 + random.below(3);
    const PageRange range = any_range();
    const bool adds = random.one_in(2);
    bool has_removed = false;
    for (PageNumber page = range.first; page < range.end; ++page) {
      if (adds) model.insert({run, page});
      if (!adds) has_removed |= model.erase({run, page}) != 0;
    }
    if (adds) pages.add({1, run}, range, range.end);
    ASSERT_EQ(!adds && pages.remove({1, run}, range), has_removed);

    const PageRange asked = any_range();
    PageRange gap{asked.first, 0};
    while (model.contains({run, gap.first})) ++gap.first;
    for (gap.end = gap.first; gap.end < asked.end && !model.contains({run, gap.end});) ++gap.end;
    const PageRange found = pages.first_gap({1, run}, asked);
    ASSERT_EQ(found.size(), gap.size());
    ASSERT_TRUE(gap.empty() || found.first == gap.first);
    std::uint64_t lacking = 0;
    for (PageNumber page = asked.first; page < asked.end; ++page)
      lacking += 1 - model.count({run, page});
    ASSERT_EQ(pages.count_lacking(1, {{{run, asked.first, asked.end, 0}}}), lacking);
    ASSERT_EQ(pages.last_sum({1, run}, asked.end).value_or(asked.end), asked.end);
    std::uint32_t kept = 8;
    while (kept != 0 && !model.contains({run, 16 + kept - 1})) --kept;
    ASSERT_EQ(pages.kept_pages({{1, run}, 2}), kept);
  }
}

}  // namespace
}  // namespace hearsay::sim::logs_test
