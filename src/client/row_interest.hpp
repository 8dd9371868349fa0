// Tells the agent what a handle is asking about, so that it keeps that fresh.
#pragma once

#include <bitset>
#include <optional>

#include "ipc/view.hpp"
#include "os/ask_board.hpp"
#include "os/ask_doors.hpp"
#include "os/clock.hpp"
#include "os/folders.hpp"

namespace hearsay {

class RowInterest {
 public:
  // `AnswerTuning::interest_lasts` allows for this.
  static constexpr Time kRound = 3 * kSecond;

  explicit RowInterest(const os::RunFolder& folder)
      : board_path_(folder.ask_board()), doors_path_(folder.ask_doors()) {}

  // Makes a system call only for a row that it has not named lately. Word that is lost is made up
  // for in the next round.
  void note(WorkerId worker, Time now) {
    if (worker < kMaxWorkers) name(worker, now);
  }
  void name(AskId id, Time now, bool is_urgent = false) {
    if (now >= next_round_) begin_round(now);
    if (named_[id] && !is_urgent) return;
    named_[id] = true;
    if (board_) board_->name(id, os::now());
    if (doors_) os::AskDoors::name(doors_, id);
  }

 private:
  // The board is opened afresh, since the run folder may have been replaced.
  void begin_round(Time now) {
    next_round_ = now + kRound;
    named_.reset();
    needed_ = 0;
    board_.reset();
    doors_.close();
    if (auto board = os::AskBoard::open(board_path_)) {
      board_.emplace(std::move(*board));
    } else if (auto doors = os::AskDoors::reach(doors_path_)) {
      doors_ = std::move(*doors);
    }
  }

  std::filesystem::path board_path_;
  std::filesystem::path doors_path_;
  std::optional<os::AskBoard> board_;
  os::Descriptor doors_;  // For a user who may not write to the board.
  Time next_round_ = 0;
  std::size_t needed_ = 0;
  std::bitset<kAskIds> named_;
};

}  // namespace hearsay
