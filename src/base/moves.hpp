// A worker's `moves` names its stay, its time on one machine. Each stay has its own span of
// incarnations, above those of the last, so a moved worker needs no word from its old machine.
//
// The first stays are counted, and an incarnation has the count in its top ten bits. The late ones
// share the last value of those bits, and divide the eras among them. Their `moves` is
//
//   | the stay's first era: 38 bits | the count, which wraps: 16 bits |
//
// A late stay draws only from eras that the fleet record has given it, and the next begins after
// those. So an incarnation alone does not tell which late stay it is of.
#pragma once

#include <algorithm>
#include <hearsay/types.hpp>

namespace hearsay {

using Moves = std::uint64_t;

inline constexpr unsigned kMovesShift = 54;
inline constexpr unsigned kEraShift = 16;
inline constexpr Moves kFirstLateMoves = 1023;
// A machine reserves the first era of a stay, and must then have more left for its later boots.
inline constexpr Moves kMovesLimit = (Moves{1} << kMovesShift) / 128 * 127;

constexpr bool is_late(Moves moves) { return moves >= kFirstLateMoves; }

constexpr std::uint64_t first_era_of(Moves moves) { return moves >> kEraShift; }

constexpr Incarnation incarnation_of(Moves moves, std::uint64_t serial) {
  return std::min(moves, kFirstLateMoves) << kMovesShift | serial;
}

// Those of earlier stays are below it, and all others are not.
constexpr Incarnation first_incarnation_of(Moves moves) {
  return incarnation_of(moves, first_era_of(moves) << kEraShift);
}

// Exact unless it is late.
constexpr Moves least_moves_of(Incarnation incarnation) { return incarnation >> kMovesShift; }

// Those of the stay after one that has used no era above `last_era`.
constexpr Moves moves_after(Moves moves, std::uint64_t last_era) {
  if (!is_late(moves)) return moves + 1;
  return (std::max(last_era, first_era_of(moves)) + 1) << kEraShift |
         static_cast<std::uint16_t>(moves + 1);
}

// As far as their own bits show, and the start of one stay that is known.
constexpr bool may_share_a_stay(Incarnation one, Incarnation other, Moves known) {
  const Incarnation first = first_incarnation_of(known);
  return least_moves_of(one) == least_moves_of(other) && (one < first) == (other < first);
}

constexpr bool may_have_stays_between(Moves earlier, Moves later) {
  return later > earlier && static_cast<std::uint16_t>(later - earlier) != 1;
}

}  // namespace hearsay
