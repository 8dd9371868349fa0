// What the view shows of how long messages wait.
#pragma once

#include "ipc/view.hpp"
#include "ipc/wait_table.hpp"

namespace hearsay {

struct WaitBoard {
  // Of all the messages that have been read on this machine, under any of its agents.
  Seqlock<WaitTable> read_here;
};
static_assert(sizeof(WaitBoard) <= kWaitBoardBytes);

inline std::span<std::byte> wait_board_memory(View view) {
  return {view.absences + kAbsenceBytes - kWaitBoardBytes, kWaitBoardBytes};
}
// Null until an agent has found room for it.
inline WaitBoard* wait_board(View view) {
  if (view.header->has_wait_board.load() == 0) return nullptr;
  return reinterpret_cast<WaitBoard*>(wait_board_memory(view).data());
}
inline WaitTable waits_read_here(View view) {
  const WaitBoard* board = wait_board(view);
  return board != nullptr ? board->read_here.copy() : WaitTable{};
}

}  // namespace hearsay
