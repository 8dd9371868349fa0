// The file of copies on a real disk, and the import of what version 0.1 kept in shared memory.
#include "agent/copy_file.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <xxhash.h>

#include <csignal>
#include <fstream>

#include "agent/old_store.hpp"
#include "protocol/epochs/floors.hpp"

namespace hearsay::agent {
namespace {

constexpr std::uint64_t kFleet = 0x1122'3344'5566'7788;

class RealCopies : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "hearsay-copies.XXXXXX";
    folder = mkdtemp(name.data());
    path = folder / "m0" / "copies";
  }
  void TearDown() override { std::filesystem::remove_all(folder); }

  std::map<WorkerId, std::string> states() {
    std::stringstream whole;
    whole << std::ifstream(path).rdbuf();
    const Bytes file = as_bytes(whole.view());
    CopyScan scan(kFleet);
    EXPECT_TRUE(scan.feed(file));
    std::map<WorkerId, std::string> found;
    for (const auto& [label, blocks, head] : scan.finish()) {
      std::vector<std::byte> state;
      const Bytes own = file.subspan(blocks[0] * kCopyBlockBytes, blocks.size() * kCopyBlockBytes);
      EXPECT_TRUE(take_copy(own, kFleet, label, state));
      found[label.subject] = as_text(state);
    }
    return found;
  }

  std::filesystem::path folder;
  std::filesystem::path path;
};

TEST_F(RealCopies, BlocksComeBackFromWhereTheyWerePutAndMissingOnesAsZeros) {
  CopyFile file(path);
  ASSERT_TRUE(file.perform({}).outcome);
  std::vector<std::byte> bytes(3 * kCopyBlockBytes);
  for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = std::byte(1 + at / kCopyBlockBytes);
  ASSERT_TRUE(file.perform({CopyJob::Kind::write, BlockList{0, 1, 4}, bytes, 5}).outcome);

  CopyFile again(path);
  EXPECT_EQ(again.perform({}).file_blocks, 5);
  ASSERT_TRUE(again.perform({CopyJob::Kind::read, BlockList{4, 9, 1}, bytes}).outcome);
  EXPECT_EQ(bytes[0], std::byte{3});
  EXPECT_EQ(bytes[kCopyBlockBytes], std::byte{0});
  EXPECT_EQ(bytes.back(), std::byte{2});
  ASSERT_TRUE(again.perform({CopyJob::Kind::write, {}, {}, 2}).outcome);
  EXPECT_EQ(std::filesystem::file_size(path), 2 * kCopyBlockBytes);
}

TEST_F(RealCopies, AReadGoesToTheDiskThoughTheCacheCannotBeDropped) {
  CopyFile file(path);
  ASSERT_TRUE(file.perform({}).outcome);
  std::vector<std::byte> bytes(kCopyBlockBytes, std::byte{1});
  ASSERT_TRUE(file.perform({CopyJob::Kind::write, BlockList{0}, bytes, 1}).outcome);
  const auto sectors_read = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_inblock;
  };
  // A page that is mapped stays in the cache, as one does that is part of a larger folio.
  const auto opened = os::open_file(path, O_RDONLY);
  posix_fadvise(opened.value().get(), 0, 0, POSIX_FADV_DONTNEED);
  const auto at_first = sectors_read();
  void* page = mmap(nullptr, bytes.size(), PROT_READ, MAP_SHARED | MAP_POPULATE, opened->get(), 0);
  const auto before = sectors_read();
  ASSERT_TRUE(file.perform({CopyJob::Kind::read, BlockList{0}, bytes}).unread.empty());
  munmap(page, bytes.size());
  if (before == at_first) GTEST_SKIP() << "this file system has no disk, or counts no reads";
  EXPECT_GT(sectors_read(), before);
}

TEST_F(RealCopies, NoWriteSucceedsOnceTheFileIsRemovedOrCutShort) {
  CopyFile file(path);
  std::vector<std::byte> bytes(kCopyBlockBytes);
  for (const bool is_removed : {true, false}) {
    ASSERT_TRUE(file.perform({}).outcome);
    ASSERT_TRUE(file.perform({CopyJob::Kind::write, BlockList{0}, bytes, 1}).outcome);
    if (is_removed) std::filesystem::remove_all(path.parent_path());
    if (!is_removed) std::filesystem::resize_file(path, 0);
    const CopyJobEnd end = file.perform({CopyJob::Kind::write, BlockList{1}, bytes, 2});
    EXPECT_FALSE(end.outcome);
    EXPECT_TRUE(end.is_file_gone);
  }
}

