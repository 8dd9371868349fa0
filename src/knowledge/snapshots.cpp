#include "knowledge/snapshots.hpp"

#include <xxhash.h>

#include "knowledge/difference_rows.hpp"
#include "knowledge/difference_sets.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostMoves = 16;
constexpr std::size_t kMostMoveBytes = 128 << 10;

// Returns how many are left set.
std::size_t flip(Masks cells, ConstMasks which) {
  std::ranges::transform(cells, which, cells.begin(), std::bit_xor());
  return count_columns(cells);
}

}  // namespace

Reference& StreamReference::own() {
  // A stream that was copied shares even its own reference.
  if (std::exchange(serial_, 0) != 0 || held_.use_count() > 1) {
    held_ = std::make_shared<Reference>(*held_);
  }
  return const_cast<Reference&>(*held_);
}

CellList StreamReference::cell_list() {
  Reference* const store_in = serial_ == 0 || get().blocks() == 0 ? &own() : nullptr;
  return {get(), store_in};
}

Snapshots::Snapshots(HighsPool& pool) : pool_(pool), spare_(pool) {
  ++spare_.serial;
  empty_ = std::make_shared<SnapshotContent>(spare_);
}

Snapshot Snapshots::intern_spare(ConstMasks still) {
  ++spare_.serial;
  spare_.set_still(still);
  const std::span lows = spare_.row().lows();
  const std::uint64_t seed = XXH3_64bits(still.data(), still.size_bytes());
  return interned_.intern(XXH3_64bits_withSeed(lows.data(), lows.size_bytes(), seed), spare_);
}

void Snapshots::set_current(const Reference& reference) {
  spare() = reference;
  current_ = intern_spare(reference.still());
}

void Snapshots::remember(Moves& moves, const StreamReference& from, const Snapshot& to,
                         Bytes bytes) {
  if (from.serial() == 0) return;
  moves.push_front({from.serial(), to->serial, to, {bytes.begin(), bytes.end()}});
  std::size_t total = 0;
  for (const Move& move : moves) total += move.bytes.size();
  for (; moves.size() > kMostMoves || total > kMostMoveBytes; moves.pop_back()) {
    total -= moves.back().bytes.size();
  }
}

void Snapshots::write_move(StreamReference& stream, Buffer& out) {
  const auto known = std::ranges::find_if(written_, [&](const Move& move) {
    return move.from == stream.serial() && move.to == current_->serial;
  });
  if (known != written_.end()) {
    out.append(known->bytes);
    return stream.share(current_);
  }
  const std::size_t start = out.size();
  spare() = stream.get();
  write_adopted_row(current_->row(), spare_, out);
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
    return move.from == stream.serial() && starts_with(bytes, move.bytes);
  });
  Snapshot next = known != read_.end() ? known->target.lock() : nullptr;
  if (next && next->blocks() <= max_blocks) {
    in.take(known->bytes.size());
    return stream.share(std::move(next));
  }
  stream.prefetch_if_unshared();
  const unsigned flags = in.byte();
  if (is_kept(flags)) in.fail();
  spare() = stream.get();
  if (read_adopted_row(in, flags, max_blocks, spare_, scratch) == nullptr) return;
  cells_.assign(spare_.blocks(), 0);
  if (in.below(2) != 0) read_set(in, cells_);
  if (!in.ok()) return;
  flip(cells_, spare_.still());
  next = intern_spare(cells_);
  remember(read_, stream, next, bytes.first(bytes.size() - in.rest().size()));
  stream.share(std::move(next));
}

}  // namespace hearsay
