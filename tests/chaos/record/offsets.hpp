// Arithmetic on the bounds of a clock's offset.
#pragma once

#include <algorithm>
#include <optional>

#include "record/entries.hpp"

namespace hearsay::chaos {

// Two clocks are taken to drift apart by at most 500 parts in a million, which is also the fastest
// that `adjtime` slews one.
inline constexpr Micros kDriftOneIn = 2'000;

// What a measurement still proves at an earlier or a later time.
inline Offset carried_to(Micros time, const Offset& measured) {
  const Micros apart = std::max(time, measured.time) - std::min(time, measured.time);
  const auto drift = static_cast<std::int64_t>((apart + kDriftOneIn - 1) / kDriftOneIn);
  return {time, measured.machine, measured.least - drift, measured.most + drift};
}

// What both prove at the time of `here`. Empty if they contradict each other, which means that a
// clock was set between them.
inline std::optional<Offset> narrowed(Offset here, const Offset& other) {
  const Offset carried = carried_to(here.time, other);
  here.least = std::max(here.least, carried.least);
  here.most = std::min(here.most, carried.most);
  return here.least <= here.most ? std::optional(here) : std::nullopt;
}

}  // namespace hearsay::chaos
