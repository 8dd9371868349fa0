#include "protocol/sessions/stream_memory.hpp"

#include "base/assert.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kLeastForSmall = 256 << 10;
// For a record that nobody has offered again. It may have expired, and holds up those behind it.
constexpr Time kPlaceKeptFor = kSecond;

}  // namespace

std::size_t StreamMemory::largest() const { return plan_.geometry.max_message_bytes + 1024; }

std::size_t StreamMemory::for_large() const {
  return plan_.stream_bytes - std::max(kLeastForSmall, plan_.stream_bytes / 8);
}

std::size_t StreamMemory::for_slow() const {
  return for_large() - std::min(for_large(), largest());
}

std::size_t StreamMemory::room_for(MachineId machine) const {
  if (left() == 0) return 0;
  const std::size_t free = for_large() - std::min(for_large(), large_.bytes());
  return std::min(large_.bytes() == 0 ? std::max(free, largest()) : free,
                  large_.room_for(machine, for_slow(), largest()));
}

const StreamMemory::Waiter* StreamMemory::first_waiter(bool is_slow) const {
  bool slow_are_full = false;
  for (const Waiter& waiter : waiting_) {
    if (!large_.is_slow(waiter.machine)) return &waiter;
    if (slow_are_full) continue;
    slow_are_full = waiter.bytes > large_.room_for(waiter.machine, for_slow(), largest());
    if (is_slow || !slow_are_full) return &waiter;
  }
  return nullptr;
}

std::optional<MachineId> StreamMemory::next_served() const {
  const Waiter* first = first_waiter(false);
  if (first == nullptr || first->bytes > room_for(first->machine)) return std::nullopt;
  return first->machine;
}

void StreamMemory::offer(Session& session, std::size_t lane_bytes) const {
  std::size_t own = 0;
  for (const Lane& lane : session.active_lanes()) own += lane.counted;
  session.room = left() == 0 ? 0 : std::min(lane_bytes, left() / 4 + own / 4);
  session.express_floor = static_cast<std::uint32_t>(left_for_express() / 2);
  const Waiter* first = first_waiter(large_.is_slow(session.peer));
  const bool has_turn = first != nullptr && first->machine == session.peer;
  session.large = {.room = first == nullptr || has_turn ? room_for(session.peer) : 0,
                   .has_waited = session.large.wanted != 0,
                   .takes_one = first != nullptr};
}

void StreamMemory::note_filled(Session& session, Time now) {
  for (Lane& lane : session.active_lanes()) count(session, lane, now);
  Session::Large& large = session.large;
  // A fill that ran out of room or time may not have come to the record that waits.
  if (large.wanted == 0 && large.has_waited && session.user_waits_for_room) {
    const auto own = std::ranges::find(waiting_, session.peer, &Waiter::machine);
    if (own != waiting_.end() && now - own->asked_at < kPlaceKeptFor) {
      large.wanted = own->bytes;
      return;
    }
  }
  if (large.wanted == 0 || !large.has_waited) stop_waiting(session.peer);
  if (large.wanted == 0) return;
  const auto own = std::ranges::find(waiting_, session.peer, &Waiter::machine);
  (own != waiting_.end() ? *own : waiting_.emplace_back()) = {session.peer, large.wanted, now};
}

void StreamMemory::count(Session& session, Lane& lane, Time now) {
  HEARSAY_ASSERT(held_ >= lane.counted && spare_ >= lane.counted_spare);
  spare_ -= lane.counted_spare;
  // The plan has half as much again, and the lists of tallies take a quarter of that.
  if (spare_ + lane.spare_bytes() > plan_.stream_bytes / 8 * 3) lane.shed_spare();
  spare_ += lane.counted_spare = lane.spare_bytes();
  if (lane.number == kExpressLane) express_ += lane.held_bytes() - lane.counted;
  held_ -= lane.counted;
  held_ += lane.counted = lane.held_bytes();
  if (lane.large_end == 0) return;
  const bool has_finished = lane.timed_end != 0 && lane.acked() >= lane.timed_end;
  if (lane.acked() >= lane.large_end) lane.large_end = 0;
  if (has_finished || lane.timed_end == 0) lane.timed_end = lane.large_end;
  large_.note(session.peer, lane.large_end != 0 ? lane.counted : 0, lane.acked(), has_finished,
              now);
}

void StreamMemory::release(Session& session) {
  for (const Lane& lane : session.all_lanes()) {
    held_ -= lane.counted;
    if (lane.number == kExpressLane) express_ -= lane.counted;
    spare_ -= lane.counted_spare;
  }
  large_.forget(session.peer);
  stop_waiting(session.peer);
}

void StreamMemory::stop_waiting(MachineId machine) {
  if (waiting_.empty()) return;
  std::erase_if(waiting_, [&](const Waiter& waiter) { return waiter.machine == machine; });
}

std::optional<MachineId> StreamMemory::review(Time now) {
  const std::optional<MachineId> slowed = large_.review(for_slow(), now);
  const Waiter* first = first_waiter(false);
  const bool quick_waits = first != nullptr && !large_.is_slow(first->machine) && !next_served();
  return quick_waits ? slowed : std::nullopt;
}

}  // namespace hearsay
