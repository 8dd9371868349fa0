// The loops over cells, in the widest vector instructions that the CPU has.
// The spans of one call have one element for each block.
#pragma once

#include "knowledge/row.hpp"

namespace hearsay::kernels {

// Takes the cell-wise maximum. Marks the cells that rose, and counts them.
std::size_t raise(std::span<Lows> ours, std::span<const Lows> theirs, Masks raised);
bool covers(std::span<const Lows> ours, std::span<const Lows> theirs);

std::uint64_t differing(const Highs& a, const Highs& b);

// The cells that are one up, one down and farther off, and all those that are down.
struct Steps {
  std::uint64_t above = 0;
  std::uint64_t below = 0;
  std::uint64_t far = 0;
  std::uint64_t lower = 0;
};
Steps steps_between(const Lows& from, const Lows& to);
// These steps do not wrap.
void step(const Lows& from, std::uint64_t above, std::uint64_t below, Lows& to);

// Taken as signed, the distance of each of a block's cells is `least` plus a number of `width`
// bits. Distances wrap at 16 bits.
struct Range {
  std::int16_t least = 0;
  std::uint8_t width = 0;
};
inline constexpr std::size_t kMaxWidth = 16;
inline constexpr std::size_t kPlaneBytes = kBlockCells / 8;

Range range_between(const Lows& from, const Lows& to, std::uint64_t ignored);
// Plane i holds bit i of every cell's number. There are `range.width` planes, not aligned.
void pack_planes(const Lows& from, const Lows& to, Range range, std::byte* planes);
// Returns the cells that moved.
std::uint64_t add_planes(const Lows& from, const std::byte* planes, Range range, Lows& to);

}  // namespace hearsay::kernels
