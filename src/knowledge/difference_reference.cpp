#include "knowledge/difference_reference.hpp"

#include "base/prefetch.hpp"

namespace hearsay {

void Reference::resize(std::size_t block_count) {
  row_.resize(block_count);
  for (std::vector<std::uint64_t>* masks : {&unknown_, &idle_, &still_}) {
    masks->reserve(block_count);
    masks->resize(block_count, ~std::uint64_t{0});
  }
}

void Reference::prefetch() const {
  if (blocks() == 0) return;
  const auto load = [](const void* start, std::size_t bytes) {
    for (std::size_t offset = 0; offset < bytes; offset += kCacheLine) {
      prefetch_line(static_cast<const std::byte*>(start) + offset);
    }
  };
  load(&row_.highs(0), blocks() * sizeof(HighsRef));
  load(still_.data(), blocks() * sizeof(std::uint64_t));
  load(row_.lows().data(), row_.lows().size_bytes());
}

std::uint16_t Reference::typical_step(const Row& row) const {
  constexpr std::size_t kSamples = 15;
  std::array<std::int16_t, kSamples> steps{};
  std::size_t found = 0;
  for (std::size_t sample = 0; sample < kSamples && blocks() != 0; ++sample) {
    const std::size_t column = sample * blocks() * kBlockCells / kSamples;
    const std::size_t block = column / kBlockCells;
    const std::uint64_t moving = ~still_[block] & ~(bit_of(column) - 1);
    if (moving == 0) continue;
    const auto cell = static_cast<std::size_t>(std::countr_zero(moving));
    steps[found++] =
        static_cast<std::int16_t>(row.lows(block).cells[cell] - row_.lows(block).cells[cell]);
  }
  const std::span sampled(steps.data(), found);
  if (static_cast<std::size_t>(std::ranges::count(sampled, steps[0])) * 2 >= found + 1) {
    return static_cast<std::uint16_t>(steps[0]);
  }
  std::ranges::sort(sampled);
  return static_cast<std::uint16_t>(steps[found / 2]);
}

bool Reference::moves_unknown(const Row& row) const {
  for (std::size_t block = 0; block < blocks(); ++block) {
    if (unknown_[block] == 0) continue;
    std::uint64_t moved = 0;
    kernels::differing({&row.lows(block), 1}, {&row_.lows(block), 1}, {&moved, 1});
    if ((moved & unknown_[block]) != 0) return true;
  }
  return false;
}

void Reference::take_cells(const Row& row, ConstMasks cells) {
  row_.share_highs(row);
  for (std::size_t block = 0; block < blocks(); ++block) {
    std::uint64_t unknown = unknown_[block] & ~cells[block];
    for_each_bit(cells[block], [&](std::size_t cell) {
      row_.lows(block).cells[cell] = row.lows(block).cells[cell];
      unknown |= std::uint64_t{row.highs(block)->cells[cell].incarnation == 0} << cell;
    });
    unknown_[block] = unknown;
    still_[block] |= cells[block];
  }
}

void Reference::set_still(ConstMasks cells) {
  std::ranges::copy(cells, idle_.begin());
  still_ = idle_;
  ahead_since_step_ = 0;
}

bool Reference::operator==(const Reference& other) const {
  return still_ == other.still_ && row_.blocks_with_other_highs(other.row_) == 0 &&
         std::ranges::equal(row_.lows(), other.row_.lows(), {}, &Lows::cells, &Lows::cells);
}

void Reference::adopt(const Row& row, ConstMasks moved, bool stepped) {
  if (stepped) ahead_since_step_ = 0;
  for (std::size_t block = 0; block < blocks(); ++block) {
    if (stepped) {
      still_[block] = idle_[block];
      idle_[block] = ~std::uint64_t{0};
    }
    if (moved[block] == 0) continue;
    row_.lows(block) = row.lows(block);
    still_[block] &= ~moved[block];
    idle_[block] &= ~moved[block];
  }
}

void CellList::write(Cell cell, Buffer& out) {
  const Stamp old = stored(cell.column);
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
  store(cell, old);
}

Cell CellList::read(Reader& in, std::size_t max_blocks) {
  const std::uint64_t head = in.varint();
  const std::size_t column = next_column_ + static_cast<std::size_t>(unzigzag(head / kSources));
  if (column / kBlockCells >= max_blocks) in.fail();
  if (!in.ok()) return {};

  const Stamp old = stored(column);
  Stamp stamp = head % kSources == kReference ? old : last_;
  if (head % kSources == kAfterLastCell) ++stamp.incarnation;
  if (head % kSources == kStepFromLastCell) stamp.incarnation = in.step(stamp.incarnation);
  stamp.event = in.step(stamp.event);
  if (stamp.incarnation == 0 && stamp.event != 0) in.fail();
  if (!in.ok()) return {};

  const Cell cell{static_cast<WorkerId>(column), stamp};
  store(cell, old);
  return cell;
}

void CellList::finish() {
  if (open_highs_) store_in_->row_.set_highs(open_block_, *open_highs_);
  open_highs_.reset();
}

inline Stamp CellList::stored(std::size_t column) const {
  const Stamp stamp = reference_.row_.get(column);
  if (!open_highs_ || open_block_ != column / kBlockCells) return stamp;
  const Stamp high = open_highs_->cells[column % kBlockCells];
  return {high.incarnation, high.event | (stamp.event & kLowMask)};
}

inline void CellList::store(Cell cell, Stamp old) {
  next_column_ = std::size_t{cell.column} + 1;
  last_ = cell.stamp;
  if (store_in_ == nullptr) return;
  const std::size_t block = cell.column / kBlockCells;
  const std::size_t index = cell.column % kBlockCells;
  if (block >= store_in_->blocks()) store_in_->resize(block + 1);
  if (high_half(old) != high_half(cell.stamp)) {
    if (block != open_block_) finish();
    if (!open_highs_) open_highs_ = *store_in_->row_.highs(block);
    open_block_ = block;
    open_highs_->cells[index] = high_half(cell.stamp);
    store_in_->still_[block] |= bit_of(index);  // It is up to date, so no step applies to it.
    store_in_->unknown_[block] &= ~bit_of(index);
    if (cell.stamp.incarnation == 0) store_in_->unknown_[block] |= bit_of(index);
  }
  store_in_->row_.lows(block).cells[index] = static_cast<std::uint16_t>(cell.stamp.event);
}

}  // namespace hearsay
