// Decides when a worker should spin for its next message instead of sleeping.
#pragma once

#include <algorithm>
#include <cstdint>
#include <hearsay/types.hpp>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace hearsay {

// A round trip wakes six threads, and that is nearly all of its time. Spinning saves it, but burns
// a core, so it is kept for two workers that answer each other at once. Whether they do shows only
// while they spin, so a run of replies earns a short trial, and each failed trial doubles the wait.
//
// A trial succeeds only if both spin in it. So trials begin where a count of exchanges that both
// share passes a multiple of a power of two: those of the more doubtful worker are also the
// other's.
class Conversation {
 public:
  // The longest exchange that counts as quick.
  static constexpr Time kQuick = 200 * kMicrosecond;
  // It must outlast an exchange that finds every other thread asleep. Otherwise the spinner falls
  // asleep too just before its reply comes, and the next exchange is as slow.
  static constexpr Time kLongestSpin = 800 * kMicrosecond;

  [[nodiscard]] bool lively() const { return credit_ > 0; }

  void on_send(const MessageId& sent) {
    sent_to_ = sent.receiver;
    sent_number_ = sent.number;
  }

  // Whether `on_receive` needs the exact time for a message from this sender.
  [[nodiscard]] bool would_time(WorkerId sender) const { return lively() || sent_to_ == sender; }

  void on_receive(const MessageId& received, Time now) {
    const bool reply = std::exchange(sent_to_, std::nullopt) == received.sender;
    const Time gap = now - std::exchange(received_at_, now);
    const std::uint64_t count = (sent_number_ + received.number) / 2;
    const std::uint64_t before = std::exchange(exchanges_, count);
    if (lively()) {
      // A long gap costs more: on a crowded host, a thread that yields waits longer than a sleeper.
      const Time change = reply && gap < kQuick ? 1 : -std::max<Time>(1, gap / kQuick);
      credit_ = std::clamp<Time>(credit_ + change, 0, kMostCredit);
      if (credit_ == kMostCredit) trial_every_ = kShortestRun;
      if (credit_ == 0) trial_every_ = std::min(2 * trial_every_, kRarestTrials);
    } else if (!reply || gap > kPause) {
      run_ = 0;
    } else if (++run_ >= kShortestRun && count / trial_every_ != before / trial_every_) {
      run_ = 0;
      credit_ = kTrialCredit;
    }
  }

 private:
  static constexpr Time kPause = 10 * kMillisecond;
  static constexpr unsigned kShortestRun = 16;
  static constexpr unsigned kRarestTrials = 8192;
  static constexpr Time kTrialCredit = 6;
  static constexpr Time kMostCredit = 16;

  std::optional<WorkerId> sent_to_;  // Since the last receive.
  std::uint64_t sent_number_ = 0;
  std::uint64_t exchanges_ = 0;  // As the peer counts them too, give or take one.
  Time received_at_ = 0;
  unsigned run_ = 0;
  unsigned trial_every_ = kShortestRun;
  Time credit_ = 0;
};

}  // namespace hearsay
