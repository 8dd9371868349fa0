// Who has rung an agent's bell. Each ring is one byte.
#pragma once

#include <bitset>
#include <hearsay/types.hpp>

#include "base/worker_ids.hpp"

namespace hearsay {

// It may be for any worker. Libraries that name none ring so.
inline constexpr std::uint8_t kRingOfAnyone = 0;
inline constexpr WorkerId kNamedRings = 255;

// A few workers share each.
constexpr std::uint8_t ring_of(WorkerId worker) {
  return static_cast<std::uint8_t>(1 + column_of(worker) % kNamedRings);
}

using Rings = std::bitset<1 + kNamedRings>;

}  // namespace hearsay
