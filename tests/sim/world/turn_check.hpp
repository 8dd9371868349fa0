// Checks that every turn keeps to its slices, by the readings that the agent takes of its clock.
#pragma once

#include "protocol/common/turn.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

// A piece of work is what lies between two readings. Each slice and share may run over by one.
class TurnCheck {
 public:
  void begin() { all_ = services_ = {}; }
  // Both are since the turn began.
  void note_reading(Time all, Time of_services) {
    all_.note(all);
    services_.note(of_services);
  }
  void end() const {
    constexpr Time kShares = std::ssize(kServiceSixteenths);
    // For the three chores, and for what comes before, between and after them.
    constexpr Time kOtherPieces = 3 + 4;
    if (services_.length > slice + kShares * services_.longest_piece) {
      violate("long turn", "services took {} ns, in pieces of at most {}", services_.length,
              services_.longest_piece);
    }
    // The input that follows a turn has two slices of its own.
    if (all_.length > 7 * slice + (2 * kShares + kOtherPieces) * all_.longest_piece) {
      violate("long turn", "a turn took {} ns, in pieces of at most {}", all_.length,
              all_.longest_piece);
    }
  }

  Time slice = TurnTuning().longest_slice;

 private:
  struct Work {
    void note(Time so_far) {
      longest_piece = std::max(longest_piece, so_far - std::exchange(length, so_far));
    }

    Time length = 0;
    Time longest_piece = 0;
  };

  Work all_;
  Work services_;
};

}  // namespace hearsay::sim
