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

std::size_t HighsPool::bytes() const {
  constexpr std::size_t kBookkeepingBytes = 160;  // The table's slots and the reference counts.
  return interned_.size() * (sizeof(Highs) + kBookkeepingBytes);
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

void Row::share_highs(const Row& other) {
  resize(other.blocks());
  std::ranges::copy(other.highs_, highs_.begin());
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
  raised.masks.resize(other.blocks());
  raised.count = 0;
  for (std::size_t block = 0; block < other.blocks();) {
    if (const std::size_t run = end_of_shared_highs(other, block) - block; run != 0) {
      raised.count += kernels::raise(lows().subspan(block, run), other.lows().subspan(block, run),
                                     Masks(raised.masks).subspan(block, run));
      block += run;
    } else {
      raised.masks[block] = merge_cells(other, block);
      raised.count += static_cast<std::size_t>(std::popcount(raised.masks[block]));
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

std::uint64_t Row::merge_cells(const Row& other, std::size_t block) {
  const Highs& ours = *highs_[block];
  const Highs& theirs = *other.highs_[block];
  const std::uint64_t unlike = kernels::differing(ours, theirs);
  const Lows before = lows_[block];
  std::uint64_t raised = 0;
  kernels::raise({&lows_[block], 1}, {&other.lows_[block], 1}, {&raised, 1});

  // Where the highs differ, they decide, whatever the lows said.
  std::uint64_t taken = 0;
  for_each_bit(unlike, [&](std::size_t cell) {
    const bool take = theirs.cells[cell] > ours.cells[cell];
    lows_[block].cells[cell] = (take ? other.lows_[block] : before).cells[cell];
    if (take) taken |= bit_of(cell);
  });
  if (taken == unlike && pool_ == other.pool_) {
    highs_[block] = other.highs_[block];
  } else if (taken != 0) {
    Highs mixed = ours;
    for_each_bit(taken, [&](std::size_t cell) { mixed.cells[cell] = theirs.cells[cell]; });
    set_highs(block, mixed);
  }
  return (raised & ~unlike) | taken;
}

bool Row::covers_cells(const Row& other, std::size_t block) const {
  for (std::size_t column = block * kBlockCells; column < (block + 1) * kBlockCells; ++column) {
    if (get(column) < other.get(column)) return false;
  }
  return true;
}

}  // namespace hearsay