TEST_F(RealCopies, AFailedWriteGivesUpTheBlocksThatItAdded) {
  CopyFile file(path);
  ASSERT_TRUE(file.perform({}).outcome);
  std::vector<std::byte> bytes(2 * kCopyBlockBytes, std::byte{1});
  ASSERT_TRUE(file.perform({CopyJob::Kind::write, BlockList{0, 1}, bytes, 2}).outcome);
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit tight{3 * kCopyBlockBytes, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  const CopyJobEnd end = file.perform({CopyJob::Kind::write, BlockList{2, 3}, bytes, 4});
  setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);
  EXPECT_FALSE(end.outcome || end.is_file_gone);
  EXPECT_EQ(std::filesystem::file_size(path), 2 * kCopyBlockBytes);
  EXPECT_TRUE(file.perform({CopyJob::Kind::write, BlockList{2, 3}, bytes, 4}).outcome);
  EXPECT_EQ(std::filesystem::file_size(path), 4 * kCopyBlockBytes);
}

template <class T>
void put_at(std::ofstream& file, std::size_t offset, const T& value) {
  file.seekp(static_cast<std::streamoff>(offset));
  file.write(reinterpret_cast<const char*>(&value), sizeof value);
}

TEST_F(RealCopies, OnlyMachinesThatTheOldAgentHadRetiredAreAccountedFor) {
  Fleet fleet{.id = kFleet, .state_dir = folder / "state", .run_dir = folder / "run"};
  for (MachineId id = 0; id < 4; ++id)
    fleet.machines.push_back({.id = id, .name = "m" + std::to_string(id), .retired = id != 0});
  const Result<MachineFolders> folders = MachineFolders::take(fleet, fleet.machines[0]);
  ASSERT_TRUE(folders);
  // It had m0 and m2 in service, and did not know of m3.
  std::ofstream(folders->run.listing()) << "m 0 0 m0\nm 1 1 m1\nm 2 2 m2\nw 3 0 w3\n";
  std::ofstream view(folders->run.view());
  view << "HRSYVEW3";
  put_at(view, 8, kFleet);
  put_at(view, 571'520, std::array<std::uint64_t, 7>{2, 0, 0, 0, 2, 0, 0});
  view.close();

  ASSERT_TRUE(upgrade_record(*folders, fleet));
  Floors floors;
  ASSERT_TRUE(floors.load(as_bytes(folders->read_record().value()), fleet));
  EXPECT_EQ(floors.accounted_for(), MachineList{1});
}

TEST_F(RealCopies, TheWholeVersionsOfTheLastReleaseAreImportedOnce) {
  const os::RunFolder run{folder};
  std::ofstream view(run.view());
  view << "HRSYVEW3";
  put_at(view, 8, kFleet);
  put_at(view, 52, std::uint32_t{65536});
  put_at(view, 56, std::uint16_t{10});
  put_at(view, 168, std::uint32_t{4});
  put_at(view, 4095, char{0});
  view.close();
  std::ofstream store(run.state());
  const auto start_of = [](std::size_t block) { return 700'416 + 4096 * block; };
  const auto put_version = [&](std::uint32_t first, std::uint32_t second, std::uint32_t subject,
                               const std::string& text, std::uint64_t damage) {
    const Stamp stamp{0x17f5'1e50'1018, 3};
    const std::uint64_t seed = stamp.incarnation * 31 + (stamp.event << 16) + subject;
    put_at(store, start_of(first), std::array<std::uint32_t, 2>{1, second});
    put_at(store, start_of(first) + 8, stamp);
    put_at(store, start_of(first) + 24,
           XXH3_64bits_withSeed(text.data(), text.size(), seed) + damage);
    put_at(store, start_of(first) + 32,
           std::array{static_cast<std::uint32_t>(text.size()), subject});
    store << text.substr(0, 4056);
    if (text.size() > 4056)
      store.seekp(static_cast<std::streamoff>(start_of(second) + 40)) << text.substr(4056);
  };
  const std::string long_text = std::string(5000, 'x') + "end";
  put_version(2, 0, 7, long_text, 0);
  put_version(1, 0, 8, "short", 0);
  put_version(3, 0, 9, "damaged", 1);
  put_at(store, start_of(4) - 1, char{0});
  store.close();

  EXPECT_EQ(import_old_store(run, path, kFleet + 1), 0);
  EXPECT_EQ(import_old_store(run, path, kFleet), 2);
  EXPECT_EQ(import_old_store(run, path, kFleet), 0);
  EXPECT_EQ(states(), (std::map<WorkerId, std::string>{{7, long_text}, {8, "short"}}));
}

}  // namespace
}  // namespace hearsay::agent
