// One row against one reference: its length, and an entry for each block that differs. Writing and
// reading take time in proportion to those. docs/internals/formats/difference.md gives the bytes.
#pragma once

#include "knowledge/block_set.hpp"
#include "knowledge/difference_reference.hpp"

namespace hearsay {

class BlockWriter {
 public:
  BlockWriter(const Row& row, const Reference& reference, Buffer& out);

  // Call it in rising order, for every block that has misses.
  void put(std::size_t block, const Misses& misses) {
    if (misses.above != reference_.moving(block) || misses.above != misses.all())
      return put_entry(block, misses);
    if (block != run_end_) start_run(block);
    ++run_end_;
  }
  void finish() { start_run(0); }

 private:
  void start_run(std::size_t block);
  void put_head(std::size_t block, unsigned form, unsigned listed, std::uint64_t whole);
  void put_steps(std::size_t block, std::uint64_t above);
  void put_entry(std::size_t block, const Misses& misses);
  void put_stamps(std::size_t block, std::uint64_t cells);

  const Row& row_;
  const Reference& reference_;
  Buffer& out_;
  std::size_t next_block_ = 0;
  // Blocks in which just the moving cells have stepped, that are yet to be written.
  std::size_t run_start_ = 0;
  std::size_t run_end_ = 0;
  Stamp last_;
};

// Whether so many whole cells are few enough for every message to list them.
constexpr bool are_few_whole_cells(std::size_t cells, std::size_t blocks) {
  return cells <= kBlockCells + blocks * kBlockCells / 16;
}

// These two look at every block. This one makes the reference the row.
void write_adopted_row(const Row& row, Reference& reference, Buffer& out);
// This one writes nothing, and returns false, if the row is too far from the reference.
bool write_near_row(const Row& row, const Reference& reference, std::size_t most_bytes,
                    Buffer& out);

// A row that has arrived, and is not yet decoded. It is valid for as long as its bytes and its
// reference are, and until the next base comes.
struct CodedRow {
  // For one that needs no decoding.
  explicit CodedRow(const Row& whole) : unlisted(&whole), blocks(whole.blocks()) {}
  // `body` came from `in`, which fails if it is malformed: now, or when that is decoded.
  CodedRow(Bytes body, Reader& in, const Reference& from, std::size_t max_blocks);

  // The whole row, which may be `scratch`. Null if it is malformed.
  const Row* decode(Row& scratch) const;
  // Makes its own reference this row.
  void store_in(Reference& same) const;

  const Row* unlisted;  // It has the blocks that have no entry.
  std::size_t blocks = 0;
  Bytes entries;
  const Reference* reference = nullptr;
  Reader* source = nullptr;
  // If the reference is a base: at least the blocks in which the highest is unlike it.
  const BlockSet* outdated = nullptr;
};

// Takes the blocks that have an entry, in rising order.
class BlockReader {
 public:
  explicit BlockReader(const CodedRow& row) : row_(row), in_(row.entries) {}

  // False at the end, and if the entry is malformed.
  bool next() {
    if (run_left_ == 0) return !in_.empty() && read_entry();
    --run_left_;
    misses_ = {.above = row_.reference->moving(++block_)};
    return true;
  }

  [[nodiscard]] std::size_t block() const { return block_; }
  // Cells that came in planes all count as far.
  [[nodiscard]] const Misses& misses() const { return misses_; }
  // These two are right in the cells that are not whole.
  const Lows& lows();
  [[nodiscard]] const HighsRef& highs() const { return row_.reference->highs(block_); }
  // Right in those that are.
  [[nodiscard]] const Stamps& stamps() const { return stamps_; }

 private:
  bool read_steps();
  bool read_entry();
  void read_cells(unsigned form, std::size_t listed);
  void read_stamps();

  // These two are large, and so are not cleared for each row.
  static inline thread_local Lows lows_;
  static inline thread_local Stamps stamps_;

  const CodedRow& row_;
  Reader in_;
  std::size_t block_ = SIZE_MAX;
  std::size_t run_left_ = 0;
  Misses misses_;
  Stamp last_;
};

}  // namespace hearsay
