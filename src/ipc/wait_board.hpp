// What the view shows of how long messages wait, here and in the whole fleet.
#pragma once

#include "ipc/view.hpp"
#include "ipc/wait_table.hpp"

namespace hearsay {

// A survey is of the messages that were read in so many seconds.
inline constexpr unsigned kSurveyedSeconds = 10;
// An agent begins at most one in this time, and waits as long for its answers.
inline constexpr Time kSurveyGap = kSecond;
// A shorter delay is put down to no place.
inline constexpr Time kLeastDelay = kMillisecond;

// The ask for a survey. An ask board is as long, and as dear to read, as its highest id, so there
// the first id that no worker has stands for it.
constexpr AskId ask_for_survey(std::size_t columns) { return kAskedToCanvass + columns; }

// Where a message can be held up.
struct WaitPlace {
  enum class Kind : std::uint8_t {
    worker,   // `first` is its public id.
    machine,  // `first`.
    link,     // Between `first` and `second`, the lower first.
    way,      // From `first` to `second`, where nothing says which part of it was to blame.
  };
  static constexpr unsigned kKinds = 4;

  std::uint32_t first = 0;
  MachineId second = 0;
  Kind kind = Kind::machine;

  friend auto operator<=>(const WaitPlace&, const WaitPlace&) = default;
};

struct Suspect {
  WaitPlace place;
  WaitStage stage = WaitStage::wire;  // That in which it held them up longest.
  // In three seconds or more, it held some message up by as much as this band.
  std::uint8_t lasting_band = 0;
  std::array<float, kWaitBands> messages{};  // By how long it held them up.
};

// What the machines have said of the messages that they lately received.
struct FleetWaits {
  // Those of the agents that answered. Any more count as the last.
  static constexpr std::size_t kMostVersions = 7;
  static constexpr Time kLately = 600 * kSecond;

  // 0 unless the machine answered, and otherwise the place of its version, from 1.
  [[nodiscard]] unsigned answer_of(MachineId machine) const {
    return answers[machine / 2] >> machine % 2 * 4 & 7U;
  }
  [[nodiscard]] bool has_started_lately(MachineId machine) const {
    return (answers[machine / 2] >> machine % 2 * 4 & 8U) != 0;
  }
  void note_answer(MachineId machine, unsigned version, bool started_lately) {
    answers[machine / 2] |= (version | (started_lately ? 8U : 0U)) << machine % 2 * 4;
  }

  Time began_at = 0;
  std::uint64_t level = 0;  // The fleet's. Below 8, only this machine answers.
  WaitTable table;
  FixedList<Suspect, 40> suspects{};  // Those with the highest lasting bands.
  FixedList<FixedList<char, 32>, kMostVersions> versions{};
  std::array<std::uint8_t, kMaxMachines / 2> answers{};
};

struct WaitBoard {
  // Of all the messages that have been read on this machine, under any of its agents.
  Seqlock<WaitTable> read_here;
  Seqlock<FleetWaits> survey;  // The last that has ended.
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
