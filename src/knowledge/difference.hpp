// Rows on the wire, as differences from a reference row that both ends of a stream hold.
// docs/internals/formats/difference.md gives the bytes.
//
// A difference is made from one of the fleet's bases, which it names, or from the stream's own
// reference, or from nothing. It gives the count of those before it, so one that is lost, repeated
// or out of order is refused before anything changes.
// A stamp of incarnation 0 must have event 0: the reader refuses any other.
#pragma once

#include "knowledge/tracked_row.hpp"

namespace hearsay {

// What each end of a stream keeps.
class DifferenceStream {
 public:
  explicit DifferenceStream(Bases& bases) : bases_(&bases) {}

  // The memory of its own reference.
  [[nodiscard]] std::size_t bytes() const {
    return own_ ? Reference::bytes_for(own_->blocks()) : 0;
  }

 protected:
  Reference& own();

  Bases* bases_;
  std::unique_ptr<Reference> own_;  // Most streams never need one.
  std::uint64_t last_base_ = 0;
  std::uint8_t count_ = 0;
};

class DifferenceWriter : public DifferenceStream {
 public:
  using DifferenceStream::DifferenceStream;

  // In these the row's cells would have to be listed, which costs far more than their lows do.
  [[nodiscard]] std::size_t blocks_with_other_highs(const Row& row) const {
    return row.blocks_with_other_highs(own_ ? own_->row() : bases_->empty_row());
  }

  // Each of these writes a whole row, whose cells may be above or below the reference's.
  // Any reader can read this one. It becomes the stream's own reference, if streams keep rows.
  void write_next_row(const Row& row, Buffer& out);
  // These do so only if the row is near no current base.
  void write_row(const Row& row, Buffer& out);
  void write_row(TrackedRow& row, Buffer& out);

  // Only these cells, in time proportional to their number. Columns may repeat.
  void write_cells(const Row& row, std::span<const WorkerId> columns, bool may_use_base,
                   Buffer& out);

 private:
  void write(unsigned flags, Bytes body, Buffer& out);
};

// A read that fails `in` leaves the reference unusable, and the stream must start again. One that
// gives nothing but leaves `in` good has passed over a difference from a base that is not here.
class DifferenceReader : public DifferenceStream {
 public:
  using DifferenceStream::DifferenceStream;

  // It is valid until the next read. A row longer than `max_blocks` is refused.
  std::optional<CodedRow> read_row(Reader& in, std::size_t max_blocks);
  // The same, decoded. That is a reference, `scratch` or null.
  const Row* read_row(Reader& in, std::size_t max_blocks, Row& scratch) {
    const std::optional<CodedRow> row = read_row(in, max_blocks);
    return row ? row->decode(scratch) : nullptr;
  }
  // Replaces the contents of `cells`.
  bool read_cells(Reader& in, std::size_t max_blocks, std::vector<Cell>& cells);

 private:
  // Null if there is nothing to decode.
  const Reference* read_head(Reader& in, bool has_cells, Bytes& body);
};

}  // namespace hearsay
