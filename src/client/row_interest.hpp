// Tells the agent what a handle is asking about, so that it keeps that fresh.
#pragma once

#include <bitset>
#include <optional>

#include "ipc/view.hpp"
#include "os/ask_board.hpp"
#include "os/clock.hpp"

namespace hearsay {

class RowInterest {
 public:
  explicit RowInterest(std::filesystem::path board) : path_(std::move(board)) {}

  // Makes a system call only for a row that it has not named lately. Word that is lost is made up
  // for in the next round.
  void note(WorkerId worker, Time now) {
    if (worker < kMaxWorkers) name(worker, now);
  }
  void note_holders(Time now) { name(kAskedAboutHolders, now); }

 private:
  void name(WorkerId id, Time now) {
    if (now >= next_round_) begin_round(now);
    if (named_[id]) return;
    named_[id] = true;
    if (board_) board_->name(id, os::now());
  }

  // Well within `AnswerTuning::interest_lasts`.
  static constexpr Time kRound = 3 * kSecond;

  // The board is opened afresh, since the run folder may have been replaced.
  void begin_round(Time now) {
    next_round_ = now + kRound;
    named_.reset();
    board_.reset();
    if (auto board = os::AskBoard::open(path_)) board_.emplace(std::move(*board));
  }

  std::filesystem::path path_;
  std::optional<os::AskBoard> board_;
  Time next_round_ = 0;
  std::bitset<kAskedAboutHolders + 1> named_;
};

}  // namespace hearsay
