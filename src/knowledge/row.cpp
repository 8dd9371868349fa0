#include "knowledge/row.hpp"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <type_traits>

#include "knowledge/kernels.hpp"

namespace hearsay {

static_assert(std::has_unique_object_representations_v<Highs>, "highs are hashed as bytes");

bool Highs::operator==(const Highs& other) const {
  return std::memcmp(this, &other, sizeof other) == 0;
}

HighsRef HighsPool::intern(const Highs& highs) {
  return interned_.intern(XXH3_64bits(&highs, sizeof highs), highs);
}

void Row::resize(std::size_t block_count) {
  // Growth by doubling would break `bytes_for`.
  lows_.reserve(block_count);
  highs_.reserve(block_count);
  lows_.resize(block_count);
  highs_.resize(block_count, pool_->zero());
}

void Row::set(std::size_t column, Stamp stamp) {
  const std::size_t block = column / kBlockCells;
  const std::size_t cell = column % kBlockCells;
  grow(block + 1);
  lows_[block].cells[cell] = static_cast<std::uint16_t>(stamp.event);
  if (highs_[block]->cells[cell] == high_half(stamp)) return;
  Highs highs = *highs_[block];
  highs.cells[cell] = high_half(stamp);
  set_highs(block, highs);
}

void Row::set_cells(std::size_t block, std::uint64_t cells, const Stamps& stamps) {
  bool has_other_highs = false;
  for_each_bit(cells, [&](std::size_t cell) {
    lows_[block].cells[cell] = static_cast<std::uint16_t>(stamps[cell].event);
    has_other_highs |= highs_[block]->cells[cell] != high_half(stamps[cell]);
  });
  if (!has_other_highs) return;
  Highs highs = *highs_[block];
  for_each_bit(cells, [&](std::size_t cell) { highs.cells[cell] = high_half(stamps[cell]); });
  set_highs(block, highs);
}

std::uint64_t Row::raise_cells(std::size_t block, std::uint64_t cells, const Stamps& stamps) {
  std::uint64_t rising = 0;
  for_each_bit(cells, [&](std::size_t cell) {
    if (stamps[cell] > get(block * kBlockCells + cell)) rising |= bit_of(cell);
  });
  if (rising != 0) set_cells(block, rising, stamps);
  return rising;
}

std::size_t Row::blocks_with_other_highs(const Row& other) const {
  std::size_t count = std::max(blocks(), other.blocks());
  for (std::size_t block = 0; block < std::min(blocks(), other.blocks()); ++block) {
    count -= highs_[block] == other.highs_[block] ? 1 : 0;
  }
  return count;
}

void Row::merge(const Row& other, Raised& raised) {
  grow(other.blocks());
  raised.clear(blocks());
  for (std::size_t block = 0; block < other.blocks();) {
    const std::size_t end = end_of_shared_highs(other, block);
    if (const std::size_t run = end - block; run != 0) {
      raised.count += kernels::raise(lows().subspan(block, run), other.lows().subspan(block, run),
                                     Masks(raised.masks).subspan(block, run));
      for (; block < end; ++block) {
        if (raised.masks[block] != 0) raised.blocks.push_back(static_cast<std::uint16_t>(block));
      }
    } else {
      raised.add(block, merge_block(block, other.lows_[block], other.highs_[block], 0));
      if (pool_ != other.pool_) set_highs(block, *highs_[block]);
      ++block;
    }
  }
}

bool Row::covers(const Row& other) const {
  for (std::size_t block = 0; block < other.blocks();) {
    if (const std::size_t run = end_of_shared_highs(other, block) - block; run != 0) {
      if (!kernels::covers(lows().subspan(block, run), other.lows().subspan(block, run))) {
        return false;
      }
      block += run;
    } else if (!covers_cells(other, block++)) {
      return false;
    }
  }
  return true;
}

std::size_t Row::end_of_shared_highs(const Row& other, std::size_t block) const {
  const std::size_t end = std::min(blocks(), other.blocks());
  while (block < end && highs_[block] == other.highs_[block]) ++block;
  return block;
}

std::uint64_t Row::merge_block(std::size_t block, const Lows& lows, const HighsRef& highs,
                               std::uint64_t ignored) {
  std::uint64_t raised = 0;
  if (highs == highs_[block] && ignored == 0) {
    kernels::raise({&lows_[block], 1}, {&lows, 1}, {&raised, 1});
    return raised;
  }
  // Where the highs differ, they decide, whatever the lows say.
  const Highs& ours = *highs_[block];
  const std::uint64_t unlike = highs != highs_[block] ? kernels::differing(ours, *highs) : 0;
  Lows comparable = lows;
  std::uint64_t taken = 0;
  for_each_bit(unlike | ignored, [&](std::size_t cell) { comparable.cells[cell] = 0; });
  kernels::raise({&lows_[block], 1}, {&comparable, 1}, {&raised, 1});
  for_each_bit(unlike & ~ignored, [&](std::size_t cell) {
    if (highs->cells[cell] < ours.cells[cell]) return;
    lows_[block].cells[cell] = lows.cells[cell];
    taken |= bit_of(cell);
  });
  if (taken != 0 && taken == unlike) {
    highs_[block] = highs;
  } else if (taken != 0) {
    Highs mixed = ours;
    for_each_bit(taken, [&](std::size_t cell) { mixed.cells[cell] = highs->cells[cell]; });
    set_highs(block, mixed);
  }
  return raised | taken;
}

bool Row::covers_cells(const Row& other, std::size_t block) const {
  for (std::size_t column = block * kBlockCells; column < (block + 1) * kBlockCells; ++column) {
    if (get(column) < other.get(column)) return false;
  }
  return true;
}

}  // namespace hearsay
