// How fast the sessions that resume together may send their backlogs.
#pragma once

#include <algorithm>

#include "protocol/tuning/transport.hpp"

namespace hearsay {

// They share one allowance equally, whenever each began. Routes come back one by one, and with an
// allowance of its own the first would flood the fleet while the last crawled.
class ResumptionPace {
 public:
  // So many may resume as freely as open ones. More start by sharing as many windows.
  static constexpr std::size_t kFewSessions = 4;

  // Call when modes have changed, and each tick. The allowance grows more slowly under `strain`,
  // but never stops, or it could stay below the live load.
  void review(std::size_t sessions, bool strain, Time now, const TransportTuning& tuning) {
    sessions_ = sessions;
    if (sessions <= kFewSessions) {
      *this = {};
    } else if (held_back_ && now - grown_at_ >= tuning.resumption_round) {
      windows_ = std::min(windows_ * (strain ? kStrainedGrowth : kGrowth), kMostWindows);
      grown_at_ = now;
      held_back_ = false;
    }
  }
  // A lane has had to wait for its share.
  void note_held_back() { held_back_ = true; }

  // What a lane with this usual window may send in a round, or 0 for no limit.
  [[nodiscard]] std::uint32_t share_of(std::size_t window) const {
    if (sessions_ == 0) return 0;
    const double share = windows_ / static_cast<double>(sessions_);
    return static_cast<std::uint32_t>(static_cast<double>(window) * share) + 1;
  }

 private:
  static constexpr double kGrowth = 1 + 1.0 / 6;
  static constexpr double kStrainedGrowth = 1 + 1.0 / 20;
  static constexpr double kMostWindows = 1024;

  std::size_t sessions_ = 0;
  double windows_ = kFewSessions;
  Time grown_at_ = 0;
  bool held_back_ = false;
};

}  // namespace hearsay
