// The blocks of worker ids begin their intervals of events in turn. So the news of only a few is
// spreading at any time, and rows differ only in those.
#pragma once

#include "base/time.hpp"

namespace hearsay {

// The block's intervals begin when the fleet's clock, plus this, is a multiple of their length.
constexpr Time lead_of_turn(std::size_t block, std::size_t blocks, Time interval) {
  if (interval == 0 || block == 0) return 0;
  return interval - interval * static_cast<Time>(block) / static_cast<Time>(blocks);
}

}  // namespace hearsay
