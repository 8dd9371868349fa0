#include "knowledge/snapshot_cutter.hpp"

#include "knowledge/difference_rows.hpp"

namespace hearsay {
namespace {

// Of cells that are late, and of bytes that a sample takes.
std::size_t few(const Row& row) { return row.blocks() * kBlockCells / 16 + 8; }

}  // namespace

// News from a machine that stalled has reached some agents and not others. They agree all the same
// if each takes a cell that has just fallen one step behind to be on time.
void SnapshotCutter::excuse_latecomers(Row& known) {
  std::vector<std::uint64_t> missed(known.blocks());
  missed_.resize(known.blocks());
  expected_.resize(known.blocks());
  kernels::predict(trend_.prediction(trend_.typical_step(known)), missed, missed, expected_.lows());
  kernels::differing(known.lows(), expected_.lows(), missed);
  if (count_columns(missed) <= few(known)) {
    for (std::size_t block = 0; block < known.blocks(); ++block) {
      for_each_bit(missed[block] & ~missed_[block], [&](std::size_t cell) {
        std::uint16_t& low = known.lows(block).cells[cell];
        if (low + 1 == expected_.lows(block).cells[cell] && known.highs(block)->cells[cell].known())
          ++low;
      });
    }
  }
  missed_ = std::move(missed);
}

void SnapshotCutter::cut(Row known) {
  if (known.blocks() == trend_.blocks()) excuse_latecomers(known);
  Reference& next = snapshots_.spare() = trend_;
  Buffer move;
  write_adopted_row(known, next, move);
  surprises_ = move.size() <= few(known) ? 0 : std::min(surprises_ + 1, kMostSurprises);
  // One surprise is most often this machine's own stall, and the last snapshot then predicts
  // better.
  if (surprises_ == 1) return;
  trend_ = next;
  surprises_ < kMostSurprises ? snapshots_.set_current(trend_) : snapshots_.clear_current();
}

}  // namespace hearsay
