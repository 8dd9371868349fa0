// What a difference costs in bytes, at 4,000 workers.
#include "stream.hpp"

namespace hearsay::test {
namespace {

constexpr std::size_t kColumns = 4000;
constexpr Change kEveryoneTicks{.kind = Change::kTick};
constexpr Change kHalfTick{.kind = Change::kTick, .rarity = 1};

struct Costs : testing::Test {
  Stream stream;
  PlainRow plain = known_row(kColumns);
  std::size_t absolute_bytes = stream.carry(plain);

  std::size_t carry(const Change& change) {
    change.apply(plain);
    return stream.carry(plain);
  }
  // Long enough for the stream to learn which cells move.
  void settle(const Change& change) {
    for (int i = 0; i < 4; ++i) carry(change);
  }
};

TEST_F(Costs, AnAbsoluteRowIsAFewBytesACell) { EXPECT_LT(absolute_bytes, 3 * kColumns); }

TEST_F(Costs, AnUnchangedRowIsTwoBytes) { EXPECT_EQ(stream.carry(plain), 2U); }

TEST_F(Costs, ACommonStepIsOneByteMoreInEitherDirection) {
  settle(kEveryoneTicks);
  EXPECT_EQ(carry(kEveryoneTicks), 3U);
  EXPECT_EQ(carry({.kind = Change::kLag}), 3U);
}

TEST_F(Costs, WorkersThatGoQuietSoonCostNothing) {
  settle(kEveryoneTicks);
  constexpr Change kMostTick{.kind = Change::kTickBusy};
  EXPECT_GT(carry(kMostTick), 200U);
  settle(kMostTick);
  EXPECT_EQ(carry(kMostTick), 3U);
}

TEST_F(Costs, SoDoesAMajorityThatGoesQuietAtOnce) {
  settle(kEveryoneTicks);
  constexpr Change kQuarterTick{.kind = Change::kTick, .rarity = 2};
  EXPECT_GT(carry(kQuarterTick), 200U);
  for (int i = 0; i < 20; ++i) carry(kQuarterTick);
  EXPECT_EQ(carry(kQuarterTick), 3U);
}

TEST_F(Costs, ARestartCostsOneCell) {
  plain[1234] = {plain[1234].incarnation + 1, 1};
  EXPECT_LT(stream.carry(plain), 16U);
}

TEST_F(Costs, StepsOfSixBitsArePackedInSix) {
  std::mt19937 random(1);
  for (Stamp& stamp : plain) stamp.event += random() % 64;
  EXPECT_LT(stream.carry(plain), blocks_for(kColumns) * (2 + 6 * kBlockCells / 8));
}

// A stream whose writer's agent cuts a snapshot in each interval.
struct SnapshotCosts : Costs {
  const Snapshot& current = stream.from->snapshots.current();

  void pass_intervals(int count, const Change& change = kEveryoneTicks) {
    for (; count > 0; --count) {
      change.apply(plain);
      stream.from->cut(plain);
    }
  }
  void SetUp() override {
    pass_intervals(4);
    ASSERT_TRUE(current);
    stream.carry(plain);
  }
};

TEST_F(SnapshotCosts, AMoveIsFourBytesHoweverManySnapshotsItSkips) {
  for (const int intervals : {1, 2, 30}) {
    pass_intervals(intervals);
    EXPECT_EQ(stream.carry(plain), 2U + 4U);
  }
}

TEST_F(SnapshotCosts, AMixedRowIsPaidForOnce) {
  EXPECT_LT(stream.carry(changed(plain, {kHalfTick})), kColumns / 8 + 16);
  EXPECT_EQ(carry(kEveryoneTicks), 3U);
}

TEST_F(SnapshotCosts, AnOldRowDoesNotSpoilTheReference) {
  EXPECT_GT(stream.carry(changed(plain, {{.kind = Change::kScatter, .seed = 3}})), 500U);
  EXPECT_EQ(stream.carry(plain), 2U);
}

TEST_F(SnapshotCosts, WorkersThatGoQuietSoonCostNothing) {
  constexpr Change kMostTick{.kind = Change::kTickBusy};
  pass_intervals(8, kMostTick);
  ASSERT_TRUE(current);
  stream.carry(plain);
  EXPECT_EQ(carry(kMostTick), 3U);
}

TEST_F(SnapshotCosts, ASenderFarFromTheSnapshotPaysOnce) {
  const PlainRow loner{plain[0]};
  CodedRow coded;
  stream.deliver(stream.write(loner, 1, coded), loner);
  EXPECT_EQ(stream.deliver(stream.write(loner, 1, coded), loner), 2U);
}

TEST_F(SnapshotCosts, OneLateSampleIsPassedOver) {
  const Snapshot before = current;
  stream.from->cut(changed(plain, {kHalfTick}));
  EXPECT_EQ(current, before);
}

TEST_F(SnapshotCosts, RowsThatNeverSettleAreNotShared) {
  for (std::uint32_t seed = 0; seed < 5; ++seed) pass_intervals(1, {Change::kTick, 1, seed});
  EXPECT_FALSE(current);
  pass_intervals(2);
  EXPECT_TRUE(current);
}

TEST(Snapshots, AReaderHoldsOneForWritersThatHeardOfLatecomersAndWritersThatDidNot) {
  const auto reader = std::make_shared<Agent>();
  std::vector<Stream> streams;
  while (streams.size() < 10) streams.push_back({.to = reader});
  PlainRow plain = known_row(kColumns);
  std::uint32_t seed = 0;
  for (int interval = 0; interval < 7; ++interval) {
    kEveryoneTicks.apply(plain);
    for (Stream& stream : streams) {
      const PlainRow heard = interval < 6 ? plain : changed(plain, {{Change::kLag, 7, ++seed}});
      stream.from->cut(heard);
      stream.carry(heard);
    }
  }
  const std::size_t blocks = blocks_for(kColumns);
  EXPECT_EQ(reader->snapshots.bytes(blocks), Reference::bytes_for(blocks));
  for (const Stream& stream : streams) EXPECT_EQ(stream.reader.bytes() + stream.writer.bytes(), 0U);
  streams.clear();
  EXPECT_EQ(reader->snapshots.bytes(blocks), 0U);
}

}  // namespace
}  // namespace hearsay::test
