// Decides when a worker should spin for its next message instead of sleeping.
#pragma once

#include <algorithm>
#include <hearsay/types.hpp>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace hearsay {

// A round trip wakes six threads, and that is nearly all of its time. Spinning saves it, but burns
// a core, so it is kept for two workers that answer each other at once. Whether they do shows only
// while they spin, so a run of replies earns a short trial, and each failed trial doubles the run.
class Conversation {
 public:
  // The longest spin, and so the longest exchange that counts as quick.
  static constexpr Time kQuick = 200 * kMicrosecond;

  [[nodiscard]] bool lively() const { return credit_ > 0; }

  void on_send(WorkerId peer) { sent_to_ = peer; }

  // Whether `on_receive` needs the exact time for a message from this sender.
  [[nodiscard]] bool would_time(WorkerId sender) const { return lively() || sent_to_ == sender; }

  void on_receive(WorkerId sender, Time now) {
    const bool reply = std::exchange(sent_to_, std::nullopt) == sender;
    const Time gap = now - std::exchange(received_at_, now);
    if (lively()) {
      // A long gap costs more: on a crowded host, a thread that yields waits longer than a sleeper.
      const Time change = reply && gap < kQuick ? 1 : -std::max<Time>(1, gap / kQuick);
      credit_ = std::clamp<Time>(credit_ + change, 0, kMostCredit);
      if (credit_ == kMostCredit) run_needed_ = kShortestRun;
      if (credit_ == 0) run_needed_ = std::min(2 * run_needed_, kLongestRun);
    } else if (!reply || gap > kPause) {
      run_ = 0;
    } else if (++run_ >= run_needed_) {
      run_ = 0;
      credit_ = kTrialCredit;
    }
  }

 private:
  static constexpr Time kPause = 10 * kMillisecond;
  static constexpr unsigned kShortestRun = 16;
  static constexpr unsigned kLongestRun = 8192;
  static constexpr Time kTrialCredit = 6;
  static constexpr Time kMostCredit = 16;

  std::optional<WorkerId> sent_to_;  // Since the last receive.
  Time received_at_ = 0;
  unsigned run_ = 0;
  unsigned run_needed_ = kShortestRun;
  Time credit_ = 0;
};

}  // namespace hearsay
