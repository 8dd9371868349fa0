// When and where a set that has a log changes.
#include "client/log_reader.hpp"
#include "sim/log_fixture.hpp"
#include "sim/world/log_process.hpp"

namespace hearsay::sim::log_sets_test {
namespace {

class LogSets : public LogsAmong<7> {
 protected:
  static constexpr std::size_t kPages = 1000;

  // Saves a log that then takes about five seconds to copy.
  void SetUp() override {
    LogsAmong::SetUp();
    log = author();
    made = save(*log, kPages);
    members = keepers(made);
    ASSERT_EQ(members.size(), 3);
    member = *members.rbegin();
    for (Computer& computer : rig.computers) computer.disk.latency = 50 * kMillisecond;
  }
  // Besides the first members.
  Machines newcomers() {
    Machines machines;
    for (const Computer& computer : rig.computers) {
      if (computer.disk.logs.pages_written != 0 && !members.contains(computer.index()))
        machines.insert(computer.index());
    }
    return machines;
  }

  std::unique_ptr<LogAuthor> log;
  Commit made;
  Machines members;
  std::size_t member = 0;
};

TEST_F(LogSets, ANewcomerThatMakesProgressIsNotReplaced) {
  cut_power(member);
  commit(*log, 1);
  EXPECT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_EQ(newcomers().size(), 1);
}

TEST_F(LogSets, NorIsAMemberThatIsLongOverALargeCommit) {
  rig.computers[0].disk.latency = rig.computers[*std::next(members.begin())].disk.latency =
      kMillisecond;
  commit(*log, kPages);
  EXPECT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_EQ(newcomers(), Machines{});
}

TEST_F(LogSets, ANewcomerThatStallsIsReplaced) {
  cut_power(member);
  commit(*log, 1);
  ASSERT_TRUE(rig.run_until([&] { return !newcomers().empty(); }, 10 * kSecond));
  rig.run_for(2 * kSecond);
  const std::size_t stalled = *newcomers().begin();
  rig.computers[stalled].disk.hung_until = rig.timeline.now() + 100 * kSecond;
  EXPECT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_FALSE(keepers(made).contains(stalled));
}

TEST_F(LogSets, AMemberThatGoesWithoutAWordIsSoonBeingReplaced) {
  cut_power(member);
  commit(*log, 1);
  EXPECT_TRUE(rig.run_until([&] { return !newcomers().empty(); }, 3 * kSecond / 2));
}

TEST_F(LogSets, ACrashThatIsSoonOverCopiesNothing) {
  rig.computers[member].kill_agent();
  commit(*log, 1);
  rig.run_for(kSecond / 2);
  ASSERT_TRUE(rig.computers[member].start_agent());
  save(*log, 1);
  EXPECT_EQ(newcomers(), Machines{});
}

TEST_F(LogSets, ARollingRestartCopiesNothing) {
  for (Computer& computer : rig.computers) {
    computer.ask_agent_to_stop();
    commit(*log, 1);
    ASSERT_TRUE(rig.run_until([&] { return computer.agent() == nullptr; }, kSecond));
    commit(*log, 1);
    rig.run_for(3 * kSecond / 2);
    ASSERT_TRUE(computer.start_agent());
    save(*log, 1);
  }
  EXPECT_EQ(newcomers(), Machines{});
}

TEST_F(LogSets, SavesGoOnAsSoonAsAMemberReturnsDuringItsReplacement) {
  rig.computers[member].kill_agent();
  commit(*log, 1);
  ASSERT_TRUE(rig.run_until([&] { return !newcomers().empty(); }, 10 * kSecond));
  const std::uint64_t changes = metrics(0).sets_changed;
  ASSERT_TRUE(rig.computers[member].start_agent());
  EXPECT_TRUE(is_copied_within(0, 2 * kSecond));
  EXPECT_EQ(keepers(made), members);
  rig.run_for(15 * kSecond);
  EXPECT_EQ(metrics(0).sets_changed, changes);
}

TEST_F(LogSets, ATakeOverCopiesToOneMachineBeforeItSavesAndMovesTheSetLater) {
  const std::size_t heir = a_machine_outside(members);
  cut_power(0);
  give(with_forced_move(first_file(), 0, heir), {1, 2, 3, 4, 5, 6});
  ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
  log = author(made);
  commit(*log, 1);
  ASSERT_TRUE(is_copied_within(0, 20 * kSecond));
  EXPECT_EQ(newcomers(), Machines{heir});
  for (int second = 0; second < 20; ++second) {
    commit(*log, 1);
    ASSERT_TRUE(is_copied_within(0, 3 * kSecond));
    rig.run_for(kSecond);
  }
  EXPECT_GT(newcomers().size(), 1);
}

// A log of w0 is copied over links with a round trip of 2 ms, with the default bounds.
class LongCopies : public testing::Test {
 protected:
  static constexpr std::int64_t kSlow = 125'000'000;
  static constexpr std::int64_t kFast = 10 * kSlow;
  static constexpr std::size_t kPages = 16'000;

