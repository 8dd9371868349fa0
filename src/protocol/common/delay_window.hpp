// A congestion window that follows delay. Links lose nothing, so a full path shows only as a queue.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace hearsay {

// Once a round trip, the window moves towards the size at which the delay would be on target. A
// small constant is added too, so that flows which share a queue end up with equal windows.
class DelayWindow {
 public:
  struct Bounds {
    std::size_t least;
    std::size_t usual;  // Where it starts. It grows past this only while it is used.
    std::size_t most;
    Time queueing;  // The target, on top of the path's own delay.
    // The path's own delay is learnt, up to this. A first sample may itself have waited in a queue.
    Time longest_base;
  };

  explicit DelayWindow(std::size_t bytes) : bytes_(static_cast<std::uint32_t>(bytes)) {}

  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // The round trip without queues, or 0 before the first sample.
  [[nodiscard]] Time base() const { return base_; }

  void note_in_flight(std::size_t bytes) {
    peak_ = std::max(peak_, static_cast<std::uint32_t>(bytes));
  }

  // What was sent at `sent_at` took `round_trip` to be answered, which must be above 0. The delay
  // counts only if it `met_queue`.
  void on_sample(Time sent_at, Time round_trip, bool met_queue, Time now, const Bounds& bounds) {
    base_ = std::min(base_ == 0 ? bounds.longest_base : base_, round_trip);
    if (sent_at < changed_at_) return;
    const bool used = peak_ >= bytes_ / 2;
    // The path may have grown longer.
    if (!met_queue) base_ += (std::min(round_trip, bounds.longest_base) - base_) / 16;
    if (!met_queue) round_trip = std::max(std::min(round_trip, base_), kMicrosecond);
    const Time target = base_ + base_ / 2 + bounds.queueing;
    const auto scaled = [&](std::size_t bytes) {
      return static_cast<std::size_t>(static_cast<Time>(bytes) * std::min(target, 3 * round_trip) /
                                      round_trip);
    };
    // A window that is far above what was in flight would take many rounds to have any effect.
    std::size_t next = round_trip > target
                           ? std::max<std::size_t>(scaled(std::min(bytes_, 2 * peak_)), bytes_ / 4)
                           : (bytes_ + scaled(bytes_)) / 2;
    next += bounds.least / 4;
    // A flow that leaves its window unused has not shown that it needs more, nor that the delay is
    // of its making, so it keeps room for a burst. On a full path it soon uses all of that.
    if (!used) {
      next = std::clamp(next, std::min<std::size_t>(bounds.usual / 8, bytes_),
                        std::max<std::size_t>(bounds.usual, bytes_));
    }
    change(next, now, bounds);
  }

  void on_loss(Time sent_at, Time now, const Bounds& bounds) {
    if (sent_at >= changed_at_) change(bytes_ / 2, now, bounds);
  }

 private:
  void change(std::size_t bytes, Time now, const Bounds& bounds) {
    bytes_ = static_cast<std::uint32_t>(std::clamp(bytes, bounds.least, bounds.most));
    changed_at_ = now;
    peak_ = 0;
  }

  Time base_ = 0;
  Time changed_at_ = 0;  // What was sent earlier says nothing of the present window.
  std::uint32_t bytes_;
  std::uint32_t peak_ = 0;  // The most that was in flight since then.
};

}  // namespace hearsay
