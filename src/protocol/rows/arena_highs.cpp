#include "protocol/rows/arena_highs.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace hearsay {
namespace {

constexpr std::size_t kMostVariantsTried = 16;

}  // namespace

void ArenaHighs::reset(std::span<Highs> memory, std::size_t blocks) {
  memory_ = memory;
  slots_.reset(memory.size());
  variants_.assign(blocks, {});
  translations_.assign(blocks, {});
}

bool ArenaHighs::attach(MatrixBlock& block, std::size_t index, const HighsRef& source) {
  const Translation& seen = translations_[index];
  if (seen.source != source && !translate(index, source)) return false;
  block.known = seen.known;
  block.highs_offset = seen.slot * sizeof(Highs);
  return true;
}

bool ArenaHighs::translate(std::size_t index, const HighsRef& source) {
  drop(std::exchange(translations_[index], {}).slot, index);
  std::uint64_t known = 0;
  for (std::size_t cell = 0; cell < kBlockCells; ++cell)
    known |= source->cells[cell].known() ? bit_of(cell) : 0;
  Slot slot = find(index, *source);
  if (slot == kNoSlot) {
    if (slots_.unused() == 0) return false;
    slot = slots_.take();
    memory_[slot] = {};
    variants_[index].push_back(slot);
  }
  // No row that is stored looks at a cell that was empty.
  Highs& stored = memory_[slot];
  for_each_bit(known, [&](std::size_t cell) {
    if (!stored.cells[cell].known()) stored.cells[cell] = source->cells[cell];
  });
  slots_.hold(slot);
  translations_[index] = {source, known, slot};
  return true;
}

// Recent highs of this block that agree with these wherever both know the worker.
Slot ArenaHighs::find(std::size_t index, const Highs& highs) const {
  const auto agree = [](const Stamp& a, const Stamp& b) {
    return a == b || !a.known() || !b.known();
  };
  for (const Slot slot :
       variants_[index] | std::views::reverse | std::views::take(kMostVariantsTried)) {
    if (std::ranges::equal(memory_[slot].cells, highs.cells, agree)) return slot;
  }
  return kNoSlot;
}

void ArenaHighs::drop(Slot slot, std::size_t index) {
  if (slot != kNoSlot && slots_.drop(slot)) std::erase(variants_[index], slot);
}

}  // namespace hearsay
