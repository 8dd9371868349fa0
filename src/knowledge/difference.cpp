#include "knowledge/difference.hpp"

#include "knowledge/difference_rows.hpp"

namespace hearsay {
namespace {

bool has_few_other_highs(const Row& row, const Row& base) {
  const std::size_t shared = std::min(row.blocks(), base.blocks());
  std::size_t cells = (std::max(row.blocks(), base.blocks()) - shared) * kBlockCells;
  const std::size_t most = kBlockCells + shared * kBlockCells / 16;
  for (std::size_t block = 0; block < shared && cells <= most; ++block) {
    if (row.highs(block) != base.highs(block))
      cells += std::popcount(kernels::differing(*row.highs(block), *base.highs(block)));
  }
  return cells <= most;
}

}  // namespace

void write_list(const Row& row, std::span<const WorkerId> columns, CellList list, Buffer& out) {
  out.byte(kOnlyCells);
  out.varint(columns.size());
  for (const WorkerId column : columns) list.write({column, row.get(column)}, out);
  list.finish();
}

bool write_near_row(const Row& row, const Base& base, std::size_t most_bytes, Reference& spare,
                    Buffer& out) {
  if (!has_few_other_highs(row, base.row())) return false;
  const std::size_t start = out.size();
  write_kept_row(row, base, spare, out);
  if (out.size() - start <= most_bytes) return true;
  out.truncate(start);
  return false;
}

bool CodedRow::update(const Row& row, std::uint64_t version, Bases& bases) {
  const Base* base = bases.current();
  if (base == nullptr) return false;
  // A row that is far from a base seldom comes nearer, and each try is a pass over it.
  if (base_ == base->rank.id && (version_ == version || bytes_.empty())) return !bytes_.empty();
  base_ = base->rank.id;
  version_ = version;
  Buffer& out = bases.spare_bytes();
  out.clear();
  const bool is_near =
      write_near_row(row, *base, bases.most_bytes_on_base(row), bases.spare(), out);
  other_highs_ = row.blocks_with_other_highs(base->row());
  bytes_.reserve(row.blocks() * kBlockCells / 2);
  bytes_.assign(out.bytes().begin(), out.bytes().end());
  return is_near;
}

void DifferenceWriter::write_count(Buffer& out) {
  out.varint(written_++);
  if (bases_->streams_keep_rows() || own_.blocks() == 0) return;
  out.byte(kForget);
  own_ = Reference(bases_->pool());
}

void DifferenceWriter::write_next_row(const Row& row, Buffer& out) {
  if (bases_->streams_keep_rows()) {
    write_count(out);
    return write_adopted_row(row, own_, out);
  }
  Buffer& whole = bases_->spare_bytes();
  whole.clear();
  write_kept_row(row, bases_->nothing(), bases_->spare(), whole);
  write_on_base(nullptr, whole.bytes(), out);
}

void DifferenceWriter::write_on_base(const Base* base, Bytes difference, Buffer& out) {
  write_count(out);
  if (base == nullptr) {
    out.byte(kNoBase);
  } else if (std::exchange(last_base_, base->rank.id) == base->rank.id) {
    out.byte(kSameBase);
  } else {
    out.byte(kOtherBase);
    out.fixed(last_base_);
  }
  out.varint(difference.size());
  out.append(difference);
}

void DifferenceWriter::write_row(const Row& row, Buffer& out) {
  CodedRow coded;
  write_row(row, 0, coded, out);
}

void DifferenceWriter::write_row(const Row& row, std::uint64_t version, CodedRow& coded,
                                 Buffer& out) {
  if (!coded.update(row, version, *bases_)) return write_next_row(row, out);
  write_on_base(bases_->current(), coded.bytes(), out);
}

void DifferenceWriter::write_cells(const Row& row, std::span<const WorkerId> columns,
                                   bool may_use_base, Buffer& out) {
  const Base* base = may_use_base ? bases_->current() : nullptr;
  if (base == nullptr && bases_->streams_keep_rows()) {
    write_count(out);
    return write_list(row, columns, {own_, &own_}, out);
  }
  Buffer& list = bases_->spare_bytes();
  list.clear();
  write_list(row, columns, {base != nullptr ? *base : bases_->nothing(), nullptr}, list);
  write_on_base(base, list.bytes(), out);
}

DifferenceReader::Head DifferenceReader::read_head(Reader& in) {
  if (in.varint() != read_) in.fail();
  if (!in.ok()) return {};
  ++read_;
  unsigned flags = in.byte();
  if (flags == kForget) {
    own_ = Reference(bases_->pool());
    flags = in.byte();
  }
  if (flags != kSameBase && flags != kOtherBase && flags != kNoBase) return {.flags = flags};
  if (flags == kOtherBase) last_base_ = in.fixed<std::uint64_t>();
  const Bytes difference = in.take(in.varint());
  if (difference.empty() || (last_base_ == 0 && flags != kNoBase)) in.fail();
  if (!in.ok()) return {};
  return {std::to_integer<unsigned>(difference.front()), true, flags != kNoBase ? last_base_ : 0,
          difference};
}

const Reference* DifferenceReader::reference_of(const Head& head) const {
  if (head.base == 0) return &bases_->nothing();
  const BaseRef* base = bases_->find(head.base);
  return base != nullptr ? base->get() : nullptr;
}

const Row* DifferenceReader::read_row(Reader& in, std::size_t max_blocks, Row& scratch,
                                      RowName& name) {
  const Head head = read_head(in);
  if (!in.ok()) return nullptr;
  if (head.base != 0 && name.base == last_base_ &&
      std::ranges::equal(head.on_base, Bytes(name.bytes).first(name.length))) {
    return &bases_->empty_row();
  }
  name.base = 0;
  if (!head.is_on_base) return read_adopted_row(in, head.flags, max_blocks, own_, scratch);
  const Reference* base = reference_of(head);
  if (base == nullptr) return nullptr;
  Reader body(head.on_base.subspan(1));
  const Row* row = read_kept_row(body, head.flags, max_blocks, *base, bases_->spare(), scratch);
  if (row == nullptr || !body.empty()) {
    in.fail();
    return nullptr;
  }
  if (head.on_base.size() <= name.bytes.size()) {
    name.base = head.base;
    name.length = static_cast<std::uint8_t>(head.on_base.size());
    copy_bytes(head.on_base, name.bytes.data());
  }
  return row;
}

bool DifferenceReader::read_cells(Reader& in, std::size_t max_blocks, std::vector<Cell>& cells) {
  cells.clear();
  const Head head = read_head(in);
  if (head.flags != kOnlyCells) in.fail();
  if (!in.ok()) return false;
  const auto add = [&](Cell cell) { cells.push_back(cell); };
  if (head.is_on_base) {
    const Reference* base = reference_of(head);
    if (base == nullptr) return false;
    Reader body(head.on_base.subspan(1));
    CellList(*base, nullptr).read_all(body, max_blocks, add);
    if (!body.ok() || !body.empty()) in.fail();
  } else {
    CellList(own_, &own_).read_all(in, max_blocks, add);
  }
  if (!in.ok()) cells.clear();
  return in.ok();
}

}  // namespace hearsay
