// When the workers of a busy machine run.
//
// Sleeping and waking cost a worker several times as much as a message. So while the agent sends in
// slots, workers share their timers, and one whose timer is near is left asleep.
//
// A machine that is short of CPU has rounds, of one slot or more. Its workers run once in each,
// just after the agent has queued their arrivals, and just before it takes their messages:
//
//    slot                               read    workers   slot
//     | send | .. frames on their way .. | queue | ...... | take, send |
//
// With CPU to spare that only adds to every wait. journal/rounds.md has the trials.
#pragma once

#include "protocol/common/machine_context.hpp"
#include "protocol/control/held_level.hpp"

namespace hearsay {

// Who may be left asleep in this turn, though something has come for it.
struct Waking {
  // One whose own timer ends its sleep by then,
  Time timer_by = 0;
  // or by then, if it has only ordinary messages.
  Time ordinary_timer_by = 0;
  // Those also wait for the next round if it has been woken since then.
  Time woken_since = kEndOfTime;
};

class Rounds {
 public:
  explicit Rounds(const MachineContext& context)
      : context_(context), tuning_(context.tuning.network.pace) {}

  // Call each tick, with the machine's workers, those that had anything to wake for since the last,
  // and the messages that have ever been sent and received.
  void review(std::size_t all, std::size_t busy, std::uint64_t messages);
  // Call each time that arrivals have been queued.
  Waking waking();

  // 0 if there are none.
  [[nodiscard]] Time length() const;
  // Workers may put off their deadlines to a multiple of this, on a clock that is `lead` ahead.
  [[nodiscard]] Time grain() const;
  [[nodiscard]] Time lead() const;
  // When those who wait for the next round are to be woken, or `kEndOfTime`.
  [[nodiscard]] Time next_due() const { return length() != 0 ? ends_at_ : kEndOfTime; }

 private:
  [[nodiscard]] Time slot() const { return context_.policy.cycle / context_.topology.dimensions(); }
  // Workers take too long to run for their place in a shorter slot to matter.
  [[nodiscard]] bool follows_slots() const { return slot() >= tuning_.rounds_from; }
  [[nodiscard]] Time usual_grain() const;

  const MachineContext& context_;
  const PaceTuning& tuning_;
  HeldLevel crowding_;   // The doublings of the finest grain that give the next.
  Time affordable_ = 0;  // The least time in which all busy workers can wake once, if it matters.
  std::uint64_t messages_ = 0;
  Time reviewed_at_ = 0;
  Time began_at_ = 0;
  Time ends_at_ = 0;
};

}  // namespace hearsay
