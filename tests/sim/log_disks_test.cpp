// Logs on disks that are small or full, and readers that take their time.
#include "base/error.hpp"
#include "sim/log_clients_fixture.hpp"

namespace hearsay::sim::log_disks_test {
namespace {

using SmallDisks = TroubledAmong<6>;

TEST_F(SmallDisks, CopyNothingOfALogThatDoesNotFit) {
  const auto log = author();
  const Commit made = save(*log, 150);
  const Machines members = keepers(made);
  Machines small;
  for (std::size_t machine = 0; machine < 6; ++machine) {
    if (!members.contains(machine)) small.insert(machine);
  }
  for (const std::size_t machine : small) files(machine).room_pages = 120;
  rig.run_for(2 * kSecond);
  power_off({*members.rbegin()});
  commit(*log, 1);
  EXPECT_FALSE(is_copied_within(0, 20 * kSecond));
  for (const std::size_t machine : small) EXPECT_EQ(files(machine).pages_written, 0);
  EXPECT_NE(said.find("this disk has no room for"), std::string::npos);

  files(*small.rbegin()).room_pages = 200;
  EXPECT_TRUE(is_copied_within(0, 10 * kSecond));
}

class DeadFiles : public TroubledAmong<1, 2> {
 protected:
  DeadFiles() { rig.computers[0].tuning.logs.linger = 600 * kSecond; }
  void SetUp() override {
    TroubledAmong::SetUp();
    log = author();
    first = save(*log, 10 * kFilePages);
  }
  void rewrite(std::size_t pages) {
    log->trim();
    save(*log, pages);
  }

  std::unique_ptr<LogAuthor> log;
  Commit first;
};

TEST_F(DeadFiles, GoFromADiskThatHasNoRoomForAnotherCopy) {
  rewrite(1);
  rig.computers[0].disk.copies.room_blocks = rig.computers[0].disk.copies.synced().size();
  publish(1, text_of(1, 16 * kCopyBlockBytes));
  rig.run_for(kSecond);
  files(0).room_pages = 0;
  rig.run_for(5 * kSecond);
  EXPECT_EQ(files(0).files().size(), 1);
  rig.computers[0].disk.copies.room_blocks = SIZE_MAX;
  EXPECT_TRUE(is_copied_within(1, 5 * kSecond));
}

TEST_F(DeadFiles, GoBesideABusyPublisherAndALargeFileOfCopies) {
  Computer& computer = rig.computers[0];
  publish_and_wait(1, "far out");
  power_off({0});
  // The versions lie at its end, so it stays that long.
  CopyFile::Image image(Inventory::kBlocks);
  std::ranges::copy(computer.disk.copies.synced(), std::back_inserter(image));
  computer.disk.copies.replace(image);
  computer.disk.latency = 100 * kMicrosecond;
  boot(0);
  ASSERT_TRUE(opens_on(0, 0) && opens_on(1, 0));
  log = author(first);
  rewrite(1);
  computer.disk.latency = 20 * kMillisecond;
  const auto publish_for = [&](int turns) {
    for (; turns != 0; --turns, rig.run_for(kMillisecond)) publish(1, "busy");
  };
  publish_for(200);
  files(0).room_pages = 0;
  publish_for(3000);
  EXPECT_EQ(files(0).files().size(), 1);
}

TEST_F(DeadFiles, ThatAreBeingReadOutliveNewerOnes) {
  const LogAccess access = room(0);
  LogDesk& desk = access.room.header().desks[0];
  files(0).room_pages = 30 * kFilePages;
  for (std::uint32_t file = 0; file < 10; ++file) {
    const LogAsk ask{.serial = file + 1,
                     .pages = 1,
                     .run = first.head.runs[0].run,
                     .first = std::uint64_t{file} * kFilePages};
    desk.places[0].ask.store(ask);
    access.call();
    rig.run_for(100 * kMillisecond);
    ASSERT_EQ(desk.places[0].answer.load().ask, ask);
    ASSERT_EQ(desk.places[0].answer.load().trouble, LogTrouble::none) << "file " << file;
    rewrite(3 * kFilePages);
    rig.run_for(kSecond);
  }
}

class SeldomPolledLog : public TroubledAmong<3> {
 protected:
  SeldomPolledLog() { rig.computers[1].tuning.logs.linger = 600 * kSecond; }
  // The count of its records.
  Result<std::size_t> read_every(Time gap, int looks) {
    std::size_t count = 0;
    for (; looks != 0; --looks, rig.run_for(gap)) {
      Result<std::optional<Bytes>> record;
      while ((record = reader->try_next(rig.timeline.now())) && *record) ++count;
      if (record) return count;
      if (record.error().code != Errc::empty) return fail(record.error());
    }
    return fail(Errc::empty);
  }
};

TEST_F(SeldomPolledLog, IsReadInAFewLooks) {
  const Commit made = save(*author(), 600);
  ASSERT_TRUE(opens_reader(1));
  EXPECT_EQ(read_every(5 * kSecond, 6).value_or(0), made.records.size());
}

TEST_F(SeldomPolledLog, GetsNoErrorIfItsDeskIsTakenBack) {
  const Commit made = save(*author(), 5);
  ASSERT_TRUE(opens_reader(1));
  rig.computers[1].kill_agent();
  rig.computers[1].tuning.logs.linger = 0;
  ASSERT_TRUE(rig.computers[1].start_agent());
  const Result<std::size_t> read = read_every(3 * kSecond, 12);
  EXPECT_TRUE(!read && read.error().code == Errc::empty);
  EXPECT_EQ(read_rest().value_or(0), made.records.size());
}

TEST_F(SeldomPolledLog, KeepsItsDeskWhileOthersAreFree) {
  const Commit made = save(*author(), 5);
  ASSERT_TRUE(opens_reader(1));
  ASSERT_FALSE(read_every(kSecond, 1));
  LogReader other(room(1), 0);
  ASSERT_TRUE(
      rig.run_until([&] { return other.try_open(rig.timeline.now()).has_value(); }, kSecond));
  EXPECT_EQ(read_every(kSecond, 1).value_or(0), made.records.size());
}

}  // namespace
}  // namespace hearsay::sim::log_disks_test
