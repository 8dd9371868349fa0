// What the two ends of a stream of differences hold alike, and must change in the same way.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "knowledge/row.hpp"

namespace hearsay {

struct Cell {
  WorkerId column = 0;
  Stamp stamp;
};

// The cells in which a block of a row differs from a reference's. None is in two of these.
struct Misses {
  std::uint64_t above = 0;  // By one event.
  std::uint64_t below = 0;
  std::uint64_t far = 0;    // By more, with the same high half.
  std::uint64_t whole = 0;  // With another high half.

  [[nodiscard]] std::uint64_t all() const { return above | below | far | whole; }
};

// A row, and which of its cells are not expected to step: quiet workers then cost nothing. Past its
// end, every cell is unknown and still.
class Reference {
 public:
  explicit Reference(HighsPool& pool) : row_(pool) {}

  [[nodiscard]] const Row& row() const { return row_; }
  [[nodiscard]] std::size_t blocks() const { return cells_.size(); }
  void resize(std::size_t block_count);

  [[nodiscard]] const Lows& lows(std::size_t block) const {
    return block < blocks() ? row_.lows(block) : kNoLows;
  }
  [[nodiscard]] const HighsRef& highs(std::size_t block) const {
    return block < blocks() ? row_.highs(block) : row_.pool().zero();
  }
  [[nodiscard]] std::uint64_t known(std::size_t block) const {
    return block < blocks() ? cells_[block].known : 0;
  }
  // The known cells that are not still.
  [[nodiscard]] std::uint64_t moving(std::size_t block) const {
    return block < blocks() ? cells_[block].moving : 0;
  }
  void set_moving(std::size_t block, std::uint64_t cells) {
    cells_[block].moving = cells & cells_[block].known;
  }

  // `lower` gets those of the misses in which the row is behind.
  [[nodiscard]] Misses misses(const Row& row, std::size_t block, std::uint64_t& lower) const;
  [[nodiscard]] Misses misses(const Row& row, std::size_t block) const {
    std::uint64_t lower = 0;
    return misses(row, block, lower);
  }

  // In each of these, a cell that gets another high half is no longer still.
  void take_block(const Row& row, std::size_t block);
  void take_block(std::size_t block, const Lows& lows, std::uint64_t whole, const Stamps& stamps);
  void take_cell(Cell cell);

  // For references of one pool.
  bool operator==(const Reference& other) const {
    return cells_ == other.cells_ && row_ == other.row_;
  }

  // The memory of a reference of this many blocks, without its shared highs.
  static constexpr std::size_t bytes_for(std::size_t block_count) {
    return Row::bytes_for(block_count) + block_count * sizeof(Cells);
  }

 private:
  static constexpr Lows kNoLows{};

  struct Cells {
    std::uint64_t known = 0;
    std::uint64_t moving = 0;
    bool operator==(const Cells&) const = default;
  };

  void note_highs(std::size_t block, const HighsRef& before);

  Row row_;
  std::vector<Cells> cells_;
};

// Whole cells on the wire. Each is coded against the reference and the cell before it.
class CellList {
 public:
  // `store_in` is null, or the same reference.
  CellList(const Reference& reference, Reference* store_in)
      : reference_(reference), store_in_(store_in) {}

  void write_all(const Row& row, std::span<const WorkerId> columns, Buffer& out);
  // Reads to the end of `in`. Fails it on a column past `max_blocks`, and on an event without an
  // incarnation.
  void read_all(Reader& in, std::size_t max_blocks, auto&& visit) {
    while (!in.empty()) {
      if (const Cell cell = read(in, max_blocks); in.ok()) visit(cell);
    }
  }

 private:
  // Where a cell's incarnation comes from.
  enum Source : std::uint8_t { kReference, kLastCell, kAfterLastCell, kStepFromLastCell, kSources };

  void write(Cell cell, Buffer& out);
  Cell read(Reader& in, std::size_t max_blocks);
  void store(Cell cell);

  const Reference& reference_;
  Reference* store_in_;
  std::size_t next_column_ = 0;
  Stamp last_;
};

}  // namespace hearsay
