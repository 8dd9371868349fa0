#include "protocol/routing/waybill.hpp"

namespace hearsay {

void Waybill::note_departure(const MachineContext& context, const Link& link, std::size_t bytes) {
  const bool is_full = link.kernel_full || link.queued() + bytes > link.window.room();
  hop_flags = (is_full ? kLinkWasFull : 0) | (context.policy.starved ? kWasStarved : 0);
  next = link.peer;
  queued_at = context.now;
}

void Waybill::add(WaitStage stage, Time time, MachineId machine, MachineId to) {
  std::uint32_t& sum = microseconds[index_of(stage)];
  const auto more =
      static_cast<std::uint32_t>(std::clamp<Time>(time / kMicrosecond, 0, UINT32_MAX - sum));
  sum += more;
  if (stage == WaitStage::slot || stage == WaitStage::arrivals || more <= longest.microseconds)
    return;
  longest = {more, machine, to};
  longest_stage = stage;
}

void Waybill::note_arrival(const MachineContext& context, const Link& link, MachineId source,
                           MachineId destination) {
  const Time now = context.now;
  const Time sent_at = link.clock.last_sent_at();
  const Time held = std::max<Time>(sent_at - queued_at, 0);
  const Time extra = std::max<Time>(now - sent_at - link.clock.bound(), 0);
  // A starved agent may leave a link's bytes unread for many turns.
  const Time unread =
      context.policy.starved ? extra : std::min(extra, now - context.attention.away_since());
  Time there = 0;
  Time here = unread;
  Time wire = link.clock.way_here();
  // A starved agent loses its core between reading the clock and writing a frame.
  ((hop_flags & kWasStarved) != 0 ? there : wire) += extra - unread;
  if (next != context.self) {  // That link did not answer, and it was sent another way.
    add(WaitStage::repair, held, link.peer, next);
  } else if ((hop_flags & kLinkWasFull) != 0) {
    // A link is also full while its reader does not run.
    const Time stalled = context.attention.stalled_since(now - extra - held) - unread;
    const Time own = std::clamp<Time>(stalled, 0, held);
    here += own;
    wire += held - own;
  } else {
    there += held;
  }
  add(link.peer == source ? WaitStage::slot : WaitStage::relay_slot, there, link.peer);
  add(WaitStage::wire, wire, link.peer, context.self);
  add(context.self == destination ? WaitStage::arrivals : WaitStage::relay_input, here,
      context.self);
  queued_at = now;
}

bool Waybill::is_valid() const {
  const auto is_instant = [](Time time) { return time > -(Time{1} << 60) && time < Time{1} << 60; };
  return is_instant(left_at) && is_instant(queued_at) &&
         std::max({next, longest.machine, longest.to}) < kMaxMachines &&
         index_of(longest_stage) < kStages.size();
}

}  // namespace hearsay
