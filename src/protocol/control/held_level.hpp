// A reaction to trouble, which rises at once and falls only after a while.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/tuning/network.hpp"

namespace hearsay {

// The wait is short at first, so that the reaction ends with a passing fault. It grows each time
// that the trouble is soon back, so a lasting one causes few changes.
class HeldLevel {
 public:
  [[nodiscard]] unsigned level() const { return level_; }

  void follow(unsigned wanted, Time now, const CpuTuning& tuning) {
    if (wanted < level_) {
      if (now - wanted_at_ < hold_) return;
      fell_at_ = now;
    } else if (wanted > level_ && (fell_at_ || hold_ == 0)) {
      const bool is_relapse = fell_at_ && now - *fell_at_ < tuning.longest_hold;
      hold_ = is_relapse ? std::min(kGrowth * hold_, tuning.longest_hold) : tuning.shortest_hold;
      fell_at_.reset();
    }
    level_ = wanted;
    wanted_at_ = now;
  }

 private:
  static constexpr Time kGrowth = 4;

  unsigned level_ = 0;
  Time wanted_at_ = 0;
  Time hold_ = 0;
  std::optional<Time> fell_at_;  // If it has not risen since.
};

}  // namespace hearsay
