// Bounds what a link has under way. The queues of the kernel and the network cannot be reordered,
// so they are kept short, and segments wait where signs of life can pass them.
#pragma once

#include "protocol/common/delay.hpp"
#include "protocol/tuning/network.hpp"

namespace hearsay {

// It follows the round trip of frames, less the time that they may have spent waiting for either
// agent. So a slow network shrinks it, and a slow or sleeping agent does not.
class LinkWindow {
 public:
  explicit LinkWindow(const LinkTuning& tuning) : tuning_(tuning), bytes_(tuning.first_window) {}

  // For segments, in the next frame. The records that go ahead of them cannot take all of it.
  [[nodiscard]] std::size_t room() const {
    return bytes_ - std::min(bytes_, has_segments_ ? in_flight_ : 0);
  }
  // Whether the peer must answer at once, if so many more bytes are sent.
  [[nodiscard]] bool presses(std::size_t more) const { return in_flight_ + more >= bytes_ / 2; }
  void note_in_flight(std::size_t bytes, bool has_segments) {
    in_flight_ = bytes;
    has_segments_ = has_segments;
    peak_ = std::max(peak_, bytes);
  }
  // The round trip must be above 0. `path` is the least that the link has ever had.
  void note_round_trip(Time round_trip, Time sent_at, Time path, Time now);

 private:
  const LinkTuning& tuning_;
  std::size_t bytes_;
  std::size_t in_flight_ = 0;
  bool has_segments_ = false;
  Time changed_at_ = 0;   // What was sent earlier says nothing of the present window.
  std::size_t peak_ = 0;  // The most that was in flight since then.
  Delay unloaded_{0};     // The round trip with little in flight.
};

}  // namespace hearsay
