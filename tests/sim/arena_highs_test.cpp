#include "protocol/rows/arena_highs.hpp"

#include <gtest/gtest.h>

#include <random>

namespace hearsay {
namespace {

// Workers restart in waves, and each row has heard of other restarts. A few sets must do for all
// the rows of a wave, or the arena would have to drop rows just when they are asked about.
TEST(ArenaHighs, MixturesOfOldAndNewIncarnationsShareAFewSets) {
  HighsPool pool;
  std::vector<Highs> memory(24);
  ArenaHighs arena;
  arena.reset(memory, 1);
  std::mt19937_64 random(1);
  Highs old;
  for (Stamp& stamp : old.cells) stamp.incarnation = 1;
  std::vector<std::pair<MatrixBlock, Highs>> rows;
  for (Incarnation wave = 2; wave < 50; ++wave) {
    const std::uint64_t half = random();
    const std::uint64_t restarted = half & random();
    const auto earlier = std::exchange(rows, {});
    for (std::uint64_t row = 0; row <= 200; ++row) {
      Highs highs = old;
      for_each_bit(restarted, [&](std::size_t cell) {
        if (cell * 2 + random() % 64 < row) highs.cells[cell].incarnation = wave;
      });
      MatrixBlock& block = rows.emplace_back(MatrixBlock{}, highs).first;
      ASSERT_TRUE(arena.attach(block, 0, pool.intern(highs))) << wave << ' ' << row;
      arena.hold(block);
    }
    old = rows.back().second;
    for (const auto& [block, highs] : earlier) {
      for (std::size_t cell = 0; cell < kBlockCells; ++cell)
        ASSERT_EQ(arena.of(block, cell), highs.cells[cell]);
      arena.drop(block, 0);
    }
  }
}

}  // namespace
}  // namespace hearsay
