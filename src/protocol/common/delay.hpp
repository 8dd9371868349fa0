// The one estimator of a delay, for links and lanes alike.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/time.hpp"

namespace hearsay {

// A smoothed delay and its mean deviation, as in RFC 9002.
class Delay {
 public:
  // The guess stands until the first sample.
  explicit Delay(Time guess) : smoothed_(guess), deviation_(guess / 3) {}

  void note(Time sample) {
    // What sat out a cut or a pause says little about the next. A lasting delay is still learnt,
    // since each sample raises this limit.
    sample = std::min(sample, 2 * smoothed_ + 100 * kMillisecond);
    if (least_ == kEndOfTime) {
      smoothed_ = sample;
      deviation_ = sample / 2;
    }
    least_ = std::min(least_, sample);
    deviation_ += (std::abs(sample - smoothed_) - deviation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  // Such a sample shows that a long queue has gone, which averaging would take dozens to learn.
  void forget_far_above(Time sample) {
    const Time most = 4 * sample + 250 * kMillisecond;
    smoothed_ = std::min(smoothed_, most);
    deviation_ = std::min(deviation_, most / 2);
  }

  [[nodiscard]] Time smoothed() const { return smoothed_; }
  [[nodiscard]] Time deviation() const { return deviation_; }
  // 0 before the first sample.
  [[nodiscard]] Time least() const { return least_ == kEndOfTime ? 0 : least_; }
  // Hardly any sample is longer.
  [[nodiscard]] Time upper() const { return smoothed_ + 4 * deviation_; }

 private:
  Time smoothed_;
  Time deviation_;
  Time least_ = kEndOfTime;
};

}  // namespace hearsay
