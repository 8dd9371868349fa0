// Notices that this machine's clock has stood still, as a hypervisor's pause makes it.
//
// Nothing on the machine shows such a pause, but afterwards every neighbour's clock is further
// ahead than it could be before. The agent then moves the protocol's clock on by as much, so to
// ages, timeouts and expiry the pause is like a suspend. Neighbours are compared by their system
// clocks, which leave out their own corrections, so that one correction cannot set off another.
//
// A neighbour that has booted meanwhile has a new clock. It still shows the pause, if its agent has
// run for longer than this machine has missed the last one, and its wall clock has gained as much.
// The first alone could be a clone, and the second alone a clock that was set.
#pragma once

#include "protocol/common/machine_context.hpp"

namespace hearsay {

class HiddenPauses {
 public:
  // Starts from the offsets that the last agent kept, so that a pause is seen across a restart.
  HiddenPauses(ViewHeader& view, Time now, Time wall_clock);

  [[nodiscard]] Time running_for(Time now) const { return now - started_at_; }
  // Call before the first `observe` on a link.
  void greet(MachineId peer, const Identity& identity, Time running_for, Time wall_clock, Time now);

  // A peer has read `sent_at` from its system clock, before `now`. Returns the time that this
  // machine has missed, which the caller must add to its clock.
  Time observe(MachineId peer, const Identity& identity, Time sent_at, Time now);
  // The peer's system clock minus this machine's clock is between these two.
  void bound(MachineId peer, Time least, Time most, Time now);
  // The most that the same difference can be by now, however late the peer's last word was, and
  // even after a pause too short to notice. `bound` must have been called for the peer.
  [[nodiscard]] Time most_ahead(MachineId peer, Time now) const;

 private:
  struct Acquaintance {
    Time met_at = 0;                  // When its present clock was first read.
    Time spoke_at = kLongAgo;         // It was running then, or later.
    std::optional<Time> wall_offset;  // Its wall clock minus this machine's clock.
    Time greeted_at = kLongAgo;       // When that was taken.
  };

  Time take_suspected(Time now);
  Time measure(MachineId peer, const Identity& identity, Time sent_at, Time now);

  std::span<Latch<ClockOffset>, kKeptOffsets> kept_;
  std::vector<ClockOffset> offsets_;  // By machine. They outlast links, as a pause does.
  // The first word after a pause may have waited, and show only a part of it. So for a while the
  // offsets stay as they were, and any rise counts.
  Time settling_until_ = kLongAgo;
  Time started_at_;
  Time wall_offset_;  // The wall clock minus this machine's, when the agent started.
  // A pause that only new neighbours have shown. A clone looks the same, so those that were known
  // before get a moment to say that there was none.
  Time suspected_ = 0;
  Time suspected_at_ = 0;
  Time suspected_after_ = 0;         // It began no earlier.
  std::uint64_t replaced_copy_ = 0;  // If that speaks again, the new one is a clone.
  std::vector<Acquaintance> peers_;  // By machine.
};

}  // namespace hearsay
