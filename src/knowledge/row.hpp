// One stamp for every worker.
//
// A stamp is 16 bytes, but only the low 16 bits of its event change often. So a row is kept in
// blocks of 64 cells: 128 bytes of low halves, and a pointer to the shared, immutable high halves.
// Two blocks with the same pointer are compared, merged and subtracted with vector instructions.
#pragma once

#include <array>
#include <bit>
#include <hearsay/types.hpp>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"
#include "knowledge/interned.hpp"

namespace hearsay {

inline constexpr std::size_t kBlockCells = 64;
inline constexpr std::uint64_t kLowMask = 0xffff;

constexpr std::size_t blocks_for(std::size_t columns) {
  return (columns + kBlockCells - 1) / kBlockCells;
}

struct alignas(64) Lows {
  std::array<std::uint16_t, kBlockCells> cells{};
};

constexpr Stamp high_half(Stamp stamp) { return {stamp.incarnation, stamp.event & ~kLowMask}; }

using Stamps = std::array<Stamp, kBlockCells>;

// Stamps with the low 16 bits of the event cleared.
struct Highs {
  Stamps cells{};

  bool operator==(const Highs& other) const;
};
using HighsRef = std::shared_ptr<const Highs>;

// Makes equal highs the same pointer. It must outlive its rows. For one thread.
class HighsPool {
 public:
  // With the table's slots and the reference counts.
  static constexpr std::size_t kBytesForEach = sizeof(Highs) + 160;

  HighsPool() : zero_(intern({})) {}

  HighsRef intern(const Highs& highs);
  [[nodiscard]] const HighsRef& zero() const { return zero_; }
  // The memory held by the highs that are in use.
  [[nodiscard]] std::size_t bytes() const { return interned_.size() * kBytesForEach; }
  // It rises fast only while rows disagree about who has started.
  [[nodiscard]] std::uint64_t made() const { return interned_.made(); }

 private:
  Interned<Highs> interned_;
  HighsRef zero_;
};

// A set of columns: one bit for each cell, one word for each block.
using Masks = std::span<std::uint64_t>;
using ConstMasks = std::span<const std::uint64_t>;

constexpr std::uint64_t bit_of(std::size_t column) {
  return std::uint64_t{1} << (column % kBlockCells);
}

template <class Visit>
void for_each_bit(std::uint64_t mask, Visit&& visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<std::size_t>(std::countr_zero(mask)));
}

template <class Visit>
void for_each_column(ConstMasks masks, Visit&& visit) {
  for (std::size_t block = 0; block < masks.size(); ++block) {
    for_each_bit(masks[block], [&](std::size_t cell) { visit(block * kBlockCells + cell); });
  }
}

