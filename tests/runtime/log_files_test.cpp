// The files of logs on a real disk.
#include "agent/log_files.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

namespace hearsay::agent {
namespace {

using testing::HasSubstr;
using Kind = LogJob::Kind;

constexpr LogFile kFile{{0xfedc'ba98'7654'3211, 0x2a}, 17};

class RealLogs : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(parent); }

  static std::filesystem::path make_parent() {
    std::string name = testing::TempDir() + "hearsay-logs.XXXXXX";
    return mkdtemp(name.data());
  }
  // A page for each letter.
  LogJobEnd write(std::uint32_t first, std::string_view letters, std::uint32_t kept_pages = 0) {
    std::string bytes;
    for (const char letter : letters) bytes.append(kPageBytes, letter);
    return files.perform(
        {Kind::write, kFile, first, std::as_writable_bytes(std::span(bytes)), kept_pages});
  }
  // With a dot for zeros.
  std::string read(Kind kind, std::uint32_t first, std::size_t count) {
    std::string bytes(count * kPageBytes, '?');
    EXPECT_TRUE(
        files.perform({kind, kFile, first, std::as_writable_bytes(std::span(bytes))}).outcome);
    std::string letters;
    for (std::size_t at = 0; at < bytes.size(); at += kPageBytes) {
      EXPECT_EQ(bytes.substr(at, kPageBytes), std::string(kPageBytes, bytes[at]));
      letters += bytes[at] == 0 ? '.' : bytes[at];
    }
    return letters;
  }

  std::filesystem::path parent = make_parent();
  std::filesystem::path folder = parent / "logs";
  LogFiles files{folder, 0};
};

TEST_F(RealLogs, NothingIsMadeUntilTheFirstWrite) {
  const LogJobEnd listed = files.perform({});
  EXPECT_TRUE(listed.outcome && listed.files.empty());
  EXPECT_EQ(read(Kind::read, 0, 2), "..");
  EXPECT_TRUE(files.perform({Kind::remove, kFile}).outcome);
  EXPECT_FALSE(std::filesystem::exists(folder));
}

TEST_F(RealLogs, PagesComeBackFromWhereTheyWerePutAndMissingOnesAsZeros) {
  ASSERT_TRUE(write(1, "ab").outcome);
  ASSERT_TRUE(write(4, "c", 3).outcome);
  for (const Kind kind : {Kind::read, Kind::scrub}) EXPECT_EQ(read(kind, 0, 7), ".ab.c..");
  std::filesystem::resize_file(files.path_of(kFile), 2 * kPageBytes + 100);
  for (const Kind kind : {Kind::read, Kind::scrub}) EXPECT_EQ(read(kind, 1, 3), "a..");
}

TEST_F(RealLogs, AListHasItsOwnFilesAndNoOthers) {
  ASSERT_TRUE(write(2, "a").outcome);
  EXPECT_EQ(files.path_of(kFile).filename(), "fedcba9876543211-000000000000002a-17");
  for (const char* other : {"notes", "fedcba9876543211-000000000000002a-17.bak",
                            "fedcba9876543211-000000000000002a-017"})
    std::ofstream(folder / other) << "an operator's";
  const LogJobEnd listed = files.perform({});
  ASSERT_EQ(listed.files.size(), 1);
  EXPECT_EQ(listed.files[0].file, kFile);
  EXPECT_EQ(listed.files[0].pages, 3);
  EXPECT_TRUE(files.perform({Kind::remove, kFile}).outcome);
  EXPECT_TRUE(files.perform({}).files.empty());
}

// They are long, for systems whose blocks are.
TEST_F(RealLogs, AListHasTheHoles) {
  ASSERT_TRUE(write(512, std::string(512, 'a')).outcome);
  ASSERT_TRUE(write(1536, "b", 1024).outcome);
  const std::vector<PageRange> holes = files.perform({}).files.at(0).holes;
  ASSERT_EQ(holes.size(), 2);
  EXPECT_EQ(std::pair(holes[0].first, holes[0].size()), std::pair(0UL, 512UL));
  EXPECT_EQ(std::pair(holes[1].first, holes[1].size()), std::pair(1024UL, 512UL));
  EXPECT_EQ(read(Kind::scrub, 1000, 40), std::string(24, 'a') + std::string(16, '.'));
}

TEST_F(RealLogs, WritesThatAreBegunTogetherEndEachByItself) {
  std::vector page(kPageBytes, std::byte{'a'});
  const LogFile gone{{2, 1}, 0};
  const LogFile other{{3, 1}, 0};
  const std::vector<LogJobEnd> ends = files.perform_all(
      std::array{LogJob{Kind::write, other, 0, page}, LogJob{Kind::write, gone, 1, page, 1},
                 LogJob{Kind::write, kFile, 1, page}});
  ASSERT_EQ(ends.size(), 3);
  EXPECT_TRUE(ends[0].outcome && ends[2].outcome);
  EXPECT_TRUE(!ends[1].outcome && ends[1].is_file_gone);
  EXPECT_EQ(read(Kind::scrub, 0, 2), ".a");
  EXPECT_EQ(files.perform({}).files.size(), 2);
}

TEST_F(RealLogs, AFileThatHasLostSyncedPagesIsNotMadeLongAgain) {
  ASSERT_TRUE(write(0, "abc").outcome);
  std::filesystem::resize_file(files.path_of(kFile), 2 * kPageBytes);
  EXPECT_TRUE(write(3, "d", 3).is_file_gone);
  EXPECT_EQ(std::filesystem::file_size(files.path_of(kFile)), 2 * kPageBytes);
  std::filesystem::remove_all(folder);
  const LogJobEnd end = write(3, "d", 3);
  EXPECT_TRUE(end.is_file_gone);
  EXPECT_THAT(end.outcome.error().detail, HasSubstr("was removed or cut short"));
  EXPECT_FALSE(std::filesystem::exists(folder));
}

TEST(DiskRoom, SpillsStopBeforeLogsWhereverLogsFit) {
  for (std::uint64_t size = 257 << 20; size < std::uint64_t{1} << 44; size += size / 3) {
    const DiskRoom room{size, size};
    EXPECT_GT(room.left_by_spills(), DiskRoom::kLeftByLogs);
    EXPECT_GT(room.free_above(room.left_by_spills()), 0);
  }
  EXPECT_EQ((DiskRoom{200 << 20, 0}.left_by_spills()), 64 << 20);
}

// That file system gives no size.
TEST(DiskRoom, IsBoundlessWhereNoSizeIsKnown) {
  EXPECT_EQ(DiskRoom::of("/proc").value().free, DiskRoom::kBoundless);
}

TEST_F(RealLogs, AListTellsOfRoomBeforeTheFirstWrite) {
  EXPECT_GT(files.perform({}).free_pages, 0);
}

TEST_F(RealLogs, TheyLeaveRoomForOtherFiles) {
  files = LogFiles(folder, std::uint64_t{1} << 60);
  const LogJobEnd end = write(0, "a");
  ASSERT_FALSE(end.outcome);
  EXPECT_EQ(end.outcome.error().code, Errc::no_room);
  EXPECT_THAT(end.outcome.error().detail, HasSubstr("is full"));
  EXPECT_EQ(read(Kind::read, 0, 1), ".");
}

TEST_F(RealLogs, AWriteThatFailsHalfWayGivesUpItsNewBlocks) {
  ASSERT_TRUE(write(0, "a").outcome);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{2 * kPageBytes, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const LogJobEnd end = write(1, "bc", 1);
  setrlimit(RLIMIT_FSIZE, &usual);
  std::ignore = std::signal(SIGXFSZ, handler);
  EXPECT_FALSE(end.outcome || end.is_file_gone);
  EXPECT_EQ(read(Kind::read, 0, 3), "a..");
}

TEST_F(RealLogs, AJobOnTheirThreadEndsOnTheLoop) {
  ASSERT_TRUE(write(0, "a").outcome);
  const std::shared_ptr<LoopQueue> loop = LoopQueue::make().value();
  ThreadedLogDisk disk(folder, *loop);
  EXPECT_EQ(disk.list_at_start().files.size(), 1);
  std::vector<std::byte> page(kPageBytes);
  disk.begin(std::array{LogJob{Kind::read, kFile, 0, page}});
  EXPECT_TRUE(disk.take_ends().empty());
  pollfd woken{loop->fd(), POLLIN, 0};
  ASSERT_EQ(poll(&woken, 1, 60'000), 1);
  loop->run();
  EXPECT_TRUE(disk.take_ends().at(0).outcome);
  EXPECT_EQ(page.back(), std::byte{'a'});
  EXPECT_TRUE(disk.take_ends().empty());
}

}  // namespace
}  // namespace hearsay::agent
