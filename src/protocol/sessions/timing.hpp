// How long sessions wait for each other.
#pragma once

#include <algorithm>

#include "protocol/tuning/transport.hpp"

namespace hearsay {

// What all of an agent's lanes share. In a fleet that is short of CPU, round trips can grow a
// hundredfold before any one lane has a sample, so each also goes by what the others have seen.
class SharedTiming {
 public:
  explicit SharedTiming(const TransportTuning& values) : tuning(values) {}

  // By how much two in three of the recent round trips exceeded their paths' own, at most. Unlike a
  // mean, it is not moved by the few that met a dead machine.
  [[nodiscard]] Time queueing() const { return queueing_; }
  void note_queueing(Time sample) {
    queueing_ += sample > queueing_ ? queueing_ / 12 + 100 * kMicrosecond : -queueing_ / 24;
    queueing_ = std::min(queueing_, ceiling_);
  }
  // Call each tick. An old delay fades when there are no new samples. A new one must last some
  // ticks to be believed, since after a pause or a cut every lane has one very long sample at once.
  void tick(bool any_resumes) {
    if (!any_resumes) usual_ += (queueing_ - usual_) / 32;
    queueing_ -= queueing_ / 32;
    ceiling_ = std::min(2 * queueing_ + kStep, 3 * kSecond);
  }

  // The more machines there are, the longer two of them take to exchange their next segment.
  void follow_fleet(std::size_t machines) { machines_ = static_cast<Time>(machines); }

  // Whether round trips have grown well past what they were while no session was resuming.
  [[nodiscard]] bool is_strained() const {
    return queueing_ > 2 * usual_ + tuning.resumption_delay;
  }

  // Beside a long round trip a longer wait costs little, and saves segments when they are dear.
  [[nodiscard]] Time ack_delay(bool lazy) const {
    if (!lazy) return std::max(tuning.ack_delay, queueing_);
    return std::max(
        {tuning.lazy_ack_delay, machines_ * tuning.lazy_ack_delay_per_machine, 2 * queueing_});
  }

  const TransportTuning& tuning;

 private:
  static constexpr Time kStep = 10 * kMillisecond;

  Time queueing_ = 0;
  Time machines_ = 0;
  Time usual_ = 0;
  Time ceiling_ = kStep;
};

}  // namespace hearsay
