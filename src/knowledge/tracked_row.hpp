// A row that always knows how it differs from the highest base. So coding it, and
// merging one that was coded against a recent base, visit only the blocks that differ.
#pragma once

#include "knowledge/bases.hpp"

namespace hearsay {

class TrackedRow {
 public:
  explicit TrackedRow(Bases& bases) : bases_(&bases), row_(bases.pool()) {}

  [[nodiscard]] const Row& row() const { return row_; }
  // Takes these blocks of a row that is no shorter. Only this can lower it.
  void assign(const Row& row, const BlockSet& blocks = BlockSet::all());
  void grow(std::size_t blocks);
  bool raise(std::size_t column, Stamp stamp);
  // Takes the cell-wise maximum. If the other row is malformed, only some of it is taken.
  void merge(const CodedRow& other, Raised& raised);
  // The same in just these blocks.
  void merge(const Row& other, const BlockSet& blocks, Raised& raised) {
    follow_base();
    raised.clear(row_.blocks());
    merge_blocks(other, blocks, row_.blocks(), raised);
  }

  // These start loading what `on_base` will read, and what a merge in that block would change.
  void expect_coding() const {
    prefetch_line(coded_.bytes().data());
    if (!is_coded_ && !is_far_)
      unlike_.for_each(row_.blocks(), [&](std::size_t block) { prefetch_line(&misses_[block]); });
  }
  void expect_merge(std::size_t block) const {
    prefetch_line(&misses_[block]);
    prefetch_line(&row_.highs(block));
    prefetch(&row_.lows(block));
  }

  bool covers(const Bases::Kept& kept);

  // The row against the current base. Empty if there is none, or it is too far from it.
  Bytes on_base();
  // Those that have other highs than that base's, and so whole cells to list.
  std::size_t blocks_with_other_highs() {
    follow_base();
    return whole_blocks_;
  }

 private:
  void follow_base() {
    if (bases_->highest_id() != base_id_) change_base();
  }
  void change_base();
  void measure(std::size_t block);
  void note(std::size_t block, const Misses& misses, bool is_behind);
  std::uint64_t merge_steps(std::size_t block, const Misses& theirs);
  std::uint64_t merge_entry(BlockReader& entry);
  void merge_blocks(const Row& other, const BlockSet& blocks, std::size_t end, Raised& raised);

  Bases* bases_;
  Row row_;
  std::uint64_t base_id_ = 0;  // While it is 0, the rest are not kept.
  std::vector<Misses> misses_;
  BlockSet unlike_;  // The blocks that have misses,
  BlockSet behind_;  // and those of them with a cell below the base's.
  std::size_t whole_cells_ = 0;
  std::size_t whole_blocks_ = 0;
  Buffer coded_;
  bool is_coded_ = false;
  // A row that is far from a base seldom comes nearer, so it is not tried again until the next.
  bool is_far_ = false;
};

}  // namespace hearsay
