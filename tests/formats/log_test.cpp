#include <gtest/gtest.h>

#include "formats/golden.hpp"
#include "protocol/state/copy_blocks.hpp"

namespace hearsay::test {
namespace {

constexpr RunId kSampleRun = 0xa1a2'a3a4'a5a6'a7a8;
using Records = std::vector<std::string>;

class WrittenRun {
 public:
  explicit WrittenRun(RunId run = kSampleRun) : writer_(run) {}

  // Returns what a head names if it has just these.
  NamedPages commit(const Records& records) {
    const PageNumber first = writer_.end();
    const auto keep = [&](PageNumber, Bytes page) { pages.emplace_back(as_text(page)); };
    for (const std::string& record : records) writer_.append(as_bytes(record), keep);
    writer_.pad(keep);
    return {writer_.run(), first, writer_.end(), writer_.last_sum()};
  }
  [[nodiscard]] const PageWriter& writer() const { return writer_; }

  std::vector<std::string> pages;

 private:
  PageWriter writer_;
};

// Nothing unless the read ends well.
std::optional<Records> read_log(const LogHead& head, const std::vector<const WrittenRun*>& runs) {
  PageReader reader(head);
  Records records;
  while (reader.status() == PageReader::Status::reading) {
    const NamedPages wanted = reader.wanted();
    const auto run = std::ranges::find(runs, wanted.run,
                                       [](const WrittenRun* one) { return one->writer().run(); });
    if (!reader.feed(as_bytes((*run)->pages.at(wanted.first)))) return std::nullopt;
    while (const std::optional<Bytes> record = reader.next())
      records.emplace_back(as_text(*record));
  }
  return reader.status() == PageReader::Status::done ? std::optional(records) : std::nullopt;
}

TEST(LogFormat, PagesAndHeadsAreUnchanged) {
  WrittenRun run;
  const Records records{"first", "", std::string(kPagePayloadBytes - 17, 'a') + "the end"};
  const LogHead head{
      {{7, 300, 70'000, 0xb1b2'b3b4'b5b6'b7b8}, run.commit(records)}, true, {0x1234, 5}};
  ASSERT_EQ(run.pages.size(), 2);
  Buffer bytes;
  head.put(bytes);
  CopyLabel label = CopyLabel::of(300, {0x0001'7f51'e501'018e, 7}, true, bytes.bytes(),
                                  owner_of({.name = "ingest"}));
  label.is_head = true;
  Buffer block;
  put_copy(block, sample_fleet().id, label, bytes.bytes());
  expect_golden("log.txt",
                dump("\"first\", \"\", and 4043 times \"a\" with \"the end\": the start of page 0",
                     as_bytes(run.pages[0]).first(64)) +
                    dump("the start of page 1", as_bytes(run.pages[1]).first(64)) +
                    dump("the start of the block of a trimmed head: pages 300 to 69999 of run 7, "
                         "and those two",
                         block.bytes().first(160)));

  CopyScan scan(sample_fleet().id);
  ASSERT_TRUE(scan.feed(block.bytes()));
  const std::vector<CopyScan::Copy> copies = scan.finish();
  ASSERT_EQ(copies.size(), 1);
  EXPECT_EQ(copies[0].label, label);
  EXPECT_EQ(*copies[0].head, head);
  EXPECT_EQ(read_log({{head.runs[1]}}, {&run}), records);
}

TEST(LogFormat, RecordsComeBackWhereverAPageEnds) {
  for (std::size_t size = kPagePayloadBytes - 12; size < kPagePayloadBytes + 4; ++size) {
    WrittenRun run;
    const Records records{std::string(size, 'x'), "", "y", std::string(kMostLogRecordBytes, 'z')};
    EXPECT_EQ(read_log({{run.commit(records)}}, {&run}), records) << size;
    const std::size_t foreseen = run.writer().pages_to_commit(size);
    const NamedPages next = run.commit({records[0]});
    EXPECT_EQ(next.end - next.first, foreseen) << size;
  }
}

TEST(LogFormat, AHeadGivesThePartsOfItsRunsInOrder) {
  WrittenRun earlier(1);
  earlier.commit({"trimmed"});
  const NamedPages kept = earlier.commit({"a", "b"});
  earlier.commit({"never saved"});
  WrittenRun later(2);
  EXPECT_EQ(read_log({{kept, later.commit({"c"})}}, {&earlier, &later}), (Records{"a", "b", "c"}));
  EXPECT_EQ(read_log({}, {}), Records{});
}

TEST(LogFormat, APageIsRefusedIfAnyByteChangesOrItIsMisplaced) {
  WrittenRun run;
  run.commit({"record"});
  std::string& page = run.pages[0];
  for (char& byte : page) {
    byte ^= 0x10;
    ASSERT_FALSE(LogPage::take(as_bytes(page), kSampleRun, 0));
    byte ^= 0x10;
  }
  EXPECT_TRUE(LogPage::take(as_bytes(page), kSampleRun, 0));
  EXPECT_FALSE(LogPage::take(as_bytes(page), kSampleRun, 1));
  EXPECT_FALSE(LogPage::take(as_bytes(page), kSampleRun + 1, 0));
}

// As two clones of one running worker would write them.
TEST(LogFormat, NoReadEndsWellWithAPageOfAnotherHistory) {
  const auto write = [](WrittenRun& run, const std::string& first) {
    run.commit({first});
    run.commit({"b"});
    NamedPages all = run.commit({"c"});
    all.first = 0;
    return LogHead{{all}};
  };
  WrittenRun clone;
  write(clone, "A");
  for (std::size_t number = 0; number < clone.pages.size(); ++number) {
    WrittenRun run;
    const LogHead head = write(run, "a");
    std::ranges::copy(std::span(clone.pages).subspan(number), &run.pages[number]);
    EXPECT_EQ(read_log(head, {&run}), std::nullopt) << number;
    write(run = WrittenRun(), "a");
    run.pages[number] = clone.pages[number];
    EXPECT_EQ(read_log(head, {&run}), std::nullopt) << number;
  }
}

TEST(LogFormat, AHeadThatEndsInsideARecordIsBroken) {
  WrittenRun run;
  run.commit({"whole", std::string(kPageBytes, 'x')});
  const std::uint64_t sum = LogPage::take(as_bytes(run.pages[0]), kSampleRun, 0).value().sum;
  EXPECT_EQ(read_log({{{kSampleRun, 0, 1, sum}}}, {&run}), std::nullopt);
}

TEST(LogFormat, AHeadNamesEachOfAtMost120RunsOnce) {
  const auto is_sound = [](const LogHead& head) {
    Buffer bytes;
    head.put(bytes);
    return LogHead::take(bytes.bytes()) == head;
  };
  LogHead full;
  for (RunId run = 1; run <= LogHead::kMostRuns; ++run) full.runs.push_back({run, 1, 3, run});
  EXPECT_TRUE(is_sound(full));
  EXPECT_EQ(full.pages(), 240);
  EXPECT_FALSE(is_sound({{{1, 0, 1, 0}, {1, 1, 2, 0}}}));
  EXPECT_FALSE(is_sound({{{0, 0, 1, 0}}}));
  EXPECT_FALSE(is_sound({{{1, 1, 1, 0}}}));
  EXPECT_FALSE(is_sound({{{1, 0, kPageLimit + 1, 0}}}));
}

}  // namespace
}  // namespace hearsay::test