  void boot(std::size_t machines, std::int64_t bytes_per_second) {
    fleet = make_fleet(machines, 2 * machines);
    fleet.settings = {};
    rig.emplace(fleet, NetworkShape{.window = 8 << 20, .bytes_per_second = bytes_per_second});
    for (Computer& from : rig->computers) {
      from.disk.latency = kMillisecond / 2;
      for (Computer& to : rig->computers) {
        Path& path = rig->network.path(from.station, to.station);
        path.extra_delay = kMillisecond - path.delay;
      }
    }
    ASSERT_TRUE(rig->boot(30 * kSecond));
    rig->run_for(4 * kSecond);
  }
  // Returns once the first pages have reached another machine.
  void commit(Time limit = 10 * kSecond) {
    LogAuthor log(*rig->workers[0], owner_of(fleet.workers[0]), 1);
    for (std::size_t page = 0; page < kPages; ++page)
      log.append(std::string(kPagePayloadBytes - 4, 'x'));
    stamp = log.commit().stamp;
    const auto has_pages = [](const Computer& one) {
      return one.index() != 0 && one.disk.logs.pages_written != 0;
    };
    ASSERT_TRUE(
        rig->run_until([&] { return std::ranges::any_of(rig->computers, has_pages); }, limit));
    began_at = rig->timeline.now();
  }
  bool is_saved() { return rig->endpoint(0).state().is_copied(stamp); }
  std::int64_t rate_so_far() {
    return Time{kPages * kPageBytes} * kSecond / (rig->timeline.now() - began_at);
  }
  // Of messages that go the way that the pages do.
  Time p99_until(const std::function<bool()>& is_over) {
    std::vector<Time> waits;
    while (!is_over() && waits.size() < 10'000) {
      const Time sent_at = rig->timeline.now();
      EXPECT_TRUE(rig->send(2, 1, as_bytes("message")));
      EXPECT_TRUE(
          rig->run_until([&] { return rig->receive(1).has_value(); }, kSecond, 20 * kMicrosecond));
      waits.push_back(rig->timeline.now() - sent_at);
    }
    std::ranges::sort(waits);
    return waits.at(waits.size() * 99 / 100);
  }

