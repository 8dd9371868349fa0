#include "knowledge/machine_row.hpp"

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

BlockSet MachineRow::risen_since(std::uint64_t earlier) const {
  BlockSet risen;
  for (std::size_t block = 0; earlier != version && block < block_versions_.size(); ++block) {
    if (is_after(block_versions_[block], earlier)) risen.set(block, true);
  }
  return risen;
}

void MachineRow::write_since(std::uint64_t sent_version, const Base* base, Bases& bases,
                             Buffer& out) {
  columns_.clear();
  risen_since(sent_version).for_each(row.blocks(), [&](std::size_t block) {
    for (std::size_t column = block * kBlockCells; column < (block + 1) * kBlockCells; ++column) {
      if (is_after(cell_versions_[column], sent_version))
        columns_.push_back(static_cast<WorkerId>(column));
    }
  });
  const std::size_t form = out.size();
  out.byte(0);
  // A listed cell takes two bytes or more.
  if (base != nullptr && columns_.size() > row.blocks() &&
      write_near_row(row, *base, 2 * columns_.size(), out))
    return;
  out.patch(form, std::uint8_t{1});
  CellList(base != nullptr ? *base : bases.nothing(), nullptr).write_all(row, columns_, out);
}

void MachineRow::read_and_merge(Reader& in, std::size_t max_blocks, const Base* base, Bases& bases,
                                Row& scratch) {
  const Reference& reference = base != nullptr ? *base : bases.nothing();
  if (in.below(2) == 0) {
    const CodedRow coded(in.take(in.rest().size()), in, reference, max_blocks);
    if (const Row* other = coded.decode(scratch)) merge(*other);
    return;
  }
  CellList(reference, nullptr).read_all(in, max_blocks, [&](Cell cell) {
    if (!row.raise(cell.column, cell.stamp)) return;
    ++version;
    note_risen(cell.column);
  });
}

}  // namespace hearsay
