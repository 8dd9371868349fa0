// What the two ends of a stream of differences hold alike, and must change in the same way.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "knowledge/kernels.hpp"
#include "knowledge/row.hpp"

namespace hearsay {

struct Cell {
  WorkerId column = 0;
  Stamp stamp;
};

// A row, and which of its cells have not been moving: quiet workers then cost nothing.
class Reference {
 public:
  explicit Reference(HighsPool& pool) : row_(pool) {}

  [[nodiscard]] const Row& row() const { return row_; }
  [[nodiscard]] std::size_t blocks() const { return row_.blocks(); }
  void resize(std::size_t block_count);
  // Starts loading the cells into the cache, where they seldom still are.
  void prefetch() const;

  [[nodiscard]] kernels::Prediction prediction(std::uint16_t step) const {
    return {row_.lows(), still_, step};
  }
  // The step that the cells that are not still have typically made, from a sample of them.
  [[nodiscard]] std::uint16_t typical_step(const Row& row) const;
  // Once most workers have gone quiet the typical step is always 0. A writer then announces a step
  // all the same, or the reference would never learn who they are.
  [[nodiscard]] bool is_step_overdue() const { return ahead_since_step_ > blocks() * kBlockCells; }
  void count_ahead(std::size_t cells) { ahead_since_step_ += cells; }
  // Whether a row with the same highs has an event in a cell of incarnation 0.
  [[nodiscard]] bool moves_unknown(const Row& row) const;
  // Does what storing a list of the cells would, if they are all those whose highs differ. It takes
  // the row's own blocks of highs, which saves making and hashing them.
  void take_cells(const Row& row, ConstMasks cells);
  // Takes the lows of a row with the same highs, which differ from ours in the cells that `moved`.
  void adopt(const Row& row, ConstMasks moved, bool stepped);

  [[nodiscard]] ConstMasks still() const { return still_; }
  // Makes these the still cells, and forgets all else about how cells have moved.
  void set_still(ConstMasks cells);
  // For references of one pool, after `set_still`.
  bool operator==(const Reference& other) const;

  // The memory of a reference of this many blocks, without its shared highs.
  static constexpr std::size_t bytes_for(std::size_t block_count) {
    return Row::bytes_for(block_count) + 3 * block_count * sizeof(std::uint64_t);
  }

 private:
  friend class CellList;

  Row row_;
  std::vector<std::uint64_t> unknown_;
  // A cell is idle once it has missed a step that the others made, and still once it has missed
  // two. One miss is not enough, as news of a busy worker can just be late.
  std::vector<std::uint64_t> idle_;
  std::vector<std::uint64_t> still_;
  std::size_t ahead_since_step_ = 0;
};

// Whole cells on the wire. Each is coded against the reference and the cell before it.
class CellList {
 public:
  // `store_in` is null, or the same reference, which must then not be used until `finish`.
  CellList(const Reference& reference, Reference* store_in)
      : reference_(reference), store_in_(store_in) {}

  void write(Cell cell, Buffer& out);
  void finish();
  // Reads a count and that many cells, and finishes. Fails the reader on a column past
  // `max_blocks`, and on an event without an incarnation.
  template <class Visit>
  void read_all(Reader& in, std::size_t max_blocks, Visit&& visit) {
    for (std::uint64_t count = in.varint(); count != 0 && in.ok(); --count) {
      visit(read(in, max_blocks));
    }
    finish();
  }

 private:
  // Where a cell's incarnation comes from.
  enum Source : std::uint8_t { kReference, kLastCell, kAfterLastCell, kStepFromLastCell, kSources };

  Cell read(Reader& in, std::size_t max_blocks);
  [[nodiscard]] Stamp stored(std::size_t column) const;
  void store(Cell cell, Stamp old);

  const Reference& reference_;
  Reference* store_in_;
  std::size_t next_column_ = 0;
  Stamp last_;
  // Changes to one block's highs are gathered here, since sharing them costs a hash of the block.
  std::size_t open_block_ = 0;
  std::optional<Highs> open_highs_;
};

}  // namespace hearsay
