#include "protocol/answers/crowding.hpp"

namespace hearsay {
namespace {

constexpr Time kCountingPeriod = 5 * kSecond;
// The verdict outlasts a period, or it would lapse whenever the count starts again.
constexpr Time kVerdictLasts = 2 * kCountingPeriod;
// A burst of rows that is over sooner leaves them all in time.
constexpr Time kLongestShortage = 500 * kMillisecond;
// Long enough for a frontier to be made, and for every machine's workers to move to it.
constexpr Time kFullFor = 1500 * kMillisecond;

// The last quarter is for frontiers, and for rows that are already on their way.
bool is_nearly_used(const SlotPool& slots, std::size_t more) {
  return slots.size() - slots.unused() + more > slots.size() * 3 / 4;
}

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

bool Crowding::is_running_out() {
  const std::uint64_t coarsened = context_.metrics.rows_coarsened;
  return std::exchange(coarsened_, coarsened) != coarsened ||
         is_nearly_used(matrix_.arena().slots_for_highs(), 0);
}

bool Crowding::lacks_slots() const {
  const SlotPool& slots = matrix_.arena().slots();
  return slots.size() < context_.columns && is_nearly_used(slots, count_columns(passers_));
}

bool Crowding::lacks_bytes() {
  short_of_bytes_since_ =
      allowance_.has_plenty() ? kEndOfTime : std::min(short_of_bytes_since_, context_.now);
  return short_of_bytes_since_ < context_.now - kLongestShortage;
}

void Crowding::tick() {
  if (is_running_out()) full_until_ = context_.now + kFullFor;
  if (lacks_bytes() || lacks_slots() || is_full()) crowded_until_ = context_.now + kVerdictLasts;
  if (context_.now - counted_since_ < kCountingPeriod) return;
  counted_since_ = context_.now;
  std::ranges::fill(passers_, 0);
}

}  // namespace hearsay
