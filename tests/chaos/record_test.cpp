// The record must survive what it is there to witness.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "check/digest.hpp"
#include "check/verdict.hpp"
#include "client/payload.hpp"
#include "record/journal.hpp"
#include "spawn/process.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {
namespace {

namespace fs = std::filesystem;

constexpr Word scrambled(Word number) { return number * 0x9e3779b97f4a7c15; }

TEST(Journal, AKillAtAnyInstantLeavesWholeEntriesWithNoGap) {
  for (int round = 0; round < 20; ++round) {
    const test::TempFolder folder;
    Process writer([&]() -> int {
      Journal journal(folder.path(), "test");
      for (Word number = 1;; ++number) journal.write(Sent{scrambled(number), 7, number});
    });
    ASSERT_TRUE(test::eventually([&] {
      return !fs::is_empty(folder.path()) &&
             fs::directory_iterator(folder.path())->file_size() > (512 << 10);
    }));
    writer.signal(SIGKILL);
    writer.wait();

    Word count = 0;
    Word wrong = 0;
    read_journal(*fs::directory_iterator(folder.path()), [&](const Entry& entry) {
      const Sent& sent = std::get<Sent>(entry);
      ++count;
      wrong += sent.number != count || sent.time != scrambled(count) ? 1 : 0;
    });
    EXPECT_GT(count, 10'000U);
    EXPECT_EQ(wrong, 0U);
  }
}

TEST(Digest, KeepsViolationsAndRefusesATruncatedFile) {
  const test::TempFolder folder;
  {
    Journal journal(folder.path(), "test");
    for (const Entry& entry :
         std::vector<Entry>{Opening{1, 0}, Opened{2, 5}, Sent{3, 1, 2}, Knows{4, 4, 1, {9, 9}}}) {
      journal.write(entry);
    }
  }
  const std::vector<Life> lives = load_lives({folder.path()}, {});
  const fs::path file = folder.path() / "all.digest";
  save_digest(file, lives);
  const std::vector<Life> loaded = load_digest(file);
  EXPECT_EQ(report(loaded, judge(loaded, {})), report(lives, judge(lives, {})));
  EXPECT_EQ(judge(loaded, {}).violated(),
            (std::vector{Rule::event_was_reached, Rule::ids_count_from_one, Rule::progress}));

  Process check({sibling_program("hearsay-check"), file}, {.log = folder.path() / "check.log"});
  EXPECT_EQ(check.wait(), W_EXITCODE(1, 0));

  fs::resize_file(file, fs::file_size(file) / 2);
  EXPECT_THROW(load_digest(file), std::runtime_error);
}

TEST(Payload, PassesOnlyUnchangedAndUnderItsOwnId) {
  std::mt19937_64 random(1);
  const MessageId id{1, 2, 3, 4};
  Buffer payload;
  make_payload(payload, 100, id, 5, std::array{Probe{6, {7, 8}}}, random);
  std::vector<Probe> probes;
  ASSERT_TRUE(read_payload(payload.bytes(), id, 5, probes));
  ASSERT_EQ(probes.size(), 1U);
  EXPECT_EQ(probes[0].stamp, (Stamp{7, 8}));

  EXPECT_FALSE(read_payload(payload.bytes(), {1, 2, 3, 5}, 5, probes));
  EXPECT_FALSE(read_payload(payload.bytes(), id, 6, probes));
  EXPECT_FALSE(read_payload(payload.bytes().first(99), id, 5, probes));
  payload.data()[99] ^= std::byte{1};
  EXPECT_FALSE(read_payload(payload.bytes(), id, 5, probes));
}

}  // namespace
}  // namespace hearsay::chaos
