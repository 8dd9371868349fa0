// The two lanes to one machine, as their users see them.
#pragma once

#include <span>

#include "protocol/sessions/lane.hpp"

namespace hearsay {

// In a large fleet nearly every segment finds its session out of the cache. So what the small lane
// needs comes first and together, and the bulk lane is not looked at while it rests.
class alignas(kCacheLine) Session {
 public:
  Session(MachineId machine, const TransportTuning& tuning, Bases& bases)
      : peer(machine),
        largest_unasked_(static_cast<std::uint32_t>(tuning.largest_unasked)),
        lanes_{Lane(false, tuning, bases), Lane(true, tuning, bases)} {}

  Lane& small() { return lanes_[0]; }
  // For records of more than a few KB.
  Lane& bulk() { return lane(1); }
  Lane& lane(std::size_t index) {
    bulk_active_ = bulk_active_ || index == 1;
    return lanes_[index];
  }
  // Whether another record may be appended. A lane holds little more than it can send, so that
  // those who share it take turns.
  [[nodiscard]] bool has_room(const Lane& lane) const {
    return lane.kept() < std::min(memory_for(lane), 2 * lane.window());
  }
  // The same for a run of ordinary messages. Those that it has no credit for wait with their
  // senders, uncoded, where all else passes them.
  [[nodiscard]] bool takes_runs() const {
    return has_room(lanes_[kSmallLane]) && (hops == 0 || lanes_[kSmallLane].has_credit());
  }
  // As `has_room`, for a record of about this size, which must then be appended.
  [[nodiscard]] bool takes(Lane& lane, std::size_t bytes) {
    if (bytes <= largest_unasked_ || hops == 0) return has_room(lane);
    // Smaller records may have filled the lane while it waited for its turn.
    if (large.wanted != 0 || (!large.has_waited && !has_room(lane))) return false;
    if (bytes > large.room) {
      large.wanted = bytes;
      return false;
    }
    large.room = large.takes_one ? 0 : large.room - bytes;
    large.has_waited = false;
    lane.large_end = lane.end() + bytes;
    return true;
  }
  // However much is held for dead machines, small messages and statuses still move.
  [[nodiscard]] std::size_t memory_for(const Lane& lane) const {
    return &lane == lanes_.data() ? std::max<std::size_t>(room, 4096) : room;
  }

  [[nodiscard]] Time round_trip() const { return hops == 0 ? 0 : lanes_[0].round_trip(); }

  // ---- For `Sessions`.

  std::span<Lane> all_lanes() { return lanes_; }
  std::span<Lane> active_lanes() { return all_lanes().first(bulk_active_ ? 2 : 1); }
  [[nodiscard]] bool is_drained() const {
    return lanes_[0].counted == 0 && (!bulk_active_ || lanes_[1].counted == 0);
  }
  void rest_bulk() {
    const Lane& lane = lanes_[1];
    bulk_active_ = bulk_active_ && (lane.kept() != 0 || lane.in.next_due() != kEndOfTime);
  }
  // Starts loading all but the bulk lane.
  static void expect(const Session* session) {
    if (session == nullptr) return;
    const auto* start = reinterpret_cast<const std::byte*>(session);
    for (std::size_t at = 0; at < sizeof(Session) - sizeof(Lane); at += kCacheLine)
      prefetch_line(start + at);
  }

  struct Large {
    std::size_t room = 0;
    std::size_t wanted = 0;  // The size of the record that was refused.
    bool has_waited = false;
    bool takes_one = false;  // Other sessions wait.
  };

  Large large;
  std::size_t room = 0;
  std::uint32_t received = 0;     // Bytes,
  std::uint32_t received_in = 0;  // in this turn.
  Time retry_gap = 0;             // While its link is full.
  unsigned hops = 0;              // Of the route there; 0 for this machine itself.
  MachineId peer;
  bool user_waits_for_room = false;
  std::uint8_t turn = 0;  // Which of its users fills it first.
  bool busy = false;      // Since the last look for idle buffers.

 private:
  bool bulk_active_ = false;
  std::uint32_t largest_unasked_;
  std::array<Lane, 2> lanes_;
};

}  // namespace hearsay
