#include "knowledge/difference.hpp"

namespace hearsay {
namespace {

// The flags of a difference: what it is made from, and two more.
enum MadeFrom : std::uint8_t { kOwn, kNothing, kSameBase, kOtherBase, kMadeFromLimit };
constexpr unsigned kOnlyCells = 4;
constexpr unsigned kForgetOwn = 8;

}  // namespace

Reference& DifferenceStream::own() {
  if (!own_) own_ = std::make_unique<Reference>(bases_->pool());
  return *own_;
}

void DifferenceWriter::write(unsigned flags, Bytes body, Buffer& out) {
  if (own_ && !bases_->streams_keep_rows()) {
    own_.reset();
    flags |= kForgetOwn;
  }
  const std::uint64_t base = bases_->highest_id();
  const bool names_base =
      flags % kMadeFromLimit == kSameBase && std::exchange(last_base_, base) != base;
  out.byte(count_++);
  out.byte(names_base ? flags | kOtherBase : flags);
  if (names_base) out.fixed(base);
  out.sized(body);
}

void DifferenceWriter::write_next_row(const Row& row, Buffer& out) {
  Buffer& body = bases_->spare_bytes();
  if (bases_->streams_keep_rows()) {
    write_adopted_row(row, own(), body);
    return write(kOwn, body.bytes(), out);
  }
  BlockWriter writer(row, bases_->nothing(), body);
  for (std::size_t block = 0; block < row.blocks(); ++block) {
    if (const Misses misses = bases_->nothing().misses(row, block); misses.all() != 0)
      writer.put(block, misses);
  }
  writer.finish();
  write(kNothing, body.bytes(), out);
}

void DifferenceWriter::write_row(const Row& row, Buffer& out) {
  const Base* base = bases_->current();
  Buffer& body = bases_->spare_bytes();
  if (base == nullptr || !write_near_row(row, *base, bases_->most_bytes_on_base(row), body))
    return write_next_row(row, out);
  write(kSameBase, body.bytes(), out);
}

void DifferenceWriter::write_row(TrackedRow& row, Buffer& out) {
  const Bytes body = bases_->current() != nullptr ? row.on_base() : Bytes();
  body.empty() ? write_next_row(row.row(), out) : write(kSameBase, body, out);
}

void DifferenceWriter::write_cells(const Row& row, std::span<const WorkerId> columns,
                                   bool may_use_base, Buffer& out) {
  const auto write_list = [&](MadeFrom from, CellList list) {
    Buffer& body = bases_->spare_bytes();
    list.write_all(row, columns, body);
    write(from | kOnlyCells, body.bytes(), out);
  };
  if (const Base* base = may_use_base ? bases_->current() : nullptr)
    return write_list(kSameBase, {*base, nullptr});
  if (bases_->streams_keep_rows()) return write_list(kOwn, {own(), &own()});
  write_list(kNothing, {bases_->nothing(), nullptr});
}

const Reference* DifferenceReader::read_head(Reader& in, bool has_cells, Bytes& body) {
  if (in.byte() != count_) in.fail();
  const unsigned flags = in.byte();
  if (flags >= 2 * kForgetOwn || ((flags & kOnlyCells) != 0) != has_cells) in.fail();
  if (!in.ok()) return nullptr;
  ++count_;
  if ((flags & kForgetOwn) != 0) own_.reset();
  const unsigned from = flags % kMadeFromLimit;
  if (from == kOtherBase) last_base_ = in.fixed<std::uint64_t>();
  body = in.sized();
  if (from >= kSameBase && last_base_ == 0) in.fail();
  if (!in.ok()) return nullptr;
  if (from < kSameBase) return from == kOwn ? &own() : &bases_->nothing();
  const Bases::Kept* kept = bases_->find(last_base_);
  return kept != nullptr ? kept->base.get() : nullptr;
}

std::optional<CodedRow> DifferenceReader::read_row(Reader& in, std::size_t max_blocks) {
  Bytes body;
  const Reference* reference = read_head(in, false, body);
  if (reference == nullptr) return std::nullopt;
  CodedRow row(body, in, *reference, max_blocks);
  if (reference == own_.get()) {
    row.store_in(*own_);
    row = CodedRow(own_->row());
  } else if (reference != &bases_->nothing()) {
    row.outdated = &bases_->find(last_base_)->outdated;
  }
  return in.ok() ? std::optional(row) : std::nullopt;
}

bool DifferenceReader::read_cells(Reader& in, std::size_t max_blocks, std::vector<Cell>& cells) {
  cells.clear();
  Bytes body;
  const Reference* reference = read_head(in, true, body);
  if (reference == nullptr) return false;
  Reader list(body);
  CellList(*reference, reference == own_.get() ? own_.get() : nullptr)
      .read_all(list, max_blocks, [&](Cell cell) { cells.push_back(cell); });
  if (list.ok()) return true;
  in.fail();
  cells.clear();
  return false;
}

}  // namespace hearsay
