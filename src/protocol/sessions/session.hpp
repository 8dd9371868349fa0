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
      : peer(machine), lanes_{Lane(false, tuning, bases), Lane(true, tuning, bases)} {}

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
  // However much is held for dead machines, small messages and statuses still move.
  [[nodiscard]] std::size_t memory_for(const Lane& lane) const {
    return &lane == lanes_.data() ? std::max<std::size_t>(room, 4096) : room;
  }

  [[nodiscard]] Time round_trip() const { return hops == 0 ? 0 : lanes_[0].round_trip(); }

  // ---- For `Sessions`.

  std::span<Lane> all_lanes() { return lanes_; }
  std::span<Lane> active_lanes() { return all_lanes().first(bulk_active_ ? 2 : 1); }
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

  std::size_t room = 0;
  Time retry_gap = 0;  // While its link is full.
  unsigned hops = 0;   // Of the route there; 0 for this machine itself.
  MachineId peer;
  bool user_waits_for_room = false;
  std::uint8_t turn = 0;  // Which of its users fills it first.
  bool busy = false;      // Since the last look for idle buffers.

 private:
  bool bulk_active_ = false;
  std::array<Lane, 2> lanes_;
};

}  // namespace hearsay
