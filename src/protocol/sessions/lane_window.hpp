// A lane's congestion window. It halves when a link on the way is queueing, and otherwise grows.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/tuning/transport.hpp"

namespace hearsay {

// It changes at most once a round trip. After a halving it grows by small steps, so that lanes
// which share a link end up with equal windows. The steps double while no queue is met.
class LaneWindow {
 public:
  explicit LaneWindow(std::size_t usual)
      : usual_(static_cast<std::uint32_t>(usual)), bytes_(usual_), step_(usual_) {}

  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t usual() const { return usual_; }
  void note_in_flight(std::uint32_t bytes) { peak_ = std::max(peak_, bytes); }

  // A lane that has rested has no news of any queue, so its next burst gets the usual window.
  void recover(Time now) {
    if (bytes_ < usual_ && now - changed_at_ > kRest) bytes_ = step_ = usual_;
  }
  // What was sent at that time has been answered, and either did or did not meet a queue.
  void halve(Time sent_at, Time now, const TransportTuning& tuning) {
    if (sent_at < changed_at_) return;
    step_ = first_step(tuning);
    // A window that is far above what was in flight would take many rounds to have any effect.
    change(std::max(std::min(bytes_ / 2, peak_), bytes_ / 4), now, tuning);
  }
  // It grows past its usual size only while it is used.
  void grow(Time sent_at, Time now, const TransportTuning& tuning) {
    if (sent_at < changed_at_) return;
    change(is_used() ? bytes_ + step_ : std::clamp(usual_, bytes_, bytes_ + step_), now, tuning);
    step_ = std::min(2 * step_, bytes_);
  }

 private:
  static constexpr Time kRest = 500 * kMillisecond;

  [[nodiscard]] bool is_used() const { return peak_ >= bytes_ / 2; }
  static std::uint32_t first_step(const TransportTuning& tuning) {
    return static_cast<std::uint32_t>(tuning.least_window / 2);
  }
  void change(std::size_t bytes, Time now, const TransportTuning& tuning) {
    bytes_ =
        static_cast<std::uint32_t>(std::clamp(bytes, tuning.least_window, tuning.largest_window));
    changed_at_ = now;
    peak_ = 0;
  }

  Time changed_at_ = 0;  // What was sent earlier says nothing of the present window.
  std::uint32_t usual_;
  std::uint32_t bytes_;
  std::uint32_t step_;
  std::uint32_t peak_ = 0;  // The most that was in flight since the last change.
};

}  // namespace hearsay
