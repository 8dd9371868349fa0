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
  explicit LinkWindow(const LinkTuning& tuning)
      : tuning_(tuning), bytes_(tuning.first_window), capacity_(tuning.first_capacity) {}

  // For segments, in the next frame. The last of them may overrun it. A sliver counts as none, or
  // each answer would call for a frame that is mostly its header.
  [[nodiscard]] std::size_t room() const { return room_in(std::min(bytes(), fed_)); }
  [[nodiscard]] std::size_t express_room() const { return room_in(bytes()); }
  // What no frame's segments may overrun. Half is left for the next frame, so that the link does
  // not idle while this one is answered.
  [[nodiscard]] std::size_t limit() const {
    const std::size_t most = std::min(capacity_, 4 * bytes_);
    return std::min(left_of(most), most / 2);
  }
  // Whether the peer must answer at once, if so many more bytes are sent.
  [[nodiscard]] bool presses(std::size_t more) const {
    return in_flight_ + more >= std::min(bytes(), fed_) / 2;
  }
  void note_in_flight(std::size_t bytes, bool has_segments) {
    in_flight_ = bytes;
    has_segments_ = has_segments;
    peak_ = std::max(peak_, bytes);
  }
  // The round trip must be above 0. `path` is the least that the link has ever had.
  void note_round_trip(Time round_trip, Time sent_at, Time path, Time now);
  // The peer has read so many more bytes, the last of them within that round trip.
  void note_read(std::size_t count, Time round_trip, Time path, Time now);
  // Call after `note_read`, with the bytes that have yet to leave this machine.
  void note_untransmitted(std::size_t count, std::size_t read);

  // So many may wait in the system, to keep the wire busy until the peer next answers.
  static constexpr std::size_t kLeastSlack = 32 << 10;

 private:
  [[nodiscard]] std::size_t room_in(std::size_t bound) const {
    const std::size_t left = left_of(bound);
    return left >= std::min(bound, tuning_.least_window) / 4 ? left : 0;
  }
  [[nodiscard]] std::size_t bytes() const { return std::min(bytes_, capacity_); }
  // The records that go ahead of segments cannot take all of it.
  [[nodiscard]] std::size_t left_of(std::size_t bound) const {
    return bound - std::min(bound, has_segments_ ? in_flight_ : 0);
  }
  [[nodiscard]] Time unloaded(Time path) const {
    return std::max(path, unloaded_.smoothed() + unloaded_.deviation());
  }

  const LinkTuning& tuning_;
  std::size_t bytes_;
  std::size_t in_flight_ = 0;
  bool has_segments_ = false;
  Time changed_at_ = 0;   // What was sent earlier says nothing of the present window.
  std::size_t peak_ = 0;  // The most that was in flight since then.
  Delay unloaded_{0};     // The round trip with little in flight.
  // A window learns of a narrow link only by overfilling it, and forgets while it is unused. So it
  // is bounded by the most that `carried_` has ever been.
  std::size_t capacity_;
  std::size_t carried_ = 0;  // What the peer has read within about the target round trip.
  Time read_at_ = 0;
  // What TCP has on the wire, and a little more. The rest of the window would only wait in the
  // system, where express segments cannot pass it.
  std::size_t fed_ = tuning_.most_window;
};

}  // namespace hearsay
