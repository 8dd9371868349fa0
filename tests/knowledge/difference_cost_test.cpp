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

// A stream whose writer's agent cuts a base in each interval.
struct BaseCosts : Costs {
  static constexpr std::size_t kUnchanged = 4;
  static constexpr std::size_t kName = 8;
  Agent& agent = *stream.from;

  void pass_intervals(int count, const Change& change = kEveryoneTicks) {
    for (; count > 0; --count) {
      change.apply(plain);
      agent.offer_next(plain);
    }
  }
  void SetUp() override {
    pass_intervals(4);
    ASSERT_TRUE(agent.bases.current());
    stream.carry(plain);
  }
};

TEST_F(BaseCosts, ANewBaseCostsAStreamItsNameAndALinkThreeBytes) {
  for (const int intervals : {1, 2, 30}) {
    pass_intervals(intervals);
    EXPECT_EQ(stream.carry(plain), kUnchanged + kName);
    EXPECT_EQ(stream.to->bytes_taken, 3U);
  }
}

TEST_F(BaseCosts, ANewStreamNeedsNoAbsoluteRowAndNoMemory) {
  Stream fresh{stream.from, stream.to};
  EXPECT_EQ(fresh.carry(plain), kUnchanged + kName);
  EXPECT_EQ(fresh.reader.bytes() + fresh.writer.bytes(), 0U);
}

TEST_F(BaseCosts, AMixedRowIsPaidForOnce) {
  EXPECT_LT(stream.carry(changed(plain, {kHalfTick})), kColumns / 8 + 16);
  EXPECT_EQ(carry(kEveryoneTicks), kUnchanged + 1);
}

TEST_F(BaseCosts, AnOldRowDoesNotSpoilTheReference) {
  EXPECT_GT(stream.carry(changed(plain, {{.kind = Change::kScatter, .seed = 3}})), 500U);
  EXPECT_EQ(stream.carry(plain), kUnchanged);
}

TEST_F(BaseCosts, WorkersThatGoQuietSoonCostNothing) {
  constexpr Change kMostTick{.kind = Change::kTickBusy};
  pass_intervals(3, kMostTick);
  stream.carry(plain);
  EXPECT_EQ(carry(kMostTick), kUnchanged + 1);
}

// As after a loss of machines. Waiting for the rest would make every message list them.
TEST_F(BaseCosts, ABaseIsCutOnceNoMoreCellsStep) {
  for (std::size_t column = 0; column < kColumns; ++column)
    plain[column].event += column % 3 != 0 ? 1 : 0;
  EXPECT_FALSE(agent.offer_next(plain, 1));
  EXPECT_TRUE(agent.offer(plain));
}

TEST_F(BaseCosts, ASenderFarFromTheBasePaysOnce) {
  const PlainRow loner{plain[0]};
  CodedRow coded;
  stream.deliver(stream.write(loner, 1, coded), loner);
  EXPECT_EQ(stream.deliver(stream.write(loner, 1, coded), loner), 2U);
}

TEST_F(BaseCosts, AMachinesRestartCostsItsCellsUntilTheNextBase) {
  Stream fresh{stream.from, stream.to};
  for (std::size_t column = 7; column < kColumns; column += 125)
    plain[column] = {plain[column].incarnation + 1, 1};
  EXPECT_LT(fresh.carry(plain), 32U * 8);
  pass_intervals(1);
  EXPECT_EQ(fresh.carry(plain), kUnchanged + kName);
}

TEST_F(BaseCosts, NoBaseIsCutWhileAnIntervalsNewsSpreads) {
  EXPECT_FALSE(agent.offer_next(changed(plain, {kHalfTick}), 1));
  kEveryoneTicks.apply(plain);
  EXPECT_TRUE(agent.offer(plain));
  EXPECT_FALSE(agent.offer(plain));
}

TEST_F(BaseCosts, TicksAreTakenInEachPeriod) {
  kEveryoneTicks.apply(plain);
  ASSERT_TRUE(agent.offer_next(plain, 1));
  for (std::uint32_t seed = 1; seed < 3; ++seed) {
    Change{Change::kTick, 5, seed}.apply(plain);
    EXPECT_TRUE(agent.offer(plain));
    EXPECT_EQ(stream.carry(plain), kUnchanged + kName);
  }
}

TEST_F(BaseCosts, AMachineThatLagsCutsNone) {
  EXPECT_FALSE(agent.offer_next(changed(plain, {{Change::kLag, 1}})));
}

TEST(BaseCutter, CutsNoneFromRowsThatAreUnlikeEachOther) {
  Agent agent;
  PlainRow some = known_row(kColumns);
  PlainRow others = some;
  for (std::size_t column = 0; column < kColumns; ++column)
    (column % 2 == 0 ? some : others)[column] = {};
  const Row first = to_row(some, agent.pool);
  const Row second = to_row(others, agent.pool);
  EXPECT_FALSE(agent.cutter.wants_cut(std::array{&first, &second}, 0, 1, Agent::kInterval));
  EXPECT_TRUE(agent.cutter.wants_cut(std::array{&first, &first}, 0, 1, Agent::kInterval));
}

}  // namespace
}  // namespace hearsay::test