  Fleet fleet;
  std::optional<Rig> rig;
  Stamp stamp;
  Time began_at = 0;
};

TEST_F(LongCopies, TakeMostOfALinkAndHardlyDelayMessages) {
  boot(2, kSlow);
  const Time calm =
      p99_until([&, end = rig->timeline.now() + kSecond] { return rig->timeline.now() > end; });
  commit();
  const Time busy = p99_until([&] { return is_saved(); });
  EXPECT_LT(busy, calm * 3 / 2);
  EXPECT_GT(rate_so_far(), kSlow * 2 / 3);
}

TEST_F(LongCopies, AreNotStalledByADelayThatTheyDidNotCause) {
  boot(2, kSlow);
  commit();
  rig->network.path(rig->computers[0].station, rig->computers[1].station).extra_delay +=
      2 * kMillisecond;
  ASSERT_TRUE(rig->run_until([&] { return is_saved(); }, 30 * kSecond));
  EXPECT_GT(rate_so_far(), kSlow / 2);
}

TEST_F(LongCopies, GoOnBesideAStreamOfLargeMessages) {
  boot(2, kSlow);
  commit();
  const std::string large(256 << 10, 'x');
  const auto has_saved_beside_them = [&] {
    while (rig->send(2, 1, as_bytes(large))) continue;
    while (rig->receive(1)) continue;
    return is_saved();
  };
  EXPECT_TRUE(rig->run_until(has_saved_beside_them, 10 * kSecond));
}

// Each ask waits for far longer than one that is lost is given.
TEST_F(LongCopies, EndOverAVeryNarrowLink) {
  constexpr std::int64_t kNarrow = 100'000;
  boot(2, kSlow);
  rig->network.path(rig->computers[0].station, rig->computers[1].station).throttle = kNarrow;
  commit(60 * kSecond);
  rig->run_for(150 * kSecond);
  EXPECT_GT(rig->computers[1].disk.logs.pages_written * kPageBytes, 125 * kNarrow);
}

// Such a link keeps stalling. What was asked for before a stall takes a minute to send.
TEST_F(LongCopies, EndOverAVeryNarrowLinkThatStalls) {
  constexpr std::int64_t kNarrow = 100'000;
  boot(2, kSlow);
  Computer& puller = rig->computers[1];
  rig->network.path(rig->computers[0].station, puller.station).throttle = kNarrow;
  commit(60 * kSecond);
  for (int stall = 0; stall < 5; ++stall) {
    rig->cut(rig->computers[0], puller);
    rig->run_for(2 * kSecond);
    rig->mend(rig->computers[0], puller);
    rig->run_for(28 * kSecond);
  }
  EXPECT_GT(puller.disk.logs.pages_written * kPageBytes, 75 * kNarrow);
}

// A desk, or three usual stretches, hold a third of what is on its way there.
TEST_F(LongCopies, BorrowMemoryForAFastLink) {
  boot(4, kFast);
  commit();
  ASSERT_TRUE(rig->run_until([&] { return is_saved(); }, 10 * kSecond));
  EXPECT_GT(rate_so_far(), kFast / 3);

  Computer& outsider = *std::ranges::find_if(
      rig->computers, [](const Computer& one) { return one.disk.logs.pages_written == 0; });
  ASSERT_TRUE(rig->run_until([&] { return visit_log_room(outsider).has_value(); }, kSecond));
  LogReader reader(*visit_log_room(outsider), 0);
  ASSERT_TRUE(
      rig->run_until([&] { return reader.try_open(rig->timeline.now()).has_value(); }, kSecond));
  began_at = rig->timeline.now();
  std::size_t records = 0;
  const auto has_read_all = [&] {
    Result<std::optional<Bytes>> record;
    while ((record = reader.try_next(rig->timeline.now())) && *record) ++records;
    return record.has_value();
  };
  ASSERT_TRUE(rig->run_until(has_read_all, 10 * kSecond, 100 * kMicrosecond));
  EXPECT_EQ(records, kPages);
  EXPECT_GT(rate_so_far(), kFast * 3 / 10);
  // But for the start, when the desk has yet to pull ahead, no page comes twice.
  EXPECT_LE(outsider.agent()->metrics().log_bytes_pulled, (kPages + 256) * kPageBytes);
  EXPECT_LE(outsider.agent()->memory(), fleet.settings.agent_memory);
}

}  // namespace
}  // namespace hearsay::sim::log_sets_test
