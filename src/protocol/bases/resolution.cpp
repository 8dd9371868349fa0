#include "protocol/bases/resolution.hpp"

namespace hearsay {
namespace {

// Halving the intervals doubles the load, which should then still be well within the budget.
constexpr double kLoadThatNeedsThem = 0.375;
constexpr double kLoadThatRisksExactness = 3.3;

}  // namespace

void Resolution::follow_fleet() {
  const Fleet& fleet = context_.fleet;
  fixed_.reset();
  if (context_.census.workers_in_service() <= context_.tuning.bases.most_workers_without_intervals)
    fixed_ = 0;
  if (fleet.settings.event_resolution) fixed_ = fleet.settings.event_resolution->count();
  publish();
}

void Resolution::publish() {
  const BaseTuning& tuning = context_.tuning.bases;
  const Base* base = context_.bases.highest().get();
  const unsigned doublings =
      std::min(base != nullptr ? base->coarseness.doublings : 0, tuning.most_doublings);
  interval_ = fixed_.value_or(tuning.shortest_interval << doublings);
  std::atomic<Time>& shown = context_.view.header->event_resolution;
  if (shown.load(std::memory_order_relaxed) == interval_) return;
  shown.store(interval_);
  counts_ = false;
  load_.reset();
}

// Over the budget of a whole count that has so many times its messages.
double Resolution::load_of_count(Time span, double times) const {
  const BaseTuning& tuning = context_.tuning.bases;
  return static_cast<double>(counted_.bytes) /
         (tuning.budget_bytes_per_message * static_cast<double>(counted_.messages) * times +
          tuning.budget_bytes_per_second * seconds_in(span));
}

void Resolution::tick() {
  publish();
  const BaseTuning& tuning = context_.tuning.bases;
  const Time span = std::max(interval_, tuning.shortest_interval << tuning.ready_doublings);
  if (context_.now >= counting_until_) {
    if (std::exchange(counts_, true)) load_ = load_of_count(span, 1);
    counted_ = {};
    counting_until_ = context_.next_aligned(span, kTick);
    return;
  }
  // The rest of the count could not make up for such an excess, even if it cost nothing.
  const Time elapsed = std::max(span - (counting_until_ - context_.now), kTick);
  const double least = load_of_count(span, seconds_in(span) / seconds_in(elapsed));
  if (counts_ && least > kLoadThatRisksExactness) load_ = least;
}

Coarseness Resolution::propose(Coarseness present) const {
  const BaseTuning& tuning = context_.tuning.bases;
  if (fixed_ || !load_) return present;
  const Time now = context_.fleet_time();
  const unsigned doublings = std::min(present.doublings, tuning.most_doublings);
  const auto load_for = [&](unsigned wanted) {
    return wanted <= tuning.ready_doublings       ? *load_
           : wanted == tuning.ready_doublings + 1 ? *load_ / kLoadThatRisksExactness
                                                  : *load_ / (kLoadThatRisksExactness / 2);
  };
  if (doublings < tuning.most_doublings) {
    // No difference is dearer than a machine row, so such a load does not show how long will do.
    if (*load_ > kLoadThatRisksExactness) return {tuning.most_doublings, now};
    if (load_for(doublings + 1) > 1) return {doublings + 1, now};
  }
  if (doublings == 0) return present;
  const Time unneeded_for = std::abs(now - present.needed_at);
  // A machine that is short of CPU would be the first to need them again, and pays most for that.
  if ((context_.policy.is_short_of_cpu ? *load_ : load_for(doublings)) > kLoadThatNeedsThem)
    return unneeded_for > tuning.hold_down / 3 ? Coarseness{doublings, now} : present;
  return unneeded_for > tuning.hold_down ? Coarseness{doublings - 1, now} : present;
}

}  // namespace hearsay
