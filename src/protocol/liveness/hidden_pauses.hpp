// Notices that this machine's clock has stood still, as a hypervisor's pause makes it.
//
// Nothing on the machine shows such a pause, but afterwards every neighbour's clock is further
// ahead than it could be before. The agent then moves the protocol's clock on by as much, so to
// ages, timeouts and expiry the pause is like a suspend. Neighbours are compared by their system
// clocks, which leave out their own corrections, so that one correction cannot set off another.
#pragma once

#include "protocol/common/machine_context.hpp"

namespace hearsay {

class HiddenPauses {
 public:
  // Starts from the offsets that the last agent kept, so that a pause is seen across a restart.
  explicit HiddenPauses(ViewHeader& view);

  // A peer has read `sent_at` from its system clock, before `now`. Returns the time that this
  // machine has missed, which the caller must add to its clock.
  Time observe(MachineId peer, const Identity& identity, Time sent_at, Time now);
  // The peer's system clock minus this machine's clock is between these two.
  void bound(MachineId peer, Time least, Time most, Time now);
  // The most that the same difference can be by now, however late the peer's last word was, and
  // even after a pause too short to notice. `bound` must have been called for the peer.
  [[nodiscard]] Time most_ahead(MachineId peer, Time now) const;

 private:
  std::span<Latch<ClockOffset>, kKeptOffsets> kept_;
  std::vector<ClockOffset> offsets_;  // By machine. They outlast links, as a pause does.
  // The first word after a pause may have waited, and show only a part of it. So for a while the
  // offsets stay as they were, and any rise counts.
  Time settling_until_ = kLongAgo;
};

}  // namespace hearsay
