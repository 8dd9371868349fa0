#include "protocol/rows/row_arena.hpp"

#include <xxhash.h>

#include "knowledge/kernels.hpp"

namespace hearsay {

void RowArena::reset(std::size_t most_rows) {
  blocks_ = blocks_for(context_.columns);
  std::size_t arena = context_.plan.matrix_bytes;
  if (const std::size_t cap = context_.tuning.answers.most_arena_bytes; cap != 0)
    arena = std::min(arena, blocks_ * cap);
  const std::size_t row_bytes = blocks_ * sizeof(MatrixBlock);
  // While workers restart, one row can take two sets of highs for each block. Rows can only take
  // turns if the next has room for its own.
  const std::size_t highs_of_row = 2 * blocks_ * sizeof(Highs);
  const std::size_t least_highs =
      std::min(arena, std::max({arena / 8, highs_of_row, std::min(2 * highs_of_row, arena / 3)}));
  slots_.reset(std::min(most_rows, (arena - least_highs) / row_bytes));
  const std::span highs(reinterpret_cast<Highs*>(context_.view.arena),
                        (arena - slots_.size() * row_bytes) / sizeof(Highs));
  highs_.reset(highs, blocks_);
  rows_ = reinterpret_cast<MatrixBlock*>(context_.view.arena + highs.size_bytes());
  contents_.assign(slots_.size(), {});
  by_age_.clear();
  by_key_.clear();
  staged_.resize(blocks_);
}

bool RowArena::stage(const Row& row) {
  for (std::size_t index = 0; index < blocks_; ++index) {
    const bool present = index < row.blocks();
    if (!highs_.attach(staged_[index], index, present ? row.highs(index) : context_.highs.zero()))
      return false;
    staged_[index].lows = present ? row.lows(index).cells : Lows{}.cells;
  }
  return true;
}

Slot RowArena::settle_staged(std::size_t spare) {
  const Bytes bytes = std::as_bytes(staged());
  const std::uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
  if (const auto found = by_key_.find(hash);
      found != by_key_.end() &&
      std::memcmp(blocks_of(found->second).data(), bytes.data(), bytes.size()) == 0) {
    return found->second;
  }
  if (slots_.unused() <= spare) return kNoSlot;
  const Slot slot = slots_.take();
  std::ranges::copy(staged_, blocks_of(slot).begin());
  for (const MatrixBlock& block : staged_) highs_.hold(block);
  contents_[slot] = {.hash = hash};
  by_key_.emplace(hash, slot);
  by_age_.push_back(slot);
  return slot;
}

void RowArena::drop(Slot slot) {
  if (slot == kNoSlot || !slots_.drop(slot)) return;
  for (std::size_t index = 0; index < blocks_; ++index) highs_.drop(blocks_of(slot)[index], index);
  erase_key(contents_[slot].hash, slot);
  erase_key(contents_[slot].name, slot);
  std::erase(by_age_, slot);
}

void RowArena::erase_key(std::uint64_t key, Slot slot) {
  if (const auto found = by_key_.find(key); found != by_key_.end() && found->second == slot)
    by_key_.erase(found);
}

void RowArena::load(Slot slot, Row& row) const {
  row.resize(blocks_);
  for (std::size_t index = 0; index < blocks_; ++index) {
    const MatrixBlock& block = blocks_of(slot)[index];
    Highs highs;
    for_each_bit(block.known,
                 [&](std::size_t cell) { highs.cells[cell] = highs_.of(block, cell); });
    if (highs.cells != row.highs(index)->cells) row.set_highs(index, highs);
    row.lows(index).cells = block.lows;
  }
}

void RowArena::name(Slot slot, std::uint64_t name) {
  erase_key(std::exchange(contents_[slot].name, name), slot);
  by_key_[name] = slot;
}

Slot RowArena::find(std::uint64_t name) const {
  const auto found = by_key_.find(name);
  return found != by_key_.end() && contents_[found->second].name == name ? found->second : kNoSlot;
}

bool RowArena::covers(StoredRow high, StoredRow low) const {
  for (std::size_t index = 0; index < blocks_; ++index) {
    const MatrixBlock& upper = high[index];
    const MatrixBlock& lower = low[index];
    if ((lower.known & ~upper.known) != 0) return false;
    Lows lows = {upper.lows};
    const Lows others = {lower.lows};
    std::uint64_t short_cells = 0;
    kernels::raise({&lows, 1}, {&others, 1}, {&short_cells, 1});
    // Where the highs differ, they decide, whatever the lows said.
    const std::uint64_t unlike = highs_.unlike(upper, lower);
    short_cells &= ~unlike;
    for_each_bit(unlike, [&](std::size_t cell) {
      if (highs_.of(upper, cell) < highs_.of(lower, cell)) short_cells |= bit_of(cell);
    });
    if (short_cells != 0) return false;
  }
  return true;
}

bool RowArena::base_covers(Slot base, Slot low) {
  if (contents_[low].covered_by == contents_[base].name) return true;
  if (!covers(blocks_of(base), blocks_of(low))) return false;
  contents_[low].covered_by = contents_[base].name;
  return true;
}

// In a busy fleet, another worker's row of a moment ago is nearly as good. This looks back from a
// place in `by_age_`, in ever longer steps.
Slot RowArena::find_lower(StoredRow row, std::size_t before) const {
  for (std::size_t back = 1; back <= before; back += 1 + back / 4) {
    const Slot slot = by_age_[before - back];
    if (covers(row, blocks_of(slot))) return slot;
  }
  return kNoSlot;
}

RowArena::Victim RowArena::choose_victim(const std::vector<bool>& is_pinned) {
  places_.clear();
  for (std::size_t place = 0; place < by_age_.size(); ++place) {
    if (!is_pinned[by_age_[place]]) places_.push_back(place);
  }
  const auto candidate = [&](std::size_t nth) {
    return places_.empty() ? nth % by_age_.size() : places_[context_.random() % places_.size()];
  };
  std::size_t place = candidate(0);
  for (std::size_t nth = 1; nth <= 8; ++nth) {
    const std::size_t other = candidate(nth);
    if (slots_.users(by_age_[other]) < slots_.users(by_age_[place])) place = other;
  }
  return {by_age_[place], find_lower(blocks_of(by_age_[place]), place)};
}

}  // namespace hearsay
