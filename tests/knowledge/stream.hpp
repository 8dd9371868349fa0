// Both ends of a stream of differences, each with its own pool as on two machines.
#pragma once

#include <map>

#include "knowledge/base_cutter.hpp"
#include "knowledge/difference.hpp"
#include "knowledge/difference_rows.hpp"
#include "plain_row.hpp"

namespace hearsay::test {

using ByteString = std::vector<std::byte>;

// What the streams of one agent share.
struct Agent {
  static constexpr Time kInterval = 1600 * kMillisecond;
  static constexpr Time kPeriod = 25 * kMillisecond;
  static constexpr std::size_t kMaxBlocks = 64;

  HighsPool pool;
  Bases bases{pool};
  BaseCutter cutter{bases};
  Time now = 0;
  std::size_t bytes_taken = 0;  // By the last base that it took.

  // Lets the cutter see the row, one period on. Says whether it cut a base.
  bool offer(const PlainRow& plain) {
    const Row row = to_row(plain, pool);
    now += kPeriod;
    if (!cutter.wants_cut(std::array{&row}, now, kPeriod, kInterval)) return false;
    const BaseRef base = cutter.cut(next_id());
    return base && bases.keep(base);
  }
  // Makes the row the highest base, whether or not the cutter would. Cells that the last had alike
  // are still.
  void force_base(const PlainRow& plain) {
    const Row row = to_row(plain, pool);
    const std::shared_ptr<Base> base = bases.successor(next_id());
    base->resize(row.blocks());
    for (std::size_t block = 0; block < row.blocks(); ++block) {
      const std::uint64_t moved = base->misses(row, block).all();
      base->take_block(row, block);
      base->set_moving(block, moved);
    }
    bases.keep(base);
  }
  // Takes the other's highest base as a link would bring it. False if it is refused.
  bool take_base(const std::shared_ptr<Agent>& other) {
    const BaseRef& theirs = other->bases.highest();
    auto& [sent, read] = links_[other];
    if (!theirs || (sent == theirs && bases.find(sent->rank.id) != nullptr)) return true;
    Buffer bytes;
    write_base_row(*theirs, std::exchange(sent, theirs).get(), other->bases, bytes);
    bytes_taken = bytes.size();
    const auto base = read ? std::make_shared<Base>(*read) : std::make_shared<Base>(pool);
    Reader in(bytes.bytes());
    read_base_row(in, kMaxBlocks, *base);
    if (!in.ok() || !in.empty()) return false;
    // It ranks as the newest here, so that it is kept whichever agent cut it.
    base->rank = bases.successor(theirs->rank.id)->rank;
    return bases.keep(read = base);
  }

 private:
  static std::uint64_t next_id() {
    static std::uint64_t last = 0;
    return ++last;
  }

  std::map<std::shared_ptr<Agent>, std::pair<BaseRef, BaseRef>> links_;
};

struct Stream {
  static constexpr std::size_t kMaxBlocks = Agent::kMaxBlocks;

  std::shared_ptr<Agent> from = std::make_shared<Agent>();
  std::shared_ptr<Agent> to = std::make_shared<Agent>();
  DifferenceWriter writer{from->bases};
  DifferenceReader reader{to->bases};
  Row scratch{to->pool};
  std::vector<Cell> cells{};
  bool hands_bases_on = true;

  ByteString write(const PlainRow& plain) {
    if (hands_bases_on) to->take_base(from);
    Buffer out;
    writer.write_row(to_row(plain, from->pool), out);
    return {out.bytes().begin(), out.bytes().end()};
  }
  ByteString write(TrackedRow& row) {
    if (hands_bases_on) to->take_base(from);
    Buffer out;
    writer.write_row(row, out);
    return {out.bytes().begin(), out.bytes().end()};
  }
  ByteString write(const PlainRow& plain, const std::vector<WorkerId>& columns) {
    if (hands_bases_on) to->take_base(from);
    Buffer out;
    writer.write_cells(to_row(plain, from->pool), columns, true, out);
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
