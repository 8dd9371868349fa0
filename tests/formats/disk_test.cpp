#include <gtest/gtest.h>
#include <xxhash.h>

#include "formats/golden.hpp"
#include "protocol/epochs/floors.hpp"
#include "protocol/state/copy_blocks.hpp"

namespace hearsay::test {
namespace {

TEST(DiskFormat, TheIncarnationRecordIsUnchanged) {
  Floors floors;
  floors.raise(0, {.era = 6'431'040'000, .copy = 0xa1a2'a3a4'a5a6'a7a9});
  floors.raise(300, {.era = 5, .copy = 0});
  floors.account_for({7, 130});
  Buffer record;
  floors.save(record, sample_fleet().id);
  expect_golden(
      "disk.txt",
      dump("machine 0 at epoch 6431040000, and machine 300 at 5, contested; 7 and 130 retired",
           record.bytes()));

  Floors loaded;
  ASSERT_TRUE(loaded.load(record.bytes(), sample_fleet()));
  EXPECT_EQ(loaded.of(0).era, floors.of(0).era);
  EXPECT_EQ(loaded.of(0).copy, floors.of(0).copy);
  EXPECT_EQ(loaded.of(300).era, 5U);
  EXPECT_EQ(loaded.accounted_for(), (MachineList{7, 130}));
}

TEST(DiskFormat, AnIncarnationRecordOfFormatOneOpensWhole) {
  constexpr auto kRecord = std::to_array<std::uint8_t>(
      {0x48, 0x52, 0x53, 0x59, 0x46, 0x4c, 0x4f, 0x52, 0xdd, 0x7f, 0x57, 0xc7, 0x2a, 0x71,
       0xd5, 0xc1, 0x01, 0x00, 0x00, 0x00, 0x88, 0x77, 0x66, 0x55, 0x44, 0x33, 0x22, 0x11,
       0x00, 0x80, 0xc4, 0xc7, 0xfa, 0x17, 0xa9, 0xa7, 0xa6, 0xa5, 0xa4, 0xa3, 0xa2, 0xa1,
       0xac, 0x02, 0x05, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00});
  Fleet fleet = sample_fleet();
  fleet.machines.back().retired = true;
  Floors loaded;
  ASSERT_TRUE(loaded.load(std::as_bytes(std::span(kRecord)), fleet));
  EXPECT_EQ(loaded.of(0).era, 6'431'040'000U);
  EXPECT_EQ(loaded.of(0).copy, 0xa1a2'a3a4'a5a6'a7a9);
  EXPECT_EQ(loaded.of(300).era, 5U);
  // It may have been retired after it got copies, in the upgrade or while this record lay unused.
  EXPECT_EQ(loaded.accounted_for(), MachineList{});
}

TEST(DiskFormat, TheRecordTellsItsOwnProposalFromAnotherCopysHigherFloor) {
  Floors floors;
  floors.raise(7, {.era = 50, .copy = 3});
  floors.propose(2, {.era = 100, .copy = 5});
  floors.raise(2, {.era = 200, .copy = 9});
  Buffer record;
  floors.save(record, sample_fleet().id);
  Floors loaded;
  ASSERT_TRUE(loaded.load(record.bytes(), sample_fleet()));
  EXPECT_EQ(loaded.of(2).era, 200U);
  EXPECT_EQ(loaded.of(2).copy, 9U);
  EXPECT_EQ(loaded.proposed_here(2).era, 100U);
  EXPECT_EQ(loaded.proposed_here(2).copy, 5U);
  EXPECT_EQ(loaded.proposed_here(7).era, 0U);
}

// Version 0.4 kept the witnesses and the last machine that were agreed on as entries with era 0.
TEST(DiskFormat, TheSettledMachinesOfAnOldRecordAreNeitherFloorsNorRuns) {
  Floors floors;
  floors.raise(0, {.era = 50, .copy = 3});
  Buffer record;
  floors.save(record, sample_fleet().id);
  constexpr auto kEntries =
      std::to_array<std::uint8_t>({0, 0, 5, 2, 0, 0, 0, 0, 0, 0, 9, 0, 1, 0, 0, 0, 0, 0, 0, 0});
  record.append(std::as_bytes(std::span(kEntries)));
  record.patch(8, std::uint64_t{XXH3_64bits(record.data() + 16, record.size() - 16)});
  Floors loaded;
  ASSERT_TRUE(loaded.load(record.bytes(), sample_fleet()));
  EXPECT_EQ(loaded.last_run(0), 0U);
  EXPECT_EQ(loaded.of(9).copy, 0U);
  EXPECT_EQ(loaded.of(0).era, 50U);
  EXPECT_EQ(loaded.proposed_here(0).era, 0U);
}

TEST(DiskFormat, TheRecordTellsTheLastRunFromALaterProposal) {
  Floors floors;
  floors.raise(2, {.era = 50, .copy = 3});
  ASSERT_TRUE(floors.note_run(2, (50 << 16) + 7));
  floors.raise(2, {.era = 60, .copy = 5});
  floors.raise(3, {.era = 70, .copy = 7});
  Buffer record;
  floors.save(record, sample_fleet().id);
  Floors loaded;
  ASSERT_TRUE(loaded.load(record.bytes(), sample_fleet()));
  Buffer table;
  loaded.put(table, 0, [](MachineId) { return true; });
  Reader in(table.bytes());
  Floors told;
  ASSERT_TRUE(told.merge(in));
  EXPECT_EQ(told.last_run(2), floors.last_run(2));
  EXPECT_EQ(told.last_run(3), 0U);
  EXPECT_EQ(told.of(2).era, 60U);
  EXPECT_EQ(loaded.proposed_here(2).era, 0U);
}

constexpr Stamp kStamp{0x0001'7f51'e501'018e, 7};

std::string two_blocks_of_text() { return std::string(kCopyPieceBytes, 'a') + "the end"; }

Buffer blocks_of(const std::string& state, Stamp stamp = kStamp) {
  Buffer blocks;
  put_copy(blocks, sample_fleet().id,
           CopyLabel::of(300, stamp, true, as_bytes(state), owner_of({.name = "ingest"})),
           as_bytes(state));
  return blocks;
}

std::vector<CopyScan::Copy> scan(Bytes file, std::uint64_t fleet_id = sample_fleet().id) {
  CopyScan scan(fleet_id);
  EXPECT_TRUE(scan.feed(file));
  return scan.finish();
}

std::string dump_of_copy(const Buffer& file) {
  return dump("worker 300 published 4032 times \"a\" and \"the end\": the start of block 0",
              file.bytes().first(80)) +
         dump("the start of block 1", file.bytes().subspan(kCopyBlockBytes, 80));
}

TEST(DiskFormat, TheBlocksOfACopyAreUnchanged) {
  const std::string text = two_blocks_of_text();
  const Buffer file = blocks_of(text);
  ASSERT_EQ(file.size(), 2 * kCopyBlockBytes);
  expect_golden("copies.txt", dump_of_copy(file));

  const std::vector<CopyScan::Copy> copies = scan(file.bytes());
  ASSERT_EQ(copies.size(), 1);
  EXPECT_EQ(copies[0].label.stamp, kStamp);
  std::vector<std::byte> state;
  ASSERT_TRUE(take_copy(file.bytes(), sample_fleet().id, copies[0].label, state));
  EXPECT_EQ(as_text(state), text);
  EXPECT_TRUE(scan(file.bytes(), sample_fleet().id + 1).empty());
}

TEST(DiskFormat, TheBlocksOfACopyThatNamesItsHistoryAreUnchanged) {
  const std::string text = two_blocks_of_text();
  CopyLabel label = CopyLabel::of(300, kStamp, true, as_bytes(text), owner_of({.name = "ingest"}));
  label.history = CopyHistory::of(0x0123'4567'89ab'cdef, 2);
  Buffer file;
  put_copy(file, sample_fleet().id, label, as_bytes(text));
  expect_golden("copies-named.txt", dump_of_copy(file));

  ASSERT_EQ(scan(file.bytes()).at(0).label, label);
  std::vector<std::byte> state;
  ASSERT_TRUE(take_copy(file.bytes(), sample_fleet().id, label, state));
  EXPECT_EQ(as_text(state), text);
  EXPECT_TRUE(scan(file.bytes(), sample_fleet().id + 1).empty());
  file.append(blocks_of(text).bytes());
  EXPECT_EQ(scan(file.bytes()).size(), 2) << "one history's copy replaces no other's";
}

TEST(DiskFormat, CopiesOfTheFirstFormatOpenAndNameNoOwner) {
  const std::string text = two_blocks_of_text();
  Buffer file = blocks_of(text);
  for (std::uint32_t index = 0; index < 2; ++index) {
    const std::size_t start = index * kCopyBlockBytes;
    file.patch(start + 16, std::uint32_t{1});
    file.patch(start + 22, std::uint16_t{1});
    file.patch(start + 52, index);
    file.patch(start + 56, std::uint64_t{XXH3_64bits(text.data(), text.size())});
    file.patch(start + 8,
               std::uint64_t{XXH3_64bits(file.data() + start + 16, kCopyBlockBytes - 16)});
  }
  expect_golden("copies-1.txt", dump_of_copy(file));

  const std::vector<CopyScan::Copy> copies = scan(file.bytes());
  ASSERT_EQ(copies.size(), 1);
  EXPECT_EQ(copies[0].label, CopyLabel::of(300, kStamp, true, as_bytes(text)));
  std::vector<std::byte> state;
  ASSERT_TRUE(take_copy(file.bytes(), sample_fleet().id, copies[0].label, state));
  EXPECT_EQ(as_text(state), text);
}

TEST(DiskFormat, AnyChangedByteOfAVersionLeavesTheOneBefore) {
  Buffer file = blocks_of("earlier", {kStamp.incarnation, 6});
  file.append(blocks_of(two_blocks_of_text()).bytes());
  for (std::size_t at = kCopyBlockBytes; at < file.size(); ++at) {
    file.data()[at] ^= std::byte{0x10};
    ASSERT_EQ(scan(file.bytes()).at(0).label.stamp.event, 6) << at;
    file.data()[at] ^= std::byte{0x10};
  }
  EXPECT_EQ(scan(file.bytes()).at(0).label.stamp, kStamp);
}

TEST(DiskFormat, CopiesOfALaterFormatAreRefused) {
  Buffer file = blocks_of("state");
  file.patch(16, std::uint32_t{6});
  file.patch(8, std::uint64_t{XXH3_64bits(file.data() + 16, file.size() - 16)});
  EXPECT_EQ(CopyScan(sample_fleet().id).feed(file.bytes()).error().code, Errc::incompatible);
}

}  // namespace
}  // namespace hearsay::test
