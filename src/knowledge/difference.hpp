// Rows on the wire, as differences from a reference row that both ends of a stream hold.
// docs/formats/difference.md gives the bytes.
#pragma once

#include "knowledge/bases.hpp"

namespace hearsay {

// A difference is made from one of the fleet's bases, which it names, or else from the stream's own
// reference. That starts empty, so that the first difference from it is the absolute values.
// Every difference gives the count of those before it, so one that is lost, repeated or out of
// order is refused before anything changes.
// A stamp of incarnation 0 must have event 0: the reader refuses any other.

// Appends the row as a difference from a base, unless it is too far from it.
bool write_near_row(const Row& row, const Base& base, std::size_t most_bytes, Reference& spare,
                    Buffer& out);
void write_list(const Row& row, std::span<const WorkerId> columns, CellList list, Buffer& out);

// One version of a row against one base, for all the streams that it is sent on.
class CodedRow {
 public:
  // Whether the row is near the current base. `version` must rise whenever the row changes.
  bool update(const Row& row, std::uint64_t version, Bases& bases);
  [[nodiscard]] Bytes bytes() const { return bytes_; }
  [[nodiscard]] std::size_t blocks_with_other_highs() const { return other_highs_; }

 private:
  std::uint64_t base_ = 0;
  std::uint64_t version_ = 0;
  std::size_t other_highs_ = 0;
  std::vector<std::byte> bytes_;
};

// Tells a row that is very near a base, as most are once their news has spread, from any other.
struct RowName {
  std::uint64_t base = 0;  // 0 if the row has no name.
  std::uint8_t length = 0;
  std::array<std::byte, 55> bytes{};
};

class DifferenceWriter {
 public:
  explicit DifferenceWriter(Bases& bases) : bases_(&bases), own_(bases.pool()) {}

  // The memory of its own reference.
  [[nodiscard]] std::size_t bytes() const { return Reference::bytes_for(own_.blocks()); }
  // In these the row's cells would have to be listed, which costs far more than their lows do.
  [[nodiscard]] std::size_t blocks_with_other_highs(const Row& row) const {
    return row.blocks_with_other_highs(own_.row());
  }

  // Each of these writes a whole row, whose cells may be above or below the reference's.
  // Any reader can read this one. It becomes the stream's own reference, if streams keep rows.
  void write_next_row(const Row& row, Buffer& out);
  // These do so only if the row is near no current base.
  void write_row(const Row& row, Buffer& out);
  void write_row(const Row& row, std::uint64_t version, CodedRow& coded, Buffer& out);

  // Only these cells, in time proportional to their number. Columns may repeat.
  void write_cells(const Row& row, std::span<const WorkerId> columns, bool may_use_base,
                   Buffer& out);

 private:
  void write_count(Buffer& out);
  // `base` is null for the empty reference.
  void write_on_base(const Base* base, Bytes difference, Buffer& out);

  Bases* bases_;
  std::uint64_t written_ = 0;
  std::uint64_t last_base_ = 0;
  Reference own_;
};

// A read that fails `in` leaves the reference unusable, and the stream must start again. One that
// gives nothing but leaves `in` good has passed over a difference from a base that is not here.
class DifferenceReader {
 public:
  explicit DifferenceReader(Bases& bases) : bases_(&bases), own_(bases.pool()) {}

  [[nodiscard]] std::size_t bytes() const { return Reference::bytes_for(own_.blocks()); }

  // The row that was written, or null. It is a reference or `scratch`, so it is valid until the
  // next read or the next base. A row longer than `max_blocks` is refused.
  const Row* read_row(Reader& in, std::size_t max_blocks, Row& scratch) {
    RowName none;
    return read_row(in, max_blocks, scratch, none);
  }
  // The same, but the row that has this name is not decoded, and reads as a row with no cells.
  // Afterwards `name` is that of the row that was written.
  const Row* read_row(Reader& in, std::size_t max_blocks, Row& scratch, RowName& name);
  // Replaces the contents of `cells`.
  bool read_cells(Reader& in, std::size_t max_blocks, std::vector<Cell>& cells);

 private:
  struct Head {
    unsigned flags = 0;
    bool is_on_base = false;
    std::uint64_t base = 0;  // 0 for the empty reference.
    Bytes on_base = {};      // Then the whole difference, from its flags on.
  };

  Head read_head(Reader& in);
  [[nodiscard]] const Reference* reference_of(const Head& head) const;

  Bases* bases_;
  std::uint64_t read_ = 0;
  std::uint64_t last_base_ = 0;
  Reference own_;
};

}  // namespace hearsay
