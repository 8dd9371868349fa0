#include "plain_row.hpp"

namespace hearsay::test {
namespace {

using Rows = EveryTarget;
HEARSAY_ON_EVERY_TARGET(Rows);

// Two rows with a common past, so that some blocks share their highs and some do not.
std::pair<PlainRow, PlainRow> related_rows() {
  const auto changes = [] {
    return *rc::gen::resize(3, rc::gen::arbitrary<std::vector<Change>>());
  };
  const PlainRow past = changed(known_row(300), changes());
  PlainRow first = changed(past, changes());
  return {std::move(first), changed(past, changes())};
}

TEST_P(Rows, MergeIsTheCellWiseMaximum) {
  EXPECT_TRUE(rc::check([](bool one_pool) {
    auto [ours, theirs] = related_rows();
    HighsPool pool;
    HighsPool other_pool;
    Row row = to_row(ours, pool);
    const Row other = to_row(theirs, one_pool ? pool : other_pool);
    Raised raised{.masks = {0, 7, 0, 0, 0, 0, 0, 0, 3}, .blocks = {8, 1}, .count = 5};
    row.merge(other, raised);

    ours.resize(Change::kMaxColumns);
    std::size_t count = 0;
    for (std::size_t column = 0; column < ours.size(); ++column) {
      const bool rises = cell_of(theirs, column) > ours[column];
      RC_ASSERT(raised.has(column) == rises);
      count += rises ? 1 : 0;
      if (rises) ours[column] = theirs[column];
    }
    RC_ASSERT(raised.count == count);
    RC_ASSERT(raised.masks.size() == row.blocks());
    for (const std::size_t block : raised.blocks) count -= count_cells(raised.masks[block]);
    RC_ASSERT(count == 0U);
    RC_ASSERT(same_cells(row, ours));
    RC_ASSERT(same_cells(other, theirs));
    RC_ASSERT(row.covers(other));
  }));
}

TEST_P(Rows, CoversComparesEveryCell) {
  EXPECT_TRUE(rc::check([] {
    const auto [ours, theirs] = related_rows();
    HighsPool pool;
    bool covers = true;
    for (std::size_t column = 0; column < theirs.size(); ++column) {
      covers = covers && cell_of(ours, column) >= theirs[column];
    }
    const Row row = to_row(ours, pool);
    RC_ASSERT(row.covers(to_row(theirs, pool)) == covers);
    RC_ASSERT((row == to_row(theirs, pool)) == same_cells(row, theirs));
  }));
}

TEST(Row, RaiseOnlyRaises) {
  HighsPool pool;
  Row row(pool);
  EXPECT_TRUE(row.raise(70, {2, 0xffff}));
  EXPECT_FALSE(row.raise(70, {2, 0xffff}));
  EXPECT_FALSE(row.raise(70, {1, 0x20000}));
  EXPECT_TRUE(row.raise(70, {2, 0x10000}));
  EXPECT_EQ(row.get(70), (Stamp{2, 0x10000}));
  EXPECT_EQ(row.blocks(), 2U);
}

TEST(HighsPool, SharesEqualHighsAndFreesUnusedOnes) {
  HighsPool pool;
  const std::size_t empty_bytes = pool.bytes();
  {
    const Row a = to_row(known_row(128), pool);
    const Row b = to_row(changed(known_row(128), {{.kind = Change::kTick}}), pool);
    EXPECT_EQ(a.highs(1), b.highs(1));
    EXPECT_NE(a.highs(0), a.highs(1));
    EXPECT_EQ(pool.bytes(), 3 * empty_bytes);
  }
  EXPECT_EQ(pool.bytes(), empty_bytes);
  EXPECT_EQ(pool.intern({}), pool.zero());
}

}  // namespace
}  // namespace hearsay::test
