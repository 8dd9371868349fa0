// Rows on the wire, as differences from a reference row that both ends of a stream hold.
// docs/formats/difference.md gives the bytes.
#pragma once

#include "knowledge/snapshots.hpp"

namespace hearsay {

// Both ends start with an empty reference, from which a difference is the absolute values.
// Every difference names the reference that it was made from, by the count of differences before
// it, so one that is lost, repeated or out of order is refused before anything changes.
// A stamp of incarnation 0 must have event 0: the reader refuses any other.

// One version of a row against one snapshot, for all the streams that it is sent on.
struct CodedRow {
  std::uint64_t snapshot = 0;
  std::uint64_t version = 0;
  std::vector<std::byte> bytes;  // None if the row is too far from the snapshot.
};

// Tells a row that is near a snapshot, as most are once their news has spread, from any other.
struct RowName {
  std::uint64_t snapshot = 0;  // 0 if the row has no name.
  std::uint8_t length = 0;
  std::array<std::byte, 55> bytes{};
};

class DifferenceWriter {
 public:
  explicit DifferenceWriter(Snapshots& snapshots)
      : snapshots_(&snapshots), reference_(snapshots.empty()) {}

  // The memory of its reference, unless that is a snapshot.
  [[nodiscard]] std::size_t bytes() const { return reference_.own_bytes(); }
  // In these the row's cells would have to be listed, which costs far more than their lows do.
  [[nodiscard]] std::size_t blocks_with_other_highs(const Row& row) const {
    return row.blocks_with_other_highs(reference_.get().row());
  }

  // Each of these writes a whole row, whose cells may be above or below the reference's.
  // This one makes it the stream's reference.
  void write_next_row(const Row& row, Buffer& out);
  // This one does so only if there is no current snapshot with much the same highs.
  void write_row(const Row& row, Buffer& out);
  // The same, for a row that is sent often: `coded` is kept with it, and `version` rises when it
  // changes. It also becomes the reference if its lows are far from the snapshot's.
  void write_row(const Row& row, std::uint64_t version, CodedRow& coded, Buffer& out);

  // Only these cells, in time proportional to their number. Columns may repeat.
  void write_cells(const Row& row, std::span<const WorkerId> columns, Buffer& out);

 private:
  void start_from_snapshot(Buffer& out);
  void code(const Row& row, std::vector<std::byte>& bytes, Buffer& out);

  Snapshots* snapshots_;
  std::uint64_t written_ = 0;
  StreamReference reference_;
};

// After a failed read the reference is unusable, and the stream must start again.
class DifferenceReader {
 public:
  explicit DifferenceReader(Snapshots& snapshots)
      : snapshots_(&snapshots), reference_(snapshots.empty()) {}

  [[nodiscard]] std::size_t bytes() const { return reference_.own_bytes(); }

  // The row that was written, or null. It is the reference or `scratch`, so it is valid until
  // either is next used. A row longer than `max_blocks` is refused.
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
  bool accepts(Reader& in);

  Snapshots* snapshots_;
  std::uint64_t read_ = 0;
  StreamReference reference_;
};

}  // namespace hearsay
