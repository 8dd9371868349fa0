#include "knowledge/tracked_row.hpp"

#include "knowledge/kernels.hpp"

namespace hearsay {

inline void TrackedRow::note(std::size_t block, const Misses& misses, bool is_behind) {
  misses_[block] = misses;
  unlike_.set(block, misses.all() != 0);
  behind_.set(block, is_behind);
  is_coded_ = false;
}

void TrackedRow::measure(std::size_t block) {
  if (base_id_ == 0) return;
  std::uint64_t lower = 0;
  const Misses misses = bases_->highest()->misses(row_, block, lower);
  if (const std::uint64_t before = misses_[block].whole; before != misses.whole) {
    whole_cells_ += static_cast<std::size_t>(std::popcount(misses.whole) - std::popcount(before));
    whole_blocks_ += static_cast<std::size_t>(int{misses.whole != 0} - int{before != 0});
  }
  note(block, misses, lower != 0);
}

void TrackedRow::change_base() {
  const Bases::Kept* last = bases_->find(std::exchange(base_id_, bases_->highest_id()));
  (last != nullptr ? last->outdated : BlockSet::all())
      .for_each(row_.blocks(), [&](std::size_t block) { measure(block); });
  is_coded_ = is_far_ = false;
}

void TrackedRow::assign(const Row& row, const BlockSet& blocks) {
  grow(row.blocks());
  follow_base();
  blocks.for_each(row.blocks(), [&](std::size_t block) {
    row_.take_block(row, block);
    measure(block);
  });
  is_far_ = false;
}

void TrackedRow::grow(std::size_t blocks) {
  const std::size_t before = row_.blocks();
  if (blocks <= before) return;
  follow_base();
  row_.grow(blocks);
  misses_.reserve(blocks);
  misses_.resize(blocks);
  for (std::size_t block = before; block < blocks; ++block) measure(block);
}

bool TrackedRow::raise(std::size_t column, Stamp stamp) {
  if (stamp <= row_.get(column)) return false;
  grow(column / kBlockCells + 1);
  follow_base();
  row_.set(column, stamp);
  measure(column / kBlockCells);
  return true;
}

// Both rows are within one step of the same block, so their masks say all.
inline std::uint64_t TrackedRow::merge_steps(std::size_t block, const Misses& theirs) {
  const Misses& ours = misses_[block];
  const std::uint64_t risen = (theirs.above & ~ours.above) | (ours.below & ~theirs.below);
  if (risen == 0) return 0;
  const Misses both{ours.above | theirs.above, ours.below & theirs.below};
  kernels::step(bases_->highest()->lows(block), both.above, both.below, row_.lows(block));
  note(block, both, both.below != 0);
  return risen;
}

std::uint64_t TrackedRow::merge_entry(BlockReader& entry) {
  const std::size_t block = entry.block();
  const std::uint64_t whole = entry.misses().whole;
  const std::uint64_t risen = row_.merge_block(block, entry.lows(), entry.highs(), whole) |
                              row_.raise_cells(block, whole, entry.stamps());
  if (risen != 0) measure(block);
  return risen;
}

void TrackedRow::merge(const CodedRow& other, Raised& raised) {
  grow(other.blocks);
  follow_base();
  if (other.reference == nullptr) {
    row_.merge(*other.unlisted, raised);
    for (const std::size_t block : raised.blocks) measure(block);
    return;
  }
  raised.clear(row_.blocks());
  // In any other block, this row covers the highest base, and that is like the other's reference.
  BlockSet doubtful = behind_;
  doubtful |= other.outdated != nullptr ? *other.outdated : BlockSet::all();
  for (BlockReader entry(other); entry.next();) {
    const std::size_t block = entry.block();
    const Misses& ours = misses_[block];
    const Misses& theirs = entry.misses();
    const bool are_steps = other.outdated != nullptr && !other.outdated->has(block) &&
                           (ours.far | ours.whole | theirs.far | theirs.whole) == 0;
    raised.add(block, are_steps ? merge_steps(block, theirs) : merge_entry(entry));
    doubtful.set(block, false);
  }
  merge_blocks(*other.unlisted, doubtful, other.blocks, raised);
}

void TrackedRow::merge_blocks(const Row& other, const BlockSet& blocks, std::size_t end,
                              Raised& raised) {
  blocks.for_each(std::min(end, other.blocks()), [&](std::size_t block) {
    const std::uint64_t risen = row_.merge_block(block, other.lows(block), other.highs(block), 0);
    if (risen != 0) measure(block);
    raised.add(block, risen);
  });
}

bool TrackedRow::covers(const Bases::Kept& kept) {
  if (kept.base->blocks() > row_.blocks()) return row_.covers(kept.base->row());
  follow_base();
  BlockSet doubtful = behind_;
  doubtful |= kept.outdated;
  std::uint64_t lower = 0;
  doubtful.for_each(row_.blocks(), [&](std::size_t block) {
    if (lower == 0) std::ignore = kept.base->misses(row_, block, lower);
  });
  return lower == 0;
}

Bytes TrackedRow::on_base() {
  const Base* base = bases_->current();
  if (base == nullptr) return {};
  follow_base();
  if (is_far_ || !are_few_whole_cells(whole_cells_, row_.blocks())) return {};
  if (std::exchange(is_coded_, true)) return coded_.bytes();
  coded_.clear();
  BlockWriter writer(row_, *base, coded_);
  unlike_.for_each(row_.blocks(), [&](std::size_t block) { writer.put(block, misses_[block]); });
  writer.finish();
  is_far_ = coded_.size() > bases_->most_bytes_on_base(row_);
  return is_far_ ? Bytes() : coded_.bytes();
}

}  // namespace hearsay
