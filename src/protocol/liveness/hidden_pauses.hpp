// Notices that this machine's clock has stood still, as a hypervisor's pause makes it.
//
// Nothing on the machine shows such a pause, but afterwards every neighbour's clock is further
// ahead than it could be before. The agent then moves the protocol's clock on by as much, so to
// ages, timeouts and expiry the pause is like a suspend.
//
// A correction errs on the long side. So that one cannot set off another, the "system clock" that a
// machine tells its neighbours has only the part of its corrections that is proven. That it must
// have, or its own pause would hide one of theirs that overlaps it.
//
// A neighbour that has booted meanwhile has a new system clock. It shows a pause by having run for
// longer than this machine has missed its last boot. So does a clone, and that overlap counts only
// if its wall clock has gained as much and the last boot stays unheard. An earlier boot's late
// greeting looks the same, so a frame must also show that it has run since the last boot was met.
//
// Any further gain of a wall clock is a pause or a wrong clock, and nothing can tell which, since
// every other neighbour may have been paused too. It is never counted. The view shows it as unsure
// time, until that clock is set back or a system clock shows the pause.
//
// While no neighbour is heard, any pause may have gone by. The view says since when that is so.
#pragma once

#include "protocol/common/machine_context.hpp"

namespace hearsay {

// What this machine's clock has beyond the system clock that it tells.
inline Time unproven_time(const ViewHeader& view) {
  return view.hidden_time.load(std::memory_order_relaxed) -
         view.proven_time.load(std::memory_order_relaxed);
}

class HiddenPauses {
 public:
  // Starts from the offsets that the last agent kept, so that a pause is seen across a restart.
  HiddenPauses(ViewHeader& view, Time now);

  [[nodiscard]] Time running_for(Time now) const { return now - started_at_; }
  // Call before the first `observe` on a link, with what the peer's clocks have read.
  void greet(MachineId peer, const Identity& identity, Time running_for, Time system_clock,
             Time wall_clock, Time now);
  // The peer's wall clock has been set since, which is no gain, and may take one back.
  void note_wall_clock(MachineId peer, const Identity& identity, Time system_clock, Time wall_clock,
                       Time now);

  // A peer has read `sent_at` from its system clock, before `now`. Returns the time that this
  // machine has missed, which the caller must add to its clock.
  Time observe(MachineId peer, const Identity& identity, Time sent_at, Time now);
  // The caller has done so.
  void note_made_up() {
    if (proven_ != 0) view_.proven_time.fetch_add(std::exchange(proven_, 0));
  }
  // The peer's system clock minus this machine's clock is between these two. `least` is from the
  // frame that has just been read.
  void bound(MachineId peer, Time least, Time most, Time now);
  // The most that the same difference can be by now, however late the peer's last word was, and
  // even after a pause too short to notice. `bound` must have been called for the peer.
  [[nodiscard]] Time most_ahead(MachineId peer, Time now) const;

  // Call at every turn. Returns the time of an overlap that nobody has cleared up, which the caller
  // must add to its clock.
  Time review(Time now);
  // Whether an overlap waits for that.
  [[nodiscard]] bool is_in_doubt() const;

 private:
  // One boot of a neighbour.
  struct Copy {
    ClockOffset offset;
    Time met_at = 0;
    Time spoke_at = kLongAgo;  // It was running then, or later.
    Time overshot = 0;  // What was made up by its word and not proven, since `offset` was set.
  };
  // A clone and its original take turns.
  struct Acquaintance {
    Copy present;
    Copy other;
  };
  // A boot's wall clock is ahead of where its predecessor's would be.
  struct Gain {
    std::uint64_t copy = 0;
    std::uint64_t replaced_copy = 0;
    Time replaced_met_at = 0;
    // If it was a pause, that came between these two.
    Time after = 0;
    Time before = 0;
    Time span = 0;
    Time wall_lead = 0;              // The least that the boot has told.
    Time overlap = 0;                // For how long both copies have run, if there was no pause.
    Time listened = 0;               // For a word of the replaced one.
    bool is_no_predecessor = false;  // It has run since that one was met.

    [[nodiscard]] bool has_overlap() const;
    // Any less is an ordinary error of a clock.
    [[nodiscard]] Time least_span() const;
  };

  Copy& turn_to(MachineId peer, const Identity& identity, Time now);
  Time count(Time missed, Time after, Time now);
  void show_gains();

  ViewHeader& view_;
  std::vector<Acquaintance> peers_;  // By machine. They outlast links, as a pause does.
  // The first word after a pause may have waited, and show only a part of it. So for a while the
  // offsets stay as they were, and any rise counts.
  Time settling_until_ = kLongAgo;
  Time proven_ = 0;  // Of what `observe` last returned.
  Time started_at_;
  Time reviewed_at_;
  bool has_heard_ = false;   // Since the last review.
  std::vector<Gain> gains_;  // Oldest first.
};

}  // namespace hearsay