// `std::popcount` is a call where the build cannot count on the instruction.
constexpr unsigned count_cells(std::uint64_t mask) {
  mask -= mask >> 1 & 0x5555'5555'5555'5555;
  mask = (mask & 0x3333'3333'3333'3333) + (mask >> 2 & 0x3333'3333'3333'3333);
  return ((mask + (mask >> 4)) & 0x0f0f'0f0f'0f0f'0f0f) * 0x0101'0101'0101'0101 >> 56;
}

inline std::size_t count_columns(ConstMasks masks) {
  std::size_t count = 0;
  for (const std::uint64_t mask : masks) count += count_cells(mask);
  return count;
}

// Which cells a merge raised.
struct Raised {
  std::vector<std::uint64_t> masks;   // One for each block of the row.
  std::vector<std::uint16_t> blocks;  // Those whose mask is not 0, in any order.
  std::size_t count = 0;

  void clear(std::size_t block_count) {
    for (const std::size_t block : blocks) masks[block] = 0;
    masks.resize(block_count);
    blocks.clear();
    blocks.reserve(block_count);
    count = 0;
  }
  // Once for each block at most.
  void add(std::size_t block, std::uint64_t cells) {
    if (cells == 0) return;
    masks[block] = cells;
    blocks.push_back(static_cast<std::uint16_t>(block));
    count += count_cells(cells);
  }
  [[nodiscard]] bool has(std::size_t column) const {
    const std::size_t block = column / kBlockCells;
    return block < masks.size() && ((masks[block] >> (column % kBlockCells)) & 1) != 0;
  }
};

// Cells past the end are unknown, and rows of different lengths work together: whatever needs a
// longer row grows it. Copying a row onto one of the same length allocates nothing.
class Row {
 public:
  explicit Row(HighsPool& pool) : pool_(&pool) {}

  [[nodiscard]] std::size_t blocks() const { return lows_.size(); }
  void grow(std::size_t block_count) {
    if (block_count > blocks()) resize(block_count);
  }
  // Adds unknown cells, or forgets the last ones.
  void resize(std::size_t block_count);

  [[nodiscard]] Stamp get(std::size_t column) const {
    const std::size_t block = column / kBlockCells;
    if (block >= blocks()) return {};
    const Stamp& high = highs_[block]->cells[column % kBlockCells];
    return {high.incarnation, high.event | lows_[block].cells[column % kBlockCells]};
  }
  // These start loading what `get` needs. The second follows what the first has loaded.
  void expect(std::size_t column) const {
    const std::size_t block = column / kBlockCells;
    if (block >= blocks()) return;
    prefetch_line(&highs_[block]);
    prefetch_line(&lows_[block].cells[column % kBlockCells]);
  }
  void expect_high(std::size_t column) const {
    if (column / kBlockCells < blocks())
      prefetch_line(&highs_[column / kBlockCells]->cells[column % kBlockCells]);
  }
  void set(std::size_t column, Stamp stamp);
  // Sets the cell if that raises it, and says whether it did.
  bool raise(std::size_t column, Stamp stamp) {
    if (stamp <= get(column)) return false;
    set(column, stamp);
    return true;
  }

  // The same for some cells of a block that it has. The second returns those that rose.
  void set_cells(std::size_t block, std::uint64_t cells, const Stamps& stamps);
  std::uint64_t raise_cells(std::size_t block, std::uint64_t cells, const Stamps& stamps);

  // Takes the cell-wise maximum.
  void merge(const Row& other, Raised& raised);
  // The same for a block that it has, but for some cells. Returns those that rose.
  std::uint64_t merge_block(std::size_t block, const Lows& lows, const HighsRef& highs,
                            std::uint64_t ignored);
  // Whether every cell is at least the other row's.
  [[nodiscard]] bool covers(const Row& other) const;
  friend bool operator==(const Row& a, const Row& b) { return a.covers(b) && b.covers(a); }

  [[nodiscard]] const Lows& lows(std::size_t block) const { return lows_[block]; }
  [[nodiscard]] Lows& lows(std::size_t block) { return lows_[block]; }
  [[nodiscard]] std::span<const Lows> lows() const { return lows_; }
  [[nodiscard]] std::span<Lows> lows() { return lows_; }
  [[nodiscard]] const HighsRef& highs(std::size_t block) const { return highs_[block]; }
  void set_highs(std::size_t block, const Highs& highs) { highs_[block] = pool_->intern(highs); }
  // From a row of the same pool.
  void take_block(const Row& other, std::size_t block) {
    lows_[block] = other.lows_[block];
    highs_[block] = other.highs_[block];
  }
  [[nodiscard]] HighsPool& pool() const { return *pool_; }
  // A block that only one of the rows has counts too.
  [[nodiscard]] std::size_t blocks_with_other_highs(const Row& other) const;

  // The memory of a row of this many blocks, without its shared highs.
  static constexpr std::size_t bytes_for(std::size_t block_count) {
    return block_count * (sizeof(Lows) + sizeof(HighsRef));
  }

 private:
  [[nodiscard]] std::size_t end_of_shared_highs(const Row& other, std::size_t block) const;
  [[nodiscard]] bool covers_cells(const Row& other, std::size_t block) const;

  HighsPool* pool_;
  std::vector<Lows> lows_;
  std::vector<HighsRef> highs_;
};

}  // namespace hearsay
