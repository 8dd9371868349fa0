// Both ends of a stream of differences, each with its own pool as on two machines.
#pragma once

#include "knowledge/difference.hpp"
#include "knowledge/difference_rows.hpp"
#include "knowledge/snapshot_cutter.hpp"
#include "plain_row.hpp"

namespace hearsay::test {

using ByteString = std::vector<std::byte>;

// What the streams of one agent share.
struct Agent {
  HighsPool pool;
  Snapshots snapshots{pool};
  SnapshotCutter cutter{snapshots};

  void cut(const PlainRow& plain) { cutter.cut(to_row(plain, pool)); }
  // Makes the row the current snapshot, whether or not the cutter would.
  void force_snapshot(const PlainRow& plain) {
    Buffer unused;
    write_adopted_row(to_row(plain, pool), trend, unused);
    snapshots.set_current(trend);
  }

  Reference trend{pool};
};

struct Stream {
  static constexpr std::size_t kMaxBlocks = 64;

  std::shared_ptr<Agent> from = std::make_shared<Agent>();
  std::shared_ptr<Agent> to = std::make_shared<Agent>();
  DifferenceWriter writer{from->snapshots};
  DifferenceReader reader{to->snapshots};
  Row scratch{to->pool};
  std::vector<Cell> cells{};

  ByteString write(const PlainRow& plain) {
    Buffer out;
    writer.write_row(to_row(plain, from->pool), out);
    return {out.bytes().begin(), out.bytes().end()};
  }
  ByteString write(const PlainRow& plain, std::uint64_t version, CodedRow& coded) {
    Buffer out;
    writer.write_row(to_row(plain, from->pool), version, coded, out);
    return {out.bytes().begin(), out.bytes().end()};
  }
  ByteString write(const PlainRow& plain, const std::vector<WorkerId>& columns) {
    Buffer out;
    writer.write_cells(to_row(plain, from->pool), columns, out);
    return {out.bytes().begin(), out.bytes().end()};
  }

  const Row* read_row(Bytes bytes, std::size_t max_blocks = kMaxBlocks) {
    Reader in(bytes);
    return reader.read_row(in, max_blocks, scratch);
  }
  bool read_cells(Bytes bytes, std::size_t max_blocks = kMaxBlocks) {
    Reader in(bytes);
    return reader.read_cells(in, max_blocks, cells);
  }

  // Sends a row, and says how many bytes it took. Throws if anything else arrives, or if the reader
  // does not stop at the end of the difference.
  std::size_t carry(const PlainRow& plain) { return deliver(write(plain), plain); }
  std::size_t deliver(ByteString bytes, const PlainRow& plain) {
    constexpr std::size_t kFollowingBytes = 9;
    const std::size_t size = bytes.size();
    bytes.resize(size + kFollowingBytes, std::byte{0xff});
    Reader in(bytes);
    const Row* row = reader.read_row(in, kMaxBlocks, scratch);
    if (row == nullptr || !same_cells(*row, plain) || in.rest().size() != kFollowingBytes) {
      throw std::runtime_error("the row that was read is not the row that was written");
    }
    return size;
  }
};

}  // namespace hearsay::test
