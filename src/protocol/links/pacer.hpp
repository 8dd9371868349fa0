// Keeps an agent's frames and wake-ups within what the controller can afford. On small machines
// packets cost, and bytes hardly do.
//
// While frames are plentiful, each goes at once. Once they are scarce, the agent runs in slots on
// the fleet's clock, as short as it can afford, and serves one dimension in each. Machines serve
// the same dimension at the same moment, so a message makes a hop a slot, and nobody waits for
// anybody.
#pragma once

#include "protocol/control/controller.hpp"
#include "protocol/links/link.hpp"

namespace hearsay {

class Pacer {
 public:
  Pacer(MachineContext& context, Controller& controller);

  // Call at the start of each turn. `direct_links` are those outside the grid that are in use.
  void begin_turn(std::size_t direct_links);
  // When the link may send what it has: now, later, or in a later slot, which is `kEndOfTime`.
  [[nodiscard]] Time send_time(const Link& link) const;

  void note_frame(std::size_t bytes);
  void note_received(std::size_t bytes);
  // Messages submitted and segments relayed: each would take a frame if it went at once.
  void note_demand(std::uint64_t count) { window_.departures.add(static_cast<double>(count)); }
  void note_arrival() { window_.arrivals.add(1); }

  [[nodiscard]] bool batching() const { return slot_ != 0; }
  // Such a turn sends nothing, and only hands over what has arrived.
  [[nodiscard]] bool is_between_slots() const { return open_ == 0; }
  // Whether the turn takes and writes this machine's own messages.
  [[nodiscard]] bool is_serving() const { return open_ != 0 && look_ != Look::second; }
  // Call once it has. If this is true, the frames leave in another turn, which must come at once.
  // What has arrived meanwhile then still meets the slot, and does not wait for up to a cycle.
  [[nodiscard]] bool looks_again();
  // The dimension that sends first what is queued now.
  [[nodiscard]] unsigned leading_dimension() const { return leading_; }
  // While batching, when the next turn is due.
  [[nodiscard]] Time next_turn() const;
  // Call once a turn's frames have left.
  void end_turn();
  // A frame that is read at the next slot seems to have taken until then, whatever the clocks say.
  // So in one cycle of many, frames are read as they come, and show how far apart the clocks are.
  [[nodiscard]] bool is_timing_links() const;

 private:
  enum class Look : std::uint8_t { first, owed, second };

  struct Tally {
    void add(double count) {
      total += count;
      in_turn += count;
    }
    void end_turn() { shared += std::max(std::exchange(in_turn, 0) - 1, 0.0); }
    // Traffic that waits for its replies comes one at a time, however long the turns are apart.
    [[nodiscard]] bool shares_turns(double least, double excused = 0) const {
      return shared - excused > least * total;
    }

    double total = 0;
    double shared = 0;  // Those that were not the first of their turn.
    double in_turn = 0;
  };
  // The traffic since the last review.
  struct Window {
    Time began = 0;
    Tally departures;
    Tally arrivals;
    double spent = 0;  // Frames and wake-ups.
    std::uint64_t frames = 0;
    std::uint64_t sending_turns = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  [[nodiscard]] unsigned dimensions() const { return context_.topology.dimensions(); }
  [[nodiscard]] double rate_at_once() const;
  [[nodiscard]] double per_second(double count) const;
  [[nodiscard]] double links_per_dimension() const;
  // A second, with wake-ups.
  [[nodiscard]] double expected_frames(Time slot) const;
  [[nodiscard]] Time shortest_slot() const;
  [[nodiscard]] Time affordable_slot() const;
  [[nodiscard]] bool gains_by_slots() const;
  // When in a slot its links are read again, or 0.
  [[nodiscard]] Time read_after() const;
  void spend(double frames);
  void credit(std::size_t bytes);
  void count_links();
  void review_at_once();
  void review_slots();
  void open_slots();

  MachineContext& context_;
  Controller& controller_;
  const PaceTuning& tuning_;
  Window window_;
  std::size_t direct_links_ = 0;
  unsigned open_ = ~0U;  // The dimensions that may send in this turn, as bits.
  unsigned leading_ = 0;
  Time sent_at_ = 0;
  bool has_many_links_ = false;  // With no CPU to spare, it sends on about three or more a turn.

  // Sending at once, from a token bucket.
  double burst_;
  double tokens_;
  Time refilled_at_ = 0;
  Time pressed_at_ = 0;  // When the bucket was last far from full.

  // Sending in slots.
  Time slot_ = 0;
  Time next_slot_ = 0;
  Time read_at_ = 0;
  Look look_ = Look::first;
  unsigned reviews_ = 0;
};

}  // namespace hearsay
