// What a difference costs in bytes, at 4,000 workers.
#include "knowledge/turns.hpp"
#include "stream.hpp"

namespace hearsay::test {
namespace {

constexpr std::size_t kColumns = 4000;
constexpr std::size_t kUnchanged = 4;
constexpr std::size_t kName = 8;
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
};

TEST_F(Costs, AnAbsoluteRowIsAFewBytesACell) { EXPECT_LT(absolute_bytes, 3 * kColumns); }

TEST_F(Costs, AnUnchangedRowIsOnlyItsHead) { EXPECT_EQ(stream.carry(plain), kUnchanged); }

TEST_F(Costs, ACommonStepIsTwoBytesMore) { EXPECT_EQ(carry(kEveryoneTicks), kUnchanged + 2); }

TEST_F(Costs, ARestartCostsOneCell) {
  plain[1234] = {plain[1234].incarnation + 1, 1};
  EXPECT_LT(stream.carry(plain), 16U);
}

TEST_F(Costs, StepsOfSixBitsArePackedInSix) {
  std::mt19937 random(1);
  for (Stamp& stamp : plain) stamp.event += random() % 64;
  EXPECT_LT(stream.carry(plain), 2 * kUnchanged + blocks_for(kColumns) * (2 + 6 * kBlockCells / 8));
}

// A stream whose writer's agent cuts the fleet's bases. Its row hears of each event within
// `kSpreading` of that block's turn.
struct BaseCosts : Costs {
  static constexpr Time kSpreading = 100 * kMillisecond;
  // For the four or five blocks that are mixed, and a run.
  static constexpr std::size_t kSteady = kUnchanged + kName + 5 * 9 + 4;
  Agent& agent = *stream.from;
  std::function<bool(std::size_t)> is_busy = [](std::size_t) { return true; };

  // Returns the bytes of the largest difference.
  std::size_t pass(Time duration) {
    std::size_t most = 0;
    for (; duration > 0; duration -= Agent::kPeriod) {
      for (std::size_t column = 0; column < kColumns; ++column) {
        const Time lead =
            lead_of_turn(column / kBlockCells, blocks_for(kColumns), Agent::kInterval);
        const Time age = (agent.now + Agent::kPeriod + lead) % Agent::kInterval;
        const Time delay = kSpreading * static_cast<Time>(column * 37 % 64) / 64;
        plain[column].event += is_busy(column) && age >= delay && age - Agent::kPeriod < delay;
      }
      most = std::max(most, stream.carry(plain));
      agent.offer(plain);
    }
    return most;
  }
  void SetUp() override {
    pass(2 * Agent::kInterval);
    ASSERT_TRUE(agent.bases.current());
  }
};

TEST_F(BaseCosts, OnlyTheBlocksThatAreSpreadingCostAnything) {
  EXPECT_LE(pass(2 * Agent::kInterval), kSteady);
}

TEST_F(BaseCosts, ANewBaseCostsALinkAFewBytes) {
  for (int count = 0; count < 100; ++count) {
    pass(Agent::kPeriod);
    EXPECT_LE(stream.to->bytes_taken, 8U);
  }
}

TEST_F(BaseCosts, ANewStreamNeedsNoAbsoluteRowAndNoMemory) {
  Stream fresh{stream.from, stream.to};
  EXPECT_LE(fresh.carry(plain), kSteady);
  EXPECT_EQ(fresh.reader.bytes() + fresh.writer.bytes(), 0U);
}

TEST_F(BaseCosts, ARowThatIsMixedThroughoutTakesABitmapForEachBlock) {
  agent.force_base(plain);
  EXPECT_LT(carry(kHalfTick), 9 * blocks_for(kColumns) + 16);
}

TEST_F(BaseCosts, AnOldRowDoesNotSpoilTheReference) {
  EXPECT_GT(stream.carry(changed(plain, {{.kind = Change::kScatter, .seed = 3}})), 500U);
  EXPECT_LE(stream.carry(plain), kSteady);
}

// As after a loss of machines. Waiting for the rest would make every message list them.
TEST_F(BaseCosts, WorkersThatGoQuietCostLittleForOneIntervalAndThenNothing) {
  is_busy = [](std::size_t column) { return column % 3 != 0; };
  EXPECT_LE(pass(Agent::kInterval + 4 * kSpreading), 2 * kSteady);
  EXPECT_LE(pass(Agent::kInterval), kSteady);
}

TEST_F(BaseCosts, AMajorityMayGoQuietAtOnceAndComeBack) {
  for (const std::size_t one_in : {8, 1}) {
    is_busy = [=](std::size_t column) { return column % one_in == 0; };
    pass(3 * Agent::kInterval);
    EXPECT_LE(pass(Agent::kInterval), kSteady) << one_in;
  }
}

TEST_F(BaseCosts, ASenderFarFromTheBasePaysOnce) {
  const PlainRow loner{plain.begin(), plain.begin() + 1000};
  const PlainRow far = changed(loner, {{.kind = Change::kRestart}});
  stream.carry(far);
  EXPECT_EQ(stream.carry(far), kUnchanged);
}

TEST_F(BaseCosts, AMachinesRestartCostsItsCellsUntilBasesHaveThem) {
  for (std::size_t column = 7; column < kColumns; column += 125)
    plain[column] = {plain[column].incarnation + 1, 1};
  EXPECT_LE(pass(2 * kSpreading), kSteady + 32 * 5);
  EXPECT_LE(pass(Agent::kInterval), kSteady);
}

TEST_F(BaseCosts, TicksAreTakenInEachPeriod) {
  for (std::uint32_t seed = 1; seed < 100; ++seed) {
    Change{Change::kTick, 5, seed}.apply(plain);
    EXPECT_LE(pass(Agent::kPeriod), 2 * kSteady + 2 * kColumns / 32);
  }
}

TEST_F(BaseCosts, AMachineThatLagsCutsNone) {
  for (int count = 0; count < 20; ++count)
    EXPECT_FALSE(agent.offer(changed(plain, {{Change::kLag, 1}})));
}

TEST(BaseCutter, CutsNoneFromRowsThatAreUnlikeEachOtherUnlessStreamsKeepNoRows) {
  Agent agent;
  PlainRow some = known_row(kColumns);
  PlainRow others = some;
  for (std::size_t column = 0; column < kColumns; ++column)
    (column % 2 == 0 ? some : others)[column] = {};
  const Row first = to_row(some, agent.pool);
  const auto cuts_with = [&](const Row& second) {
    return agent.cutter.wants_cut(std::array{&first, &second}, 0, 1, Agent::kInterval) &&
           agent.cutter.cut(1);
  };
  EXPECT_FALSE(cuts_with(to_row(others, agent.pool)));
  EXPECT_TRUE(cuts_with(first));
  agent.bases.let_streams_keep_rows(false);
  EXPECT_TRUE(cuts_with(to_row(others, agent.pool)));
}

}  // namespace
}  // namespace hearsay::test
