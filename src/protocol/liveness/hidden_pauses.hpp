// Notices that this machine's clock has stood still, as a hypervisor's pause makes it.
//
// Nothing on the machine shows such a pause, but afterwards every neighbour's clock is further
// ahead than it could be before. The agent then moves the protocol's clock on by as much, so to
// ages, timeouts and expiry the pause is like a suspend. Neighbours are compared by their system
// clocks, which leave out their own corrections, so that one correction cannot set off another.
//
// A neighbour that has booted meanwhile has a new system clock, so only a gain of its wall clock
// can show the pause. But wall clocks get set. The gain counts in two cases:
// - Its agent has run for longer than this machine has missed the last one. Then it is a pause or a
//   clone, and only the replaced copy's word can clear that up: others may have been paused too.
// - Its agent had been running for a while before it was heard, and no older acquaintance speaks.
#pragma once

#include "protocol/common/machine_context.hpp"

namespace hearsay {

class HiddenPauses {
 public:
  // Starts from the offsets that the last agent kept, so that a pause is seen across a restart.
  HiddenPauses(ViewHeader& view, Time now);

  [[nodiscard]] Time running_for(Time now) const { return now - started_at_; }
  // Call before the first `observe` on a link, with what the peer's clocks have read.
  void greet(MachineId peer, const Identity& identity, Time running_for, Time system_clock,
             Time wall_clock, Time now);
  // The peer's wall clock has been set since, which is no gain.
  void note_wall_clock(MachineId peer, const Identity& identity, Time system_clock, Time wall_clock,
                       Time now);

  // A peer has read `sent_at` from its system clock, before `now`. Returns the time that this
  // machine has missed, which the caller must add to its clock.
  Time observe(MachineId peer, const Identity& identity, Time sent_at, Time now);
  // The peer's system clock minus this machine's clock is between these two.
  void bound(MachineId peer, Time least, Time most, Time now);
  // The most that the same difference can be by now, however late the peer's last word was, and
  // even after a pause too short to notice. `bound` must have been called for the peer.
  [[nodiscard]] Time most_ahead(MachineId peer, Time now) const;

  // Call at every turn. Returns the time of a suspected pause that nobody has cleared up, which the
  // caller must add to its clock.
  Time review(Time now);
  // Whether there is a suspicion, other than one that a neighbour's next word will likely end.
  [[nodiscard]] bool is_in_doubt() const;

 private:
  // One boot of a neighbour.
  struct Copy {
    ClockOffset offset;
    Time met_at = 0;
    Time spoke_at = kLongAgo;  // It was running then, or later.
  };
  // A clone and its original take turns.
  struct Acquaintance {
    Copy present;
    Copy other;
  };
  struct Suspicion {
    std::uint64_t replaced_copy = 0;
    Time gained = 0;    // By the wall clock.
    Time overlap = 0;   // For how long both copies have run, if there was no pause.
    Time known_by = 0;  // A neighbour that was met by then is an older acquaintance.
    bool was_alone = false;
    Time listened = 0;  // For a word that clears it up.

    [[nodiscard]] bool has_overlap() const;
  };

  Copy& turn_to(MachineId peer, const Identity& identity, Time now);
  Time count(Time missed, Time now);

  std::span<Latch<ClockOffset>, kKeptOffsets> kept_;
  std::vector<Acquaintance> peers_;  // By machine. They outlast links, as a pause does.
  // The first word after a pause may have waited, and show only a part of it. So for a while the
  // offsets stay as they were, and any rise counts.
  Time settling_until_ = kLongAgo;
  Time started_at_;
  Time reviewed_at_;
  Time heard_at_ = kLongAgo;           // Any acquaintance.
  std::vector<Suspicion> suspicions_;  // At most one for each copy that was replaced.
};

}  // namespace hearsay
