#include "knowledge/difference.hpp"

#include "knowledge/difference_rows.hpp"

namespace hearsay {
namespace {

// Every difference pays for all that its row does not share with the snapshot, where a stream that
// follows the row pays once. So these two say when a row is too far from it.
bool has_other_highs(const Row& row, const Reference& snapshot) {
  return row.blocks_with_other_highs(snapshot.row()) > 1 + snapshot.blocks() / 8;
}
std::size_t most_bytes(const Row& row) { return row.blocks() * kBlockCells * 3 / 8 + 32; }

}  // namespace

void DifferenceWriter::write_next_row(const Row& row, Buffer& out) {
  out.varint(written_++);
  write_adopted_row(row, reference_.own(), out);
}

void DifferenceWriter::start_from_snapshot(Buffer& out) {
  out.varint(written_++);
  if (reference_.serial() == snapshots_->current()->serial) return;
  out.byte(kNewSnapshot);
  snapshots_->write_move(reference_, out);
}

void DifferenceWriter::write_row(const Row& row, Buffer& out) {
  const Snapshot& snapshot = snapshots_->current();
  if (!snapshot || has_other_highs(row, *snapshot)) return write_next_row(row, out);
  start_from_snapshot(out);
  write_kept_row(row, reference_.get(), snapshots_->spare(), out);
}

// It borrows the end of `out`.
void DifferenceWriter::code(const Row& row, std::vector<std::byte>& bytes, Buffer& out) {
  const Reference& snapshot = *snapshots_->current();
  bytes.clear();
  if (has_other_highs(row, snapshot)) return;
  const std::size_t start = out.size();
  write_kept_row(row, snapshot, snapshots_->spare(), out);
  const Bytes written = out.bytes().subspan(start);
  if (written.size() <= most_bytes(row)) bytes.assign(written.begin(), written.end());
  out.truncate(start);
}

void DifferenceWriter::write_row(const Row& row, std::uint64_t version, CodedRow& coded,
                                 Buffer& out) {
  const Snapshot& snapshot = snapshots_->current();
  if (!snapshot) return write_next_row(row, out);
  if (coded.version != version || coded.snapshot != snapshot->serial) {
    coded.snapshot = snapshot->serial;
    coded.version = version;
    code(row, coded.bytes, out);
  }
  if (coded.bytes.empty()) return write_next_row(row, out);
  start_from_snapshot(out);
  out.append(coded.bytes);
}

void DifferenceWriter::write_cells(const Row& row, std::span<const WorkerId> columns, Buffer& out) {
  out.varint(written_++);
  out.byte(kOnlyCells);
  out.varint(columns.size());
  CellList list = reference_.cell_list();
  for (const WorkerId column : columns) list.write({column, row.get(column)}, out);
  list.finish();
}

// Whether the difference is the next of the stream.
bool DifferenceReader::accepts(Reader& in) {
  if (in.varint() != read_) in.fail();
  if (in.ok()) ++read_;
  return in.ok();
}

const Row* DifferenceReader::read_row(Reader& in, std::size_t max_blocks, Row& scratch,
                                      RowName& name) {
  if (!accepts(in)) return nullptr;
  if (!in.empty() && in.rest().front() == std::byte{kNewSnapshot}) {
    in.byte();
    snapshots_->read_move(in, max_blocks, reference_, scratch);
  }
  const Bytes bytes = in.rest();
  if (name.snapshot != 0 && name.snapshot == reference_.serial() &&
      starts_with(bytes, Bytes(name.bytes).first(name.length))) {
    in.take(name.length);
    return &snapshots_->empty()->row();
  }
  name.snapshot = 0;
  const unsigned flags = in.byte();
  if (!in.ok()) return nullptr;
  if (!is_kept(flags)) return read_adopted_row(in, flags, max_blocks, reference_.own(), scratch);
  reference_.prefetch_if_unshared();
  const Row* row =
      read_kept_row(in, flags, max_blocks, reference_.get(), snapshots_->spare(), scratch);
  if (const std::size_t length = bytes.size() - in.rest().size();
      row != nullptr && length <= name.bytes.size()) {
    name.snapshot = reference_.serial();
    name.length = static_cast<std::uint8_t>(length);
    copy_bytes(bytes.first(length), name.bytes.data());
  }
  return row;
}

bool DifferenceReader::read_cells(Reader& in, std::size_t max_blocks, std::vector<Cell>& cells) {
  cells.clear();
  if (!accepts(in)) return false;
  if (in.byte() != kOnlyCells) in.fail();
  reference_.cell_list().read_all(in, max_blocks, [&](Cell cell) { cells.push_back(cell); });
  if (!in.ok()) cells.clear();
  return in.ok();
}

}  // namespace hearsay
