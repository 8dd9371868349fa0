#include "protocol/channels/snapshot_timer.hpp"

namespace hearsay {
namespace {

constexpr Time kShortestSettlingInterval = 25 * kMillisecond;
constexpr Time kLongestCutPeriod = 250 * kMillisecond;

}  // namespace

void SnapshotTimer::cut_if_due() {
  if (context_.now < next_cut_) return;
  const Time interval = context_.view.header->event_resolution.load(std::memory_order_relaxed);
  if (interval < kShortestSettlingInterval) {
    next_cut_ = context_.now + kTick;
    return context_.snapshots.clear_current();
  }
  // Rows would stray from a snapshot that was kept for the whole of a long interval.
  const Time period = interval / ((interval + kLongestCutPeriod - 1) / kLongestCutPeriod);
  next_cut_ = context_.next_aligned(period) - period / 4;
  if (context_.now < next_cut_) return;
  next_cut_ += period;
  Row known(context_.highs);
  Raised raised;
  for (const auto& resident : residents_) known.merge(resident->row.row(), raised);
  cutter_.cut(std::move(known));
}

}  // namespace hearsay
