// The high halves of the rows in the view's arena. Rows that differ only in whom they have heard of
// share them.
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
  void hold(const MatrixBlock& block) { slots_.hold(slot_of(block)); }
  void drop(const MatrixBlock& block, std::size_t index) { drop(slot_of(block), index); }

  [[nodiscard]] const SlotPool& slots() const { return slots_; }
  // Cells that the block does not know may hold other rows' highs.
  [[nodiscard]] const Highs& of(const MatrixBlock& block) const { return memory_[slot_of(block)]; }

 private:
  // The highs last seen in one block of a row, as they stand in the arena. It counts as a user.
  struct Translation {
    HighsRef source;
    std::uint64_t known = 0;
    Slot slot = kNoSlot;
  };

  static Slot slot_of(const MatrixBlock& block) { return block.highs_offset / sizeof(Highs); }
  bool translate(std::size_t index, const HighsRef& source);
  [[nodiscard]] Slot find(std::size_t index, const Highs& highs) const;
  void drop(Slot slot, std::size_t index);

  std::span<Highs> memory_;
  SlotPool slots_;
  std::vector<std::vector<Slot>> variants_;  // For each block, its highs, the oldest first.
  std::vector<Translation> translations_;
};

}  // namespace hearsay
