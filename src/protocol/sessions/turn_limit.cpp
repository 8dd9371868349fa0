#include "protocol/sessions/turn_limit.hpp"

#include <algorithm>
#include <utility>

namespace hearsay {
namespace {

// Links outlast a silence of the first length, but not one of the second.
constexpr Time kAimedTurn = 200 * kMillisecond;
constexpr Time kOverlongTurn = 600 * kMillisecond;
// With fewer messages, a long turn was most likely a pause. If one with more was too, the turns
// after it are short, and the limit is soon eased away.
constexpr std::uint64_t kLeastOverlongWork = 32;
constexpr Time kFastestEasing = 8;
// Nothing comes after a long turn until routes are back, and then all comes at once.
constexpr Time kLimitKeptFor = 3 * kSecond;
constexpr std::size_t kLeastTurnDepartures = 8;
constexpr std::size_t kLeastTurnBytes = 256;

std::size_t scaled_to_aim(std::size_t amount, Time span) {
  return amount * kAimedTurn / static_cast<std::size_t>(span);
}

}  // namespace

void TurnLimit::Limit::tighten(std::size_t used, std::size_t least, Time span) {
  *this = {std::clamp(scaled_to_aim(used, span), least, most)};
}

void TurnLimit::Limit::ease(Time span) {
  if (!is_pressed) return;
  span = std::clamp(span, kAimedTurn / kFastestEasing, kAimedTurn);
  *this = {std::min(scaled_to_aim(most, span), kNone)};
}

void TurnLimit::begin_turn(Work total, std::size_t most_received, Time now) {
  const Time span = now - std::exchange(began_at_, now);
  const std::uint64_t departures = total.departures - total_.departures;
  departures_.is_pressed |= departures >= departures_.most;
  bytes_.is_pressed |= most_received_ >= bytes_.most / 2;
  longest_turn_ = std::max(longest_turn_, span);
  const bool is_overlong = span > kOverlongTurn && departures + arrivals_ >= kLeastOverlongWork;
  if (is_overlong || now - changed_at_ >= kAimedTurn) {
    if (longest_turn_ > kAimedTurn || departures_.is_pressed || bytes_.is_pressed) needed_at_ = now;
    if (is_overlong) {
      departures_.tighten(departures, kLeastTurnDepartures, span);
      bytes_.tighten(most_received_, kLeastTurnBytes, span);
    } else if (now - needed_at_ < kLimitKeptFor) {
      departures_.ease(longest_turn_);
      bytes_.ease(longest_turn_);
    } else {
      departures_ = bytes_ = {};
    }
    changed_at_ = now;
    longest_turn_ = 0;
  }
  arrivals_ = total.arrivals - total_.arrivals;
  total_ = total;
  most_received_ = most_received;
}

}  // namespace hearsay
