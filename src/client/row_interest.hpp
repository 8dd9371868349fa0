// Tells the agent whose rows a handle is reading, so that it keeps those fresh.
#pragma once

#include <bitset>
#include <optional>

#include "ipc/view.hpp"
#include "os/bell.hpp"

namespace hearsay {

class RowInterest {
 public:
  explicit RowInterest(std::filesystem::path bell) : path_(std::move(bell)) {}

  // Makes a system call only for a row that it has not named lately. Word that is lost, as while
  // the agent is down, is made up for in the next round.
  void note(WorkerId worker, Time now) {
    if (now >= next_round_) begin_round(now);
    if (worker >= kMaxWorkers || named_[worker]) return;
    named_[worker] = true;
    if (bell_) bell_->ring(std::as_bytes(std::span(&worker, 1)));
  }

 private:
  // Well within `AnswerTuning::interest_lasts`.
  static constexpr Time kRound = 3 * kSecond;

  // The bell is opened afresh, since the run folder may have been replaced.
  void begin_round(Time now) {
    next_round_ = now + kRound;
    named_.reset();
    bell_.reset();
    if (auto bell = os::Bell::open(path_)) bell_.emplace(std::move(*bell));
  }

  std::filesystem::path path_;
  std::optional<os::Bell> bell_;
  Time next_round_ = 0;
  std::bitset<kMaxWorkers> named_;
};

}  // namespace hearsay
