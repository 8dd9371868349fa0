// The rows in the view's arena, each different one once. It knows nothing of whose they are.
//
//   | highs | rows, one in each slot |
#pragma once

#include <unordered_map>

#include "protocol/common/context.hpp"
#include "protocol/rows/arena_highs.hpp"

namespace hearsay {

using StoredRow = std::span<const MatrixBlock>;

class RowArena {
 public:
  explicit RowArena(Context& context) : context_(context) {}
  // Empties it, and lays it out for the present number of columns and at most so many rows.
  void reset(std::size_t most_rows);

  // Puts a row in its stored form, as `staged()`. False if there is no room for its highs.
  bool stage(const Row& row);
  [[nodiscard]] StoredRow staged() const { return staged_; }
  // A slot that has the staged row, unless that would leave fewer than `spare` free. Then `hold`
  // it.
  Slot settle_staged(std::size_t spare);
  void hold(Slot slot) { slots_.hold(slot); }
  void drop(Slot slot);

  [[nodiscard]] const SlotPool& slots() const { return slots_; }
  [[nodiscard]] StoredRow row(Slot slot) const { return blocks_of(slot); }
  void load(Slot slot, Row& row) const;

  // A base's slot can be found by its name, which is never 0.
  void name(Slot slot, std::uint64_t name);
  [[nodiscard]] Slot find(std::uint64_t name) const;

  [[nodiscard]] bool covers(StoredRow high, StoredRow low) const;
  // The same for a slot that has a name. It remembers a yes, for the next worker in the other slot.
  bool base_covers(Slot base, Slot low);
  // A recent row that the staged one covers, or `kNoSlot`.
  [[nodiscard]] Slot find_below_staged() const { return find_lower(staged_, by_age_.size()); }

  struct Victim {
    Slot slot = kNoSlot;
    Slot lower = kNoSlot;  // A row that it covers, if one was found.
  };
  // A slot that few use and that is not pinned. If all are, one of the oldest, whose turn is
  // over. Some slot must be in use.
  Victim choose_victim(const std::vector<bool>& is_pinned);

 private:
  // What is known about the row in a slot.
  struct Contents {
    std::uint64_t hash = 0;
    std::uint64_t name = 0;        // If it is a base.
    std::uint64_t covered_by = 0;  // The name of one that is known to cover it.
  };

  [[nodiscard]] std::span<MatrixBlock> blocks_of(Slot slot) const {
    return {rows_ + slot * blocks_, blocks_};
  }
  [[nodiscard]] Slot find_lower(StoredRow row, std::size_t before) const;
  void erase_key(std::uint64_t key, Slot slot);

  Context& context_;
  std::size_t blocks_ = 0;  // In each row.
  MatrixBlock* rows_ = nullptr;
  ArenaHighs highs_;
  SlotPool slots_;
  std::vector<Contents> contents_;
  std::vector<Slot> by_age_;                        // The slots in use, the oldest first.
  std::vector<std::size_t> places_;                 // In that, of the slots that are not pinned.
  std::unordered_map<std::uint64_t, Slot> by_key_;  // By hash, and by name.
  std::vector<MatrixBlock> staged_;
};

}  // namespace hearsay
