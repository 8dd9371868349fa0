#include <fcntl.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "agent/log.hpp"
#include "checks.hpp"
#include "os/ask_board.hpp"
#include "os/ask_doors.hpp"
#include "os/bell.hpp"
#include "os/clock.hpp"
#include "os/folders.hpp"
#include "os/lock.hpp"
#include "os/mapping.hpp"
#include "os/threads.hpp"

namespace hearsay::test {
namespace {

namespace fs = std::filesystem;
using os::Mapping;

TEST(Lock, ExcludesAnotherHolderInTheSameProcess) {
  const TempFolder folder;
  const auto file = folder.path() / "lock";
  const auto probe = must(os::LockFile::open(file));
  EXPECT_FALSE(probe.held_by_another());
  auto lock = must(os::LockFile::acquire(file, "the first", 0));
  EXPECT_TRUE(probe.held_by_another());
  EXPECT_EQ(code_of(os::LockFile::acquire(file, "it", 0)), Errc::name_in_use);
  lock.release();
  EXPECT_FALSE(probe.held_by_another());
}

TEST(Lock, IsNeitherKeptNorReleasedByAForkedChild) {
  const TempFolder folder;
  const auto file = folder.path() / "lock";
  auto lock = must(os::LockFile::acquire(file, "the parent", 0));
  EXPECT_TRUE(succeeds(forked([&] { return lock.release(), true; })));
  EXPECT_TRUE(must(os::LockFile::open(file)).held_by_another());

  const Process lingering = forked([] { return pause() != 0; });
  lock.release();
  EXPECT_TRUE(os::LockFile::acquire(file, "the child", os::to_time(patiently())));
}

TEST(Descriptor, LeavesTheNumbersOfClosedStandardStreamsFree) {
  const TempFolder folder;
  EXPECT_TRUE(succeeds(forked([&] {
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) close(stream);
    const auto file = os::open_file(folder.path() / "file", O_RDWR | O_CREAT);
    return file && file->get() > STDERR_FILENO && write(file->get(), "x", 1) == 1 &&
           fcntl(file->get(), F_GETFD) == FD_CLOEXEC && fcntl(STDIN_FILENO, F_GETFD) == -1;
  })));
}

TEST(Bell, KeepsARingWhileTheOtherSideComesAndGoes) {
  const TempFolder folder;
  const auto listener = must(os::Bell::open(folder.path() / "bell"));
  EXPECT_FALSE(readable(listener.fd()));
  must(os::Bell::open(folder.path() / "bell")).ring();
  EXPECT_TRUE(readable(listener.fd()));
  listener.silence();
  EXPECT_FALSE(readable(listener.fd()));
}

TEST(Bell, NeverBlocksWhenNobodyListens) {
  const TempFolder folder;
  const auto bell = must(os::Bell::open(folder.path() / "bell"));
  for (int ring = 0; ring < 100'000; ++ring) bell.ring();
  EXPECT_TRUE(readable(bell.fd()));
}

TEST(Mapping, GrowsInPlaceAndNeverShrinks) {
  const TempFolder folder;
  auto writer = must(Mapping::open(folder.path() / "file", Mapping::Access::create, 1 << 20));
  const auto reader = must(Mapping::open(folder.path() / "file", Mapping::Access::read, 1 << 20));
  must(writer.grow(100'000));
  writer.data()[99'999] = std::byte{7};
  must(must(Mapping::open(folder.path() / "file", Mapping::Access::write, 1 << 20)).grow(10));
  EXPECT_EQ(reader.size(), 100'000U);
  EXPECT_EQ(reader.data()[99'999], std::byte{7});
  EXPECT_EQ(fs::status(folder.path() / "file").permissions(), fs::perms{0600});
}

TEST(Mapping, NamesThePathAndTheBytesThatItCannotHave) {
  const TempFolder folder;
  EXPECT_TRUE(succeeds(forked([&] {
    const rlimit small{4096, 4096};
    setrlimit(RLIMIT_FSIZE, &small);
    std::signal(SIGXFSZ, SIG_IGN);
    const auto file = folder.path() / "file";
    auto mapping = must(Mapping::open(file, Mapping::Access::create, 1 << 20));
    return message_of(mapping.grow(50'000))
        .starts_with("cannot allocate 50000 bytes for " + file.string());
  })));
}

TEST(Mapping, IsAbsentFromAChild) {
  const TempFolder folder;
  auto mapping = must(Mapping::open(folder.path() / "file", Mapping::Access::create, 4096));
  must(mapping.grow(4096));
  const auto mapped = [&] { return msync(mapping.data(), 4096, MS_ASYNC) == 0; };
  EXPECT_TRUE(mapped());
  EXPECT_FALSE(succeeds(forked(mapped)));
}

TEST(Folders, AreMadePrivate) {
  const TempFolder folder;
  const auto inner = folder.path() / "run" / "m0";
  must(os::make_private_folder(inner));
  fs::permissions(inner, fs::perms::all);
  must(os::make_private_folder(inner));
  EXPECT_EQ(fs::status(inner).permissions(), fs::perms::owner_all);
}

TEST(Folders, OfAnotherUserAreRefused) {
  const TempFolder folder;
  const auto inner = folder.path() / "run" / "m0";
  must(os::make_private_folder(inner));
  for (const auto& taken : {inner, inner.parent_path()}) {
    if (chown(taken.c_str(), 65534, 65534) != 0) GTEST_SKIP() << "only root can give a folder away";
    EXPECT_THAT(message_of(os::make_private_folder(inner)),
                HasSubstr(taken.string() + " belongs to user 65534"));
    EXPECT_EQ(code_of(os::check_own_folder(inner)), Errc::io);
  }
}

TEST(Threads, TakeNoSignalsAndLeaveTheCallersMaskAlone) {
  const auto blocks_interrupts = [] {
    sigset_t mask;
    pthread_sigmask(SIG_BLOCK, nullptr, &mask);
    return sigismember(&mask, SIGINT) == 1;
  };
  const bool before = blocks_interrupts();
  os::start_thread("test", [&] { EXPECT_TRUE(blocks_interrupts()); }).join();
  EXPECT_EQ(blocks_interrupts(), before);
}

TEST(Log, LimitsAFloodAndSaysHowMuchItLeftOut) {
  std::vector<std::string> lines;
  agent::Log log([&](LogLevel, std::string_view line) { lines.emplace_back(line); }, 3);
  for (int count = 0; count < 1000; ++count) log.warn("two\nlines");
  EXPECT_LT(lines.size(), 100U);
  EXPECT_EQ(lines.front(), "two\\x0alines");
  EXPECT_TRUE(eventually([&] {
    log.warn("later");
    return lines.back().ends_with("earlier lines left out)");
  }));
}

TEST(AskBoard, GivesEachRecentIdOnceAndSurvivesBeingCutShort) {
  const TempFolder folder;
  const auto file = folder.path() / "asked";
  auto reader = must(os::AskBoard::make(file));
  const auto writer = must(os::AskBoard::open(file));
  const auto take = [&](Time now) {
    std::vector<std::uint32_t> ids(2);
    ids.resize(reader.take(ids, now));
    return ids;
  };
  writer.name(9, kSecond);
  for (const std::uint32_t id : {0, 5000, 131071}) writer.name(id, 60 * kSecond);
  EXPECT_THAT(take(60 * kSecond), testing::ElementsAre(0, 5000));
  EXPECT_THAT(take(60 * kSecond), testing::ElementsAre(131071));
  EXPECT_THAT(take(60 * kSecond), testing::IsEmpty());
  std::filesystem::resize_file(file, 1);
  writer.name(5000, 63 * kSecond);
  EXPECT_THAT(take(63 * kSecond), testing::ElementsAre(5000));
}

TEST(AskDoors, GiveEachIdThatWasNamedAlsoToTheNextReader) {
  const TempFolder folder;
  const auto path = folder.path() / "doors";
  must(must(os::AskDoors::watch(path)).add(0, 10));
  const auto reader = must(os::AskDoors::watch(path));
  must(reader.add(5, 5001));
  const auto take = [&] {
    std::vector<std::uint32_t> ids(2);
    ids.resize(reader.take(ids));
    return ids;
  };
  const auto doors = must(os::AskDoors::reach(path));
  for (const std::uint32_t id : {0, 65535, 5000, 7}) os::AskDoors::name(doors, id);
  EXPECT_THAT(take(), testing::ElementsAre(0, 5000));
  EXPECT_THAT(take(), testing::ElementsAre(7));
  EXPECT_THAT(take(), testing::IsEmpty());
}

TEST(ReservedPort, LingersForNobodyButAServer) {
  ReservedPort port = must(ReservedPort::reserve());
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(port.number()),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  std::move(port).linger();
  for (const int is_server : {0, 1}) {
    const os::Descriptor other([] { return socket(AF_INET, SOCK_STREAM, 0); });
    setsockopt(other.get(), SOL_SOCKET, SO_REUSEADDR, &is_server, sizeof is_server);
    EXPECT_EQ(bind(other.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              is_server - 1);
  }
}

}  // namespace
}  // namespace hearsay::test
