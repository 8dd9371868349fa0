// Bounds the frames that an agent sends. On small machines packets cost, and bytes hardly do.
//
// While frames are plentiful, each goes at once. Once they are scarce, the agent runs in slots on
// the fleet's clock and serves one dimension in each. Every machine serves the same dimension at
// the same moment, so a message crosses the grid in one cycle, and nobody waits for anybody.
#pragma once

#include "protocol/common/budget.hpp"
#include "protocol/common/context.hpp"

namespace hearsay {

class Pacer {
 public:
  Pacer(Context& context, unsigned cores);

  // Call once a turn. Returns the dimensions whose links may send now, as bits.
  unsigned open_dimensions();
  // A relayed segment that has just missed its slot would lose a whole cycle. Says whether its link
  // may send in this one, the next, which is worth a bounded number of frames.
  bool take_second_chance(unsigned dimension, unsigned open);
  void note_frame(std::size_t bytes);
  void note_received(std::size_t bytes);
  // Messages submitted and segments relayed: each would take a frame if it went at once.
  void note_demand(std::uint64_t count) { demand_ += count; }
  void note_lateness(Time late) { context_.cpu.note_lateness(late); }

  [[nodiscard]] bool batching() const { return batching_; }
  // A frame that is read at the next slot seems to have taken until then, whatever the clocks say.
  // So in one cycle of many, frames are read as they come, and show how far apart the clocks are.
  [[nodiscard]] bool is_timing_links() const;
  // How long a worker may be left asleep: little beside the wait for a slot.
  [[nodiscard]] Time patience() const {
    return batching_ ? std::min(slot_length() / 2, kMillisecond * context_.slowdown) : 0;
  }
  [[nodiscard]] Time next_slot() const { return next_slot_; }

 private:
  [[nodiscard]] double frames_per_second() const {
    return base_rate_ / static_cast<double>(context_.slowdown);
  }
  [[nodiscard]] unsigned slots() const;
  [[nodiscard]] Time slot_length() const;
  void start_batching();
  void review_batching();

  Context& context_;
  double base_rate_;

  // Sending at once.
  double burst_;
  double allowance_;
  Time refilled_at_ = 0;
  Time pressed_at_ = 0;  // When the allowance was last less than full.

  // Sending in slots.
  bool batching_ = false;
  Time next_slot_ = 0;
  Time reviewed_at_ = 0;
  unsigned reviews_ = 0;
  std::uint64_t demand_ = 0;
  std::uint64_t frames_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  Budget second_chances_;
};

}  // namespace hearsay
