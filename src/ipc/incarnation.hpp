// The two parts of an incarnation number: its worker's moves, above a serial number.
#pragma once

#include "base/moves.hpp"

namespace hearsay {

inline constexpr std::uint64_t kEpochLimit = std::uint64_t{1} << kMovesShift;

constexpr std::uint64_t serial_of(Incarnation incarnation) { return incarnation % kEpochLimit; }

}  // namespace hearsay
