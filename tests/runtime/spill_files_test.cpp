#include "agent/spill_files.hpp"

#include <sys/stat.h>

#include <thread>

#include "checks.hpp"
#include "protocol/residents/spill_end.hpp"

namespace hearsay::test {
namespace {

using agent::SpillFiles;

constexpr std::uint64_t kBorder = 3 * SpillFiles::kSegmentBytes;

Result<std::string> read(const SpillFiles& files, WorkerId worker, std::uint64_t offset,
                         std::size_t length) {
  std::string text(length, 0);
  return files.read(worker, offset, std::as_writable_bytes(std::span(text))).map([&] {
    return text;
  });
}

TEST(SpillFiles, CrossSegmentsAndSurviveTheAgent) {
  const TempFolder folder;
  const std::string text = noise(10'000);
  must(SpillFiles(folder.path() / "spill").write(4, kBorder - 3000, as_bytes(text)));
  const SpillFiles successor(folder.path() / "spill");
  EXPECT_TRUE(must(read(successor, 4, kBorder - 3000, text.size())) == text);
  EXPECT_THAT(message_of(read(successor, 4, kBorder, text.size())), HasSubstr("cut short"));
  EXPECT_FALSE(read(successor, 5, kBorder, 1));
}

TEST(SpillFiles, TakeAReadErrorForALossOnlyOnceItHasLasted) {
  const TempFolder folder;
  SpillFiles patient(folder.path(), 0, std::chrono::hours(1));
  must(patient.write(1, 0, as_bytes("kept")));
  const auto segment = folder.path() / "1" / "0";
  std::filesystem::rename(segment, folder.path() / "aside");
  // Its ELOOP stands for EIO and ESTALE, which take a real fault.
  std::filesystem::create_symlink(segment, segment);
  const auto refused = read(patient, 1, 0, 4);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, Errc::no_room);

  const SpillFiles hasty(folder.path(), 0, std::chrono::milliseconds(20));
  EXPECT_EQ(read(hasty, 1, 0, 4).error().code, Errc::no_room);
  while (read(hasty, 1, 0, 4).error().code != Errc::io) std::this_thread::yield();

  std::filesystem::remove(segment);
  EXPECT_EQ(read(patient, 1, 0, 4).error().code, Errc::io);
  std::filesystem::rename(folder.path() / "aside", segment);
  EXPECT_EQ(must(read(patient, 1, 0, 4)), "kept");
}

TEST(SpillFiles, LeaveRoomForTheIncarnationRecord) {
  const TempFolder folder;
  const std::uint64_t free = std::filesystem::space(folder.path()).available;
  SpillFiles crowded(folder.path(), 8 * free);
  EXPECT_FALSE(crowded.write(1, 0, as_bytes("letters")));
}

TEST(SpillFiles, DiscardOnlyWhatIsAskedFor) {
  const TempFolder folder;
  SpillFiles files(folder.path() / "spill");
  for (const WorkerId worker : {1, 11}) must(files.write(worker, kBorder - 2, as_bytes("abcd")));
  files.discard_below(1, kBorder - 1);
  EXPECT_EQ(must(read(files, 1, kBorder - 1, 3)), "bcd");
  files.discard_below(1, kBorder + 1);
  EXPECT_FALSE(read(files, 1, kBorder - 1, 1));
  EXPECT_EQ(must(read(files, 1, kBorder + 1, 1)), "d");
  files.discard(1);
  EXPECT_FALSE(read(files, 1, kBorder + 1, 1));
  EXPECT_EQ(must(read(files, 11, kBorder - 2, 4)), "abcd");
  files.discard_all();
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
  EXPECT_TRUE(files.write(1, 0, as_bytes("again")));
}

TEST(SpillFiles, GiveBackTheSpaceOfPartOfASegment) {
  const TempFolder folder;
  SpillFiles files(folder.path());
  const std::string text = noise(8 << 20);
  must(files.write(1, 0, as_bytes(text)));
  files.discard_below(1, text.size() - 100);
  struct stat file {};
  ASSERT_EQ(stat((folder.path() / "1" / "0").c_str(), &file), 0);
  EXPECT_LT(file.st_blocks * 512, 1 << 20);
  EXPECT_EQ(must(read(files, 1, text.size() - 100, 100)), text.substr(text.size() - 100));
}

TEST(SpillFiles, LeaveRoomOnTheDisk) {
  const TempFolder folder;
  SpillFiles files(folder.path() / "spill", std::filesystem::space(folder.path()).capacity);
  EXPECT_THAT(message_of(files.write(1, 0, as_bytes("abcd"))), HasSubstr("would stay free"));
  EXPECT_FALSE(read(files, 1, 0, 1));
}

}  // namespace
}  // namespace hearsay::test
