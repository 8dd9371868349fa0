#include "protocol/sessions/reassembly.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kLeastSpare = 128 << 10;

std::size_t left_of(std::size_t whole, std::size_t used) { return whole - std::min(whole, used); }

}  // namespace

std::size_t Reassembly::spare_bytes() const {
  return std::max(kLeastSpare, left_of(plan_.reassembly_bytes, 2 * largest_record()) / 2);
}

std::size_t Reassembly::spare(std::size_t lane) const {
  return left_of(spare_bytes() >> lane, ungranted_);
}

// Whole records need no memory, so only a lane that is stuck on one is told to stop.
std::size_t Reassembly::allowance(const ReceiveStream& stream, std::size_t lane) const {
  const std::size_t share = spare(lane) / 2;
  if (stream.awaits_grant && stream.needed() > share) return 0;
  return std::max(share, Segment::kAllowanceUnit);
}

void Reassembly::charge(ReceiveStream& stream) {
  stream.fit_memory(idle_);
  granted_ += stream.granted();
  ungranted_ += stream.ungranted();
}

// The stream must not be charged.
bool Reassembly::try_grant(ReceiveStream& stream, std::size_t lane, Time now) const {
  const std::size_t free =
      left_of(std::max(left_of(plan_.reassembly_bytes, spare_bytes()), largest_record()),
              granted_ + stream.granted());
  const std::size_t needed = stream.needed();
  if (needed > free) return false;
  const bool alone = queues_[lane].size() <= 1 && queues_[1 - lane].empty();
  const std::size_t further =
      alone ? std::min(stream.wanted(), left_of(free, largest_record())) : 0;
  stream.grant(std::max(needed, further), now);
  return true;
}

void Reassembly::account(ReceiveStream& stream, MachineId machine, std::size_t lane, Time now) {
  if (!stream.awaits_grant && (stream.needed() != 0 || stream.wanted() != 0) &&
      !(queues_[lane].empty() && try_grant(stream, lane, now)) && stream.needed() != 0) {
    stream.awaits_grant = true;
    queues_[lane].push_back(machine);
    stream.ack_by(now);
  }
  charge(stream);
}

void Reassembly::forget(MachineId machine) {
  for (std::deque<MachineId>& queue : queues_) std::erase(queue, machine);
}

}  // namespace hearsay
