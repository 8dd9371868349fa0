// Which incarnation numbers a mailbox has passed over.
//
// Its incarnations are consecutive until the machine reserves a new range. A clone of the machine
// may have used the numbers in between, so what this mailbox's records say is not true of those.
#pragma once

#include <algorithm>
#include <array>
#include <hearsay/types.hpp>

namespace hearsay {

struct NumberJumps {
  // No incarnation above `from` and below `to` has used this mailbox.
  struct Jump {
    Incarnation from = 0;
    Incarnation to = 0;
  };

  Incarnation listed_from = 0;  // Jumps below here have been forgotten.
  std::array<Jump, 16> newest;  // Oldest first, after those that are still empty.

  void add(Jump jump) {
    // An agent may have died between recording a jump and making it.
    if (newest.back().from != jump.from) {
      listed_from = newest.front().to;
      std::shift_left(newest.begin(), newest.end(), 1);
    }
    newest.back() = jump;
  }
};

}  // namespace hearsay
