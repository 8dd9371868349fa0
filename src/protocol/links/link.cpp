#include "protocol/links/link.hpp"

namespace hearsay {

void LinkClock::observe(Time sent_at, Time now) {
  if (now - window_began_ >= kSecond) {
    windows_ = {kEndOfTime, now - window_began_ < 2 * kSecond ? windows_[0] : kEndOfTime};
    transits_ = {kEndOfTime, transits_[0]};
    window_began_ = now;
  }
  windows_[0] = std::min(windows_[0], now - sent_at);
}

}  // namespace hearsay
