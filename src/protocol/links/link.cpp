#include "protocol/links/link.hpp"

namespace hearsay {
namespace {

// Even an idle link has a frame in a quarter of this time.
constexpr Time kLongestSteadyGap = 500 * kMillisecond;

}  // namespace

void LinkClock::observe(Time sent_at, Time now) {
  if (now - window_began_ >= kSecond) {
    if (known_) {
      const Time offset = bound() - way_here();
      steady_offset_ =
          std::clamp(best_offset(), offset - kDriftMargin / 2, offset + kDriftMargin / 2);
    }
    windows_ = {kEndOfTime, now - window_began_ < 2 * kSecond ? windows_[0] : kEndOfTime};
    window_began_ = now;
  }
  windows_[0] = std::min(windows_[0], now - sent_at);
  sent_at_ = sent_at;
  if (now - std::exchange(observed_at_, now) > kLongestSteadyGap) {
    steady_since_ = now;
    sent_since_ = sent_at;
    steady_transit_ = kEndOfTime;
  }
}

void LinkClock::learn_peer_bound(Time bound, Time proven) {
  tight_peer_bound_ = std::min(bound, proven);
  peer_bound_ = bound;
  known_ = true;
  least_round_trip_ = std::min(least_round_trip_, round_trip());
  const Time age = std::max<Time>(0, this->bound() + tight_peer_bound_);
  transit_ = std::min(transit_, age);
  steady_transit_ = std::min(steady_transit_, age);
  // A dead machine's last frames can trickle in over a second.
  if (std::min(observed_at_ - steady_since_, sent_at_ - sent_since_) < kSecond) return;
  transit_ = std::exchange(steady_transit_, age);
  steady_since_ = observed_at_;
  sent_since_ = sent_at_;
}

}  // namespace hearsay
