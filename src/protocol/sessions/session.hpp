// The lanes to one machine, as their users see them.
#pragma once

#include <hearsay/types.hpp>
#include <span>

#include "protocol/sessions/lane.hpp"

namespace hearsay {

// In a large fleet nearly every segment finds its session out of the cache. So what the small lane
// needs comes first and together, and the others are not looked at while they rest.
class alignas(kCacheLine) Session {
 public:
  Session(MachineId machine, const TransportTuning& tuning, Bases& bases)
      : peer(machine),
        largest_unasked_(static_cast<std::uint32_t>(tuning.largest_unasked)),
        lanes_{Lane(kSmallLane, tuning, bases), Lane(kBulkLane, tuning, bases),
               Lane(kExpressLane, tuning, bases)} {}

  Lane& small() { return lanes_[0]; }
  // For records of more than a few KB.
  Lane& bulk() { return lane(kBulkLane); }
  // For the small messages of a track, and for all that is said about its messages.
  Lane& lane_for(Track track) {
    return track != Track::ordinary && has_express ? lane(kExpressLane) : small();
  }
  Lane& lane(std::size_t index) {
    active_ = std::max(active_, static_cast<std::uint8_t>(index + 1));
    return lanes_[index];
  }
  // Whether another record may be appended. A lane holds little more than it can send, so that
  // those who share it take turns.
  [[nodiscard]] bool has_room(const Lane& lane) const {
    return lane.kept() < std::min(memory_for(lane), 2 * lane.window());
  }
  // The same for a run, unless the lane is for bulk. Messages that it has no credit for wait with
  // their senders, uncoded, where all else passes them.
  [[nodiscard]] bool takes_runs(const Lane& lane) const {
    return has_room(lane) && (hops == 0 || lane.has_credit());
  }
  // As `has_room`, for a record of about this size, which must then be appended.
  [[nodiscard]] bool takes(Lane& lane, std::size_t bytes) {
    if (bytes <= largest_unasked_ || hops == 0 || lane.number != kBulkLane) return has_room(lane);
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
    if (lane.number == kBulkLane) return room;
    return std::max<std::size_t>(lane.number == kExpressLane ? express_room() : room, 4096);
  }

  [[nodiscard]] std::size_t express_room() const {
    return std::max<std::size_t>(room, express_floor);
  }

  [[nodiscard]] Time round_trip() const {
    const Time express = active_ > kExpressLane ? lanes_[kExpressLane].round_trip() : 0;
    return hops == 0 ? 0 : std::max(lanes_[kSmallLane].round_trip(), express);
  }

  // ---- For `Sessions`.

  std::span<Lane> all_lanes() { return lanes_; }
  std::span<Lane> active_lanes() { return all_lanes().first(active_); }
  [[nodiscard]] bool is_drained() const {
    return std::ranges::none_of(std::span(lanes_).first(active_), &Lane::counted);
  }
  void rest_lanes() {
    const auto rests = [](const Lane& lane) {
      return lane.kept() == 0 && lane.in.next_due() == kEndOfTime;
    };
    while (active_ > 1 && rests(lanes_[active_ - 1])) --active_;
  }
  // Starts loading all but the lanes that rest.
  static void expect(const Session* session) {
    if (session == nullptr) return;
    const auto* start = reinterpret_cast<const std::byte*>(session);
    for (std::size_t at = 0; at < sizeof(Session) - (kLanes - 1) * sizeof(Lane); at += kCacheLine)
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
  std::uint32_t received = 0;       // Bytes,
  std::uint32_t received_in = 0;    // in this turn.
  Time retry_gap = 0;               // While its link is full.
  std::uint32_t express_floor = 0;  // Its part of what no other lane can take.
  unsigned hops = 0;                // Of the route there; 0 for this machine itself.
  MachineId peer;
  bool user_waits_for_room = false;
  bool has_express = false;
  std::uint8_t turn = 0;  // Which of its users fills it first.
  bool busy = false;      // Since the last look for idle buffers.

 private:
  std::uint8_t active_ = 1;  // The lanes from here on rest.
  std::uint32_t largest_unasked_;
  std::array<Lane, kLanes> lanes_;
};

}  // namespace hearsay
