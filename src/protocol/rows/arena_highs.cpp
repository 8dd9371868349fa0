#include "protocol/rows/arena_highs.hpp"

#include <algorithm>
#include <utility>

#include "knowledge/kernels.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostVariantsTried = 16;
// A new set for more cells than this takes the whole block, and so can be the first of later rows.
constexpr int kFewCells = kBlockCells / 4;

}  // namespace

void ArenaHighs::reset(std::span<Highs> memory, std::size_t blocks) {
  memory_ = memory;
  slots_.reset(memory.size());
  filled_.assign(memory.size(), 0);
  variants_.assign(blocks, {});
  translations_.assign(blocks, {});
}

bool ArenaHighs::attach(MatrixBlock& block, std::size_t index, const HighsRef& source) {
  const Translation& seen = translations_[index];
  if (seen.source != source && !translate(index, source)) return false;
  block.known = seen.known;
  block.from_second = seen.from_second;
  std::ranges::transform(seen.slots, block.highs_offsets.begin(),
                         [](Slot slot) { return slot * std::uint32_t{sizeof(Highs)}; });
  return true;
}

void ArenaHighs::hold(const MatrixBlock& block) {
  for (const std::uint32_t offset : block.highs_offsets) slots_.hold(offset / sizeof(Highs));
}

void ArenaHighs::drop(const MatrixBlock& block, std::size_t index) {
  for (const std::uint32_t offset : block.highs_offsets) drop(offset / sizeof(Highs), index);
}

std::uint64_t ArenaHighs::unlike(const MatrixBlock& a, const MatrixBlock& b) const {
  const auto cells_in = [](const MatrixBlock& block, std::size_t set) {
    return block.known & (set == 0 ? ~block.from_second : block.from_second);
  };
  std::uint64_t found = 0;
  for (const std::size_t ours : {0, 1}) {
    for (const std::size_t theirs : {0, 1}) {
      const std::uint64_t cells = cells_in(a, ours) & cells_in(b, theirs);
      if (cells == 0 || a.highs_offsets[ours] == b.highs_offsets[theirs]) continue;
      found |= cells & kernels::differing(memory_[a.highs_offsets[ours] / sizeof(Highs)],
                                          memory_[b.highs_offsets[theirs] / sizeof(Highs)]);
    }
  }
  return found;
}

bool ArenaHighs::translate(std::size_t index, const HighsRef& source) {
  for (const Slot slot : std::exchange(translations_[index], {}).slots) drop(slot, index);
  std::uint64_t known = 0;
  for (std::size_t cell = 0; cell < kBlockCells; ++cell)
    known |= source->cells[cell].known() ? bit_of(cell) : 0;
  const Likeness first = most_like(index, *source);
  std::uint64_t rest = known & ~first.cells;
  Slot second = first.slot != kNoSlot && (filled_[first.slot] & rest) == 0
                    ? first.slot
                    : with_room_for(index, *source, rest);
  if (second == kNoSlot) {
    if (slots_.unused() == 0) return false;
    second = slots_.take();
    memory_[second] = {};
    filled_[second] = 0;
    variants_[index].push_back(second);
    if (std::popcount(rest) > kFewCells) rest = known;
  }
  // No row that is stored looks at a cell that was empty.
  for_each_bit(rest & ~filled_[second],
               [&](std::size_t cell) { memory_[second].cells[cell] = source->cells[cell]; });
  filled_[second] |= rest;
  Translation& made = translations_[index];
  made = shared(second, *source) == known ? Translation{source, known, 0, {second, second}}
                                          : Translation{source, known, rest, {first.slot, second}};
  for (const Slot slot : made.slots) slots_.hold(slot);
  return true;
}

std::span<const Slot> ArenaHighs::recent(std::size_t index) const {
  return std::span(variants_[index]).last(std::min(variants_[index].size(), kMostVariantsTried));
}

std::uint64_t ArenaHighs::shared(Slot slot, const Highs& highs) const {
  return filled_[slot] & ~kernels::differing(memory_[slot], highs);
}

ArenaHighs::Likeness ArenaHighs::most_like(std::size_t index, const Highs& highs) const {
  Likeness best;
  for (const Slot slot : recent(index)) {
    const std::uint64_t cells = shared(slot, highs);
    if (std::popcount(cells) >= std::popcount(best.cells)) best = {slot, cells};
  }
  return best;
}

// The newest set in which each of these cells is either right or empty.
Slot ArenaHighs::with_room_for(std::size_t index, const Highs& highs, std::uint64_t cells) const {
  const std::span<const Slot> slots = recent(index);
  const auto found = std::find_if(slots.rbegin(), slots.rend(), [&](Slot slot) {
    return (cells & filled_[slot] & ~shared(slot, highs)) == 0;
  });
  return found != slots.rend() ? *found : kNoSlot;
}

void ArenaHighs::drop(Slot slot, std::size_t index) {
  if (slot != kNoSlot && slots_.drop(slot)) std::erase(variants_[index], slot);
}

}  // namespace hearsay
