// A congestion window that follows delay. Links lose nothing, so a full path shows only as a queue.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace hearsay {

// Once a round trip, the window moves half way to the size at which the delay would be on target.
// A small constant is added too, so that flows which share a queue end up with equal windows.
class DelayWindow {
 public:
  struct Bounds {
    std::size_t least;
    std::size_t usual;  // Where it starts, and what it tends to while it is little used.
    std::size_t most;
    Time queueing;  // The target, on top of the path's own delay.
  };

  explicit DelayWindow(std::size_t bytes) : bytes_(static_cast<std::uint32_t>(bytes)) {}

  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // The round trip without queues, or 0 before the first sample.
  [[nodiscard]] Time base() const { return base_; }

  void note_in_flight(std::size_t bytes) { used_ = used_ || bytes >= bytes_ / 2; }

  // What was sent at `sent_at` took `round_trip` to be answered.
  void on_sample(Time sent_at, Time round_trip, Time now, const Bounds& bounds) {
    // A first sample may itself have waited in a queue, so no path is believed to be longer.
    constexpr Time kLongestBase = 300 * kMillisecond;
    base_ = std::min(base_ == 0 ? kLongestBase : base_, round_trip);
    if (sent_at < changed_at_) return;
    // The path may have grown longer. A flow that fills it would take its own queue for that.
    if (!used_ || bytes_ <= 2 * bounds.least)
      base_ = std::min({base_ + base_ / 32 + 100 * kMicrosecond, round_trip, kLongestBase});
    const Time target = base_ + base_ / 2 + bounds.queueing;
    const auto ideal =
        static_cast<std::size_t>(bytes_ * std::min(target, 3 * round_trip) / round_trip);
    std::size_t next = (bytes_ + ideal + bounds.least / 2) / 2;
    if (!used_) next = std::min(next, std::max<std::size_t>(bounds.usual, bytes_ - bytes_ / 8));
    change(next, now, bounds);
  }

  void on_loss(Time sent_at, Time now, const Bounds& bounds) {
    if (sent_at >= changed_at_) change(bytes_ / 2, now, bounds);
  }

 private:
  void change(std::size_t bytes, Time now, const Bounds& bounds) {
    bytes_ = static_cast<std::uint32_t>(std::clamp(bytes, bounds.least, bounds.most));
    changed_at_ = now;
    used_ = false;
  }

  Time base_ = 0;
  Time changed_at_ = 0;  // What was sent earlier says nothing of the present window.
  std::uint32_t bytes_;
  bool used_ = false;
};

}  // namespace hearsay
