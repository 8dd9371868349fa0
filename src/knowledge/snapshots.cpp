#include "knowledge/snapshots.hpp"

#include <xxhash.h>

#include "knowledge/difference_rows.hpp"
#include "knowledge/difference_sets.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostMoves = 16;
constexpr std::size_t kMostMoveBytes = 128 << 10;

bool starts_with(Bytes bytes, Bytes start) {
  return bytes.size() >= start.size() && std::memcmp(bytes.data(), start.data(), start.size()) == 0;
}

// Returns how many are left set.
std::size_t flip(Masks cells, ConstMasks which) {
  std::ranges::transform(cells, which, cells.begin(), std::bit_xor());
  return count_columns(cells);
}

}  // namespace

Snapshot Snapshots::intern_spare(ConstMasks still) {
  spare_.set_still(still);
  const std::span lows = spare_.row().lows();
  const std::uint64_t seed = XXH3_64bits(still.data(), still.size_bytes());
  return interned_.intern(XXH3_64bits_withSeed(lows.data(), lows.size_bytes(), seed), spare_);
}

void Snapshots::set_current(const Reference& reference) {
  spare_ = reference;
  current_ = intern_spare(reference.still());
}

void Snapshots::remember(Moves& moves, const StreamReference& from, const Snapshot& to,
                         Bytes bytes) {
  if (!from.is_common()) return;
  moves.push_front({from.snapshot(), to, {bytes.begin(), bytes.end()}});
  std::size_t total = 0;
  for (const Move& move : moves) total += move.bytes.size();
  for (; moves.size() > kMostMoves || total > kMostMoveBytes; moves.pop_back()) {
    total -= moves.back().bytes.size();
  }
}

void Snapshots::write_move(StreamReference& stream, Buffer& out) {
  const auto known = std::ranges::find_if(written_, [&](const Move& move) {
    return names(move.from, stream.snapshot()) && names(move.to, current_);
  });
  if (known != written_.end() && stream.is_common()) {
    out.append(known->bytes);
    return stream.share(current_);
  }
  const std::size_t start = out.size();
  write_adopted_row(current_->row(), spare_ = stream.get(), out);
  cells_.assign(spare_.still().begin(), spare_.still().end());
  const std::size_t flipped = flip(cells_, current_->still());
  out.byte(flipped != 0 ? 1 : 0);
  if (flipped != 0) write_set(cells_, flipped, out);
  remember(written_, stream, current_, out.bytes().subspan(start));
  stream.share(current_);
}

// A move's bytes say where they end, so input that starts with known ones is that move.
void Snapshots::read_move(Reader& in, std::size_t max_blocks, StreamReference& stream,
                          Row& scratch) {
  const Bytes bytes = in.rest();
  const auto known = std::ranges::find_if(read_, [&](const Move& move) {
    return names(move.from, stream.snapshot()) && starts_with(bytes, move.bytes);
  });
  Snapshot next = known != read_.end() && stream.is_common() ? known->to.lock() : nullptr;
  if (next && next->blocks() <= max_blocks) {
    in.take(known->bytes.size());
    return stream.share(std::move(next));
  }
  const unsigned flags = in.byte();
  if (is_kept(flags)) in.fail();
  if (read_adopted_row(in, flags, max_blocks, spare_ = stream.get(), scratch) == nullptr) return;
  cells_.assign(spare_.blocks(), 0);
  if (in.below(2) != 0) read_set(in, cells_);
  if (!in.ok()) return;
  flip(cells_, spare_.still());
  next = intern_spare(cells_);
  remember(read_, stream, next, bytes.first(bytes.size() - in.rest().size()));
  stream.share(std::move(next));
}

}  // namespace hearsay
