#include "protocol/answers/crowding.hpp"

namespace hearsay {
namespace {

constexpr Time kCountingPeriod = 5 * kSecond;
// The verdict outlasts a period, or it would lapse whenever the count starts again.
constexpr Time kVerdictLasts = 2 * kCountingPeriod;
// A burst of rows that is over sooner leaves them all in time.
constexpr Time kLongestShortage = 500 * kMillisecond;

}  // namespace

void Crowding::note_passers(std::span<const RowOwner> owners) {
  passers_.resize(blocks_for(context_.columns));
  for (const RowOwner& owner : owners) passers_[owner.worker / kBlockCells] |= bit_of(owner.worker);
}

void Crowding::note_whole_row(std::span<const RowOwner> owners) {
  passers_.resize(blocks_for(context_.columns));
  for (const RowOwner& owner : owners)
    passers_[owner.worker / kBlockCells] &= ~bit_of(owner.worker);
}

// The last quarter of the slots is for frontiers, and for rows that are already on their way.
bool Crowding::lacks_memory() {
  if (std::exchange(coarsened_, context_.metrics.rows_coarsened) != context_.metrics.rows_coarsened)
    return true;
  const SlotPool& slots = matrix_.slots();
  const std::size_t wanted = slots.size() - slots.unused() + count_columns(passers_);
  return slots.size() < context_.columns && wanted > slots.size() * 3 / 4;
}

bool Crowding::lacks_bytes() {
  short_of_bytes_since_ =
      allowance_.has_plenty() ? kEndOfTime : std::min(short_of_bytes_since_, context_.now);
  return short_of_bytes_since_ < context_.now - kLongestShortage;
}

void Crowding::tick() {
  if (lacks_memory()) crowded_until_ = context_.now + kVerdictLasts;
  if (lacks_bytes()) crowded_until_ = context_.now + kVerdictLasts;
  if (context_.now - counted_since_ < kCountingPeriod) return;
  counted_since_ = context_.now;
  std::ranges::fill(passers_, 0);
}

}  // namespace hearsay
