// Bounds what a link has under way. The queues of the kernel and the network cannot be reordered,
// so they are kept short, and segments wait where signs of life can pass them.
#pragma once

#include "protocol/common/delay_window.hpp"
#include "protocol/tuning/network.hpp"

namespace hearsay {

// It follows the round trip of frames, less the time that they may have spent waiting for either
// agent. So a slow network shrinks it, and a slow or sleeping agent does not.
class LinkWindow {
 public:
  explicit LinkWindow(const LinkTuning& tuning) : tuning_(tuning), window_(tuning.first_window) {}

  // For segments, in the next frame. The records that go ahead of them cannot take all of it.
  [[nodiscard]] std::size_t room() const {
    const std::size_t taken = has_segments_ ? in_flight_ : 0;
    return window_.bytes() - std::min(window_.bytes(), taken);
  }
  // Whether the peer must answer at once, if so many more bytes are sent.
  [[nodiscard]] bool presses(std::size_t more) const {
    return in_flight_ + more >= window_.bytes() / 2;
  }
  void note_in_flight(std::size_t bytes, bool has_segments) {
    in_flight_ = bytes;
    has_segments_ = has_segments;
    window_.note_in_flight(bytes);
  }

  // The peer's frame of that time is read, having come at some instant since `looked_at`.
  void note_frame(Time sent_at, Time looked_at) { echo_shift_ = sent_at - looked_at; }
  // That time, plus as long as this agent may have had the frame.
  [[nodiscard]] Time echo(Time now) const { return now + echo_shift_; }
  // `path` is the least round trip that the link has ever had.
  void note_echo(Time echo, Time path, Time looked_at, Time now) {
    const Time round_trip = std::clamp(looked_at - echo, kMicrosecond, 60 * kSecond);
    path = std::min(path, kSecond);
    note_unloaded(round_trip);
    window_.on_sample(std::min(echo, now), round_trip, true, now,
                      {tuning_.least_window, tuning_.first_window, tuning_.most_window,
                       std::max(path, unloaded_) * 3 / 2 + tuning_.queueing_target, 0});
    // As in CoDel, a queue stands only if hardly a frame has passed it quickly for some time.
    // Stalls of a busy host do not, and neither do frames that sat out a cut and then come
    // together.
    if (round_trip < path * 3 / 2 + tuning_.standing_queue) {
      slow_samples_ = std::max<Time>(slow_samples_ - 1, 0);
    } else if (now - sampled_at_ >= tuning_.standing_time / kSlowSamples) {
      sampled_at_ = now;
      slow_samples_ = std::min(slow_samples_ + 1, kSlowSamples);
      if (slow_samples_ == kSlowSamples) congested_until_ = now + tuning_.congestion_memory;
    }
  }
  // Whether a segment that finds so many bytes queued for the link should slow its source.
  [[nodiscard]] bool is_backed_up(std::size_t queued, Time now) const {
    return is_congested(now) || queued > window_.bytes();
  }
  // Whether frames have lately kept waiting in the network.
  [[nodiscard]] bool is_congested(Time now) const { return now < congested_until_; }

 private:
  static constexpr Time kSlowSamples = 5;

  // Sending less cannot shorten the round trip of a link that is nearly empty, so the window's
  // target lies above that. A far quicker frame shows that the delay has gone, whatever the load.
  // The estimate leans to the slow samples, since each one above the target shrinks the window.
  void note_unloaded(Time round_trip) {
    const bool nearly_empty = std::min(in_flight_, window_.bytes()) <= tuning_.unloaded_bytes;
    if (!nearly_empty && round_trip >= unloaded_ / 2) return;
    const Time error = std::min(round_trip, tuning_.longest_unloaded) - unloaded_;
    unloaded_ += error / (error > 0 ? 4 : 16);
  }

  const LinkTuning& tuning_;
  DelayWindow window_;
  std::size_t in_flight_ = 0;
  bool has_segments_ = false;
  Time unloaded_ = 0;  // The recent round trip with little in flight.
  Time echo_shift_ = 0;
  Time slow_samples_ = 0;  // Less the quick ones since.
  Time sampled_at_ = 0;
  Time congested_until_ = 0;
};

}  // namespace hearsay
