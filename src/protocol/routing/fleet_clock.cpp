#include "protocol/routing/fleet_clock.hpp"

namespace hearsay {
namespace {

constexpr Time kFarOff = 5 * kMillisecond;
// Whatever a peer says, the clock stays positive, and its shift within what the wire takes.
constexpr Time kLargestShift = Time{1} << 59;

// How far the fleet's clock at the link's other end is ahead of this one.
std::optional<Time> lead_of(const Link& link, Time shift) {
  if (link.to_listener || !link.answers() || !link.clock.is_known()) return std::nullopt;
  return link.peer_clock_shift - link.clock.best_offset() - shift;
}

// Of the neighbour on the way to the lowest machine in reach.
std::optional<Time> lead_of_root(const Context& context, const Routes& routes) {
  for (MachineId root = 0; root < context.self; ++root) {
    if (const Link* link = routes.next_hop(root)) return lead_of(*link, context.clock_shift);
  }
  return std::nullopt;
}

}  // namespace

// The lowest machine brings all clocks close together. From there each follows the mean of its
// neighbours, in which the errors of single links cancel out instead of adding up along a route.
void follow_fleet_clock(Context& context, const Links& links, const Routes& routes) {
  Time change = lead_of_root(context, routes).value_or(0);
  if (std::abs(change) < kFarOff) {
    Time sum = 0;
    Time count = 1;
    for (const Link* link : links.neighbours()) {
      const std::optional<Time> lead = lead_of(*link, context.clock_shift);
      if (!lead || std::abs(*lead) >= kFarOff) continue;
      sum += *lead;
      ++count;
    }
    change = sum / count / 8;
  }
  context.clock_shift = std::clamp(context.clock_shift + change, -context.now, kLargestShift);
  context.view.header->clock_shift.store(context.clock_shift, std::memory_order_relaxed);
}

}  // namespace hearsay
