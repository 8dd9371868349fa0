// The high halves of the rows in the view's arena. Rows that differ only in whom they have heard of
// share them.
//
// While many workers restart, each row has another mixture of old and new incarnations. So a block
// takes what it can from the set that is most like it, and the rest from a second, whose empty
// cells are filled as the news comes.
#pragma once

#include "ipc/view.hpp"
#include "protocol/rows/slot_pool.hpp"

namespace hearsay {

class ArenaHighs {
 public:
  // Forgets all. `memory` must be the start of the arena, since blocks find their highs by offset.
  void reset(std::span<Highs> memory, std::size_t blocks);

  // Points a row's block at these highs, which stay until the next call for that index unless they
  // are held. False if there is no room for them.
  bool attach(MatrixBlock& block, std::size_t index, const HighsRef& source);
  void hold(const MatrixBlock& block);
  void drop(const MatrixBlock& block, std::size_t index);

  [[nodiscard]] const SlotPool& slots() const { return slots_; }
  [[nodiscard]] Stamp of(const MatrixBlock& block, std::size_t cell) const {
    if ((block.known & bit_of(cell)) == 0) return {};
    const std::uint32_t offset = block.highs_offsets[block.from_second >> cell & 1];
    return memory_[offset / sizeof(Highs)].cells[cell];
  }
  // Of the cells that both know, those whose highs differ.
  [[nodiscard]] std::uint64_t unlike(const MatrixBlock& a, const MatrixBlock& b) const;

 private:
  // The highs last seen in one block of a row, as they stand in the arena. It counts as a user.
  struct Translation {
    HighsRef source;
    std::uint64_t known = 0;
    std::uint64_t from_second = 0;
    std::array<Slot, 2> slots{kNoSlot, kNoSlot};
  };
  struct Likeness {
    Slot slot = kNoSlot;
    std::uint64_t cells = 0;  // Those that it has already.
  };

  bool translate(std::size_t index, const HighsRef& source);
  [[nodiscard]] std::span<const Slot> recent(std::size_t index) const;
  [[nodiscard]] std::uint64_t shared(Slot slot, const Highs& highs) const;
  [[nodiscard]] Likeness most_like(std::size_t index, const Highs& highs) const;
  [[nodiscard]] Slot with_room_for(std::size_t index, const Highs& highs,
                                   std::uint64_t cells) const;
  void drop(Slot slot, std::size_t index);

  std::span<Highs> memory_;
  SlotPool slots_;
  std::vector<std::uint64_t> filled_;        // For each slot, the cells that are not empty.
  std::vector<std::vector<Slot>> variants_;  // For each block, its highs, the oldest first.
  std::vector<Translation> translations_;
};

}  // namespace hearsay
