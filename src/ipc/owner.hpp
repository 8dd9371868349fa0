// Which worker a column's incarnations belong to.
//
// A reuse counts as a move, so each owner of a column has its own span of moves. The agent's tables
// go on as after any move, and only what a program is told must pass through this.
#pragma once

#include "base/worker_ids.hpp"
#include "ipc/incarnation.hpp"

namespace hearsay {

struct alignas(8) ColumnOwner {
  // For an owner before the last two. No worker has it.
  static constexpr std::uint16_t kForgotten = 0xffff;

  std::uint16_t reuses = 0;
  // Not 0 once the owner has retired: any later stay is its successor's. There can be only one,
  // since an agent hears nothing of a second before it has the first one's retirement.
  std::uint16_t successors_first_moves = 0;
  std::uint16_t first_moves = 0;
  std::uint16_t predecessors_first_moves = 0;

  // 0 counts as the owner's.
  [[nodiscard]] constexpr std::uint16_t reuses_at(Incarnation incarnation) const {
    const std::uint64_t moves = incarnation >> kMovesShift;
    if (successors_first_moves != 0 && moves >= successors_first_moves) return reuses + 1;
    if (moves >= first_moves || incarnation == 0) return reuses;
    return moves >= predecessors_first_moves ? reuses - 1 : kForgotten;
  }

  // Later is greater.
  friend constexpr auto operator<=>(const ColumnOwner&, const ColumnOwner&) = default;
};

}  // namespace hearsay
