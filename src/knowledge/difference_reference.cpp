#include "knowledge/difference_reference.hpp"

#include "knowledge/kernels.hpp"

namespace hearsay {

void Reference::resize(std::size_t block_count) {
  row_.resize(block_count);
  cells_.reserve(block_count);
  cells_.resize(block_count);
}

Misses Reference::misses(const Row& row, std::size_t block, std::uint64_t& lower) const {
  const kernels::Steps steps = kernels::steps_between(lows(block), row.lows(block));
  lower = steps.lower;
  if (row.highs(block) == highs(block)) return {steps.above, steps.below, steps.far};
  const Highs& ours = *highs(block);
  const Highs& theirs = *row.highs(block);
  const std::uint64_t whole = kernels::differing(ours, theirs);
  lower &= ~whole;
  for_each_bit(whole, [&](std::size_t cell) {
    if (theirs.cells[cell] < ours.cells[cell]) lower |= bit_of(cell);
  });
  return {steps.above & ~whole, steps.below & ~whole, steps.far & ~whole, whole};
}

void Reference::note_highs(std::size_t block, const HighsRef& before) {
  const Highs& highs = *row_.highs(block);
  Cells& cells = cells_[block];
  cells.known = kernels::differing(highs, *row_.pool().zero());
  cells.moving = (cells.moving | kernels::differing(highs, *before)) & cells.known;
}

void Reference::take_block(const Row& row, std::size_t block) {
  if (row.highs(block) == highs(block)) return row_.take_block(row, block);
  const HighsRef before = highs(block);
  row_.take_block(row, block);
  note_highs(block, before);
}

void Reference::take_block(std::size_t block, const Lows& lows, std::uint64_t whole,
                           const Stamps& stamps) {
  row_.lows(block) = lows;
  if (whole == 0) return;
  const HighsRef before = highs(block);
  row_.set_cells(block, whole, stamps);
  note_highs(block, before);
}

void Reference::take_cell(Cell cell) {
  const std::size_t block = cell.column / kBlockCells;
  if (block >= blocks()) resize(block + 1);
  if (high_half(row_.get(cell.column)) == high_half(cell.stamp))
    return row_.set(cell.column, cell.stamp);
  const HighsRef before = highs(block);
  row_.set(cell.column, cell.stamp);
  note_highs(block, before);
}

void CellList::write_all(const Row& row, std::span<const WorkerId> columns, Buffer& out) {
  for (const WorkerId column : columns) write({column, row.get(column)}, out);
}

void CellList::write(Cell cell, Buffer& out) {
  const Stamp old = reference_.row().get(cell.column);
  const std::uint64_t incarnation = cell.stamp.incarnation;
  Source source = kStepFromLastCell;
  if (incarnation == old.incarnation) {
    source = kReference;
  } else if (incarnation == last_.incarnation) {
    source = kLastCell;
  } else if (incarnation == last_.incarnation + 1) {
    source = kAfterLastCell;
  }
  out.varint(zigzag(static_cast<std::int64_t>(cell.column - next_column_)) * kSources + source);
  if (source == kStepFromLastCell) out.step(last_.incarnation, incarnation);
  out.step(source == kReference ? old.event : last_.event, cell.stamp.event);
  store(cell);
}

Cell CellList::read(Reader& in, std::size_t max_blocks) {
  const std::uint64_t head = in.varint();
  const std::size_t column = next_column_ + static_cast<std::size_t>(unzigzag(head / kSources));
  if (column / kBlockCells >= max_blocks) in.fail();
  if (!in.ok()) return {};

  Stamp stamp = head % kSources == kReference ? reference_.row().get(column) : last_;
  if (head % kSources == kAfterLastCell) ++stamp.incarnation;
  if (head % kSources == kStepFromLastCell) stamp.incarnation = in.step(stamp.incarnation);
  stamp.event = in.step(stamp.event);
  if (stamp.incarnation == 0 && stamp.event != 0) in.fail();
  if (!in.ok()) return {};

  const Cell cell{static_cast<WorkerId>(column), stamp};
  store(cell);
  return cell;
}

void CellList::store(Cell cell) {
  next_column_ = std::size_t{cell.column} + 1;
  last_ = cell.stamp;
  if (store_in_ != nullptr) store_in_->take_cell(cell);
}

}  // namespace hearsay
