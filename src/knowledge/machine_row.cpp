#include "knowledge/machine_row.hpp"

#include "knowledge/difference.hpp"
#include "knowledge/difference_rows.hpp"

namespace hearsay {

void MachineRow::note_risen(std::size_t column) {
  if (block_versions_.size() < row.blocks()) {
    block_versions_.resize(row.blocks());
    cell_versions_.resize(row.blocks() * kBlockCells);
  }
  cell_versions_[column] = block_versions_[column / kBlockCells] =
      static_cast<std::uint32_t>(version);
}

void MachineRow::merge(const Row& other) {
  row.merge(other, raised_);
  if (raised_.count == 0) return;
  ++version;
  for_each_column(raised_.masks, [&](std::size_t column) { note_risen(column); });
}

void MachineRow::write_since(std::uint64_t sent_version, const Base* base, Bases& bases,
                             Buffer& out) {
  const auto is_new = [&](std::uint32_t risen) {
    return static_cast<std::uint32_t>(version - risen) < version - sent_version;
  };
  columns_.clear();
  for (std::size_t block = 0; block < block_versions_.size(); ++block) {
    if (!is_new(block_versions_[block])) continue;
    for (std::size_t column = block * kBlockCells; column < (block + 1) * kBlockCells; ++column) {
      if (is_new(cell_versions_[column])) columns_.push_back(static_cast<WorkerId>(column));
    }
  }
  // A listed cell takes two bytes or more.
  if (base != nullptr && columns_.size() > row.blocks() &&
      write_near_row(row, *base, 2 * columns_.size(), bases.spare(), out)) {
    return;
  }
  write_list(row, columns_, {base != nullptr ? *base : bases.nothing(), nullptr}, out);
}

void MachineRow::read_and_merge(Reader& in, std::size_t max_blocks, const Base* base, Bases& bases,
                                Row& scratch) {
  const Reference& reference = base != nullptr ? *base : bases.nothing();
  if (const unsigned flags = in.byte(); flags != kOnlyCells) {
    if (const Row* other = read_kept_row(in, flags, max_blocks, reference, bases.spare(), scratch))
      merge(*other);
    return;
  }
  CellList(reference, nullptr).read_all(in, max_blocks, [&](Cell cell) {
    if (!row.raise(cell.column, cell.stamp)) return;
    ++version;
    note_risen(cell.column);
  });
}

}  // namespace hearsay
