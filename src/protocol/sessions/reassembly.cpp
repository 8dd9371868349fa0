#include "protocol/sessions/reassembly.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kLeastSpare = 128 << 10;

std::size_t left_of(std::size_t whole, std::size_t used) { return whole - std::min(whole, used); }

}  // namespace

std::size_t Reassembly::spare_bytes() const {
  return std::max(kLeastSpare, left_of(plan_.reassembly_bytes, 2 * largest()) / 2);
}

std::size_t Reassembly::spare(std::size_t lane) const {
  return left_of(spare_bytes() / (lane == kBulkLane ? 2 : 1), ungranted_);
}

// Whole records need no memory, so only a lane that is stuck on one is told to stop.
std::size_t Reassembly::allowance(const ReceiveStream& stream, std::size_t lane) const {
  const std::size_t share = spare(lane) / 2;
  if (stream.awaits_grant && stream.needed() > share) return 0;
  // A stream on a long path needs all of it, and holds none while its pieces come in order.
  return std::max(waiting() == 0 ? spare(lane) : share, Segment::kAllowanceUnit);
}

std::size_t Reassembly::for_grants() const {
  return std::max(left_of(plan_.reassembly_bytes, spare_bytes()), largest());
}

std::size_t Reassembly::share_for(MachineId machine, std::size_t lane) const {
  if (lane != kBulkLane) return std::numeric_limits<std::size_t>::max();
  return bulk_.room_for(machine, for_grants() - largest(), largest_record(kMaxWorkers));
}

// What a lane holds while it waits for more is no sign that its machine is slow.
void Reassembly::charge(ReceiveStream& stream, MachineId machine, std::size_t lane, Time now) {
  stream.fit_memory(idle_);
  granted_ += stream.granted();
  ungranted_ += stream.ungranted();
  if (lane == kBulkLane)
    bulk_.note(machine, stream.awaits_grant ? 0 : stream.granted(), stream.received(), false, now);
}

// The stream must not be charged.
bool Reassembly::try_grant(ReceiveStream& stream, MachineId machine, std::size_t lane,
                           Time now) const {
  // A record is larger than the pool only if its sender's fleet is too large for this machine.
  const std::size_t free =
      left_of(std::max(for_grants(), stream.record_bytes()), granted_ + stream.granted());
  const std::size_t share = share_for(machine, lane);
  const std::size_t needed = stream.needed();
  if (needed > std::min(free, share)) return false;
  const bool alone = queues_[lane].size() <= 1 && waiting() == queues_[lane].size();
  const std::size_t further =
      alone ? std::min({stream.wanted(), left_of(free, largest()), share}) : 0;
  stream.grant(std::max(needed, further), now);
  return true;
}

void Reassembly::account(ReceiveStream& stream, MachineId machine, std::size_t lane,
                         bool has_finished, Time now) {
  if (lane == kBulkLane && has_finished) bulk_.note(machine, 0, 0, true, now);
  if (!stream.awaits_grant && (stream.needed() != 0 || stream.wanted() != 0) &&
      !(queues_[lane].empty() && try_grant(stream, machine, lane, now)) && stream.needed() != 0) {
    stream.awaits_grant = true;
    queues_[lane].push_back(machine);
    stream.ack_by(now);
  }
  charge(stream, machine, lane, now);
}

std::optional<MachineId> Reassembly::serve_one(std::size_t lane, Time now) {
  std::deque<MachineId>& queue = queues_[lane];
  bool slow_are_full = false;
  for (auto next = queue.begin(); next != queue.end(); ++next) {
    const MachineId machine = *next;
    ReceiveStream& stream = find_(machine, lane);
    if (lane == kBulkLane && bulk_.is_slow(machine)) {
      slow_are_full = slow_are_full || stream.needed() > share_for(machine, lane);
      if (slow_are_full) continue;
    }
    release(stream);
    stream.awaits_grant = !try_grant(stream, machine, lane, now);
    charge(stream, machine, lane, now);
    if (stream.awaits_grant) break;
    queue.erase(next);
    return machine;
  }
  return std::nullopt;
}

void Reassembly::forget(MachineId machine) {
  for (std::deque<MachineId>& queue : queues_) std::erase(queue, machine);
  bulk_.forget(machine);
}

std::optional<MachineId> Reassembly::review(Time now) {
  const std::optional<MachineId> slowed = bulk_.review(for_grants() - largest(), now);
  const bool quick_waits = waiting() != queues_[kBulkLane].size() ||
                           std::ranges::any_of(queues_[kBulkLane], [&](MachineId machine) {
                             return !bulk_.is_slow(machine);
                           });
  return quick_waits ? slowed : std::nullopt;
}

}  // namespace hearsay
