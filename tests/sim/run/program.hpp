// A user's program on one computer, under a supervisor that restarts it. It tells the judge all
// that it does and is told.
#pragma once

#include "sim/run/state_habits.hpp"
#include "sim/world/worker_process.hpp"

namespace hearsay::sim {

// What all of a run's programs go by.
struct Orders {
  Time send_gap = 0;
  // Each has at most one request under way to a peer, which answers it. So no later message can
  // free one that hangs.
  bool takes_turns = false;
  bool uses_side_tracks = false;
  bool sending = true;
  bool asking = true;
};

class Program {
 public:
  Program(Computer& computer, WorkerId worker, Judge& judge, const Orders& orders);

  [[nodiscard]] Computer& computer() const { return computer_; }
  [[nodiscard]] WorkerId worker() const { return worker_; }
  // Its computer is on, and the fleet file there has it.
  [[nodiscard]] bool belongs() const;
  [[nodiscard]] bool working() const { return life_ != nullptr && state_ == State::working; }

  // These three end the incarnation. The next starts `downtime` later.
  void kill(Time downtime);
  void close(Time patience, Time downtime);
  void drain(Time downtime);
  void pause(Time duration);
  // A pause that it announces.
  void be_busy(Time duration);
  // As an operator would, whatever the program is doing.
  void purge(WorkerId sender, Time age);
  [[nodiscard]] std::uint64_t unread();
  void stop_reading(Time duration) { reads_from_ = timeline_.now() + duration; }
  void ignore_outcomes(Time duration) { outcomes_from_ = timeline_.now() + duration; }
  // It sends each worker one more message, which soon expires. So no later one brings its
  // knowledge.
  void say_last_words();
  void flood(WorkerId peer, std::size_t count);
  void tick_fast(std::size_t count) { ticks_due_ += count; }
  void send_one(WorkerId peer) { replies_.push_back(peer); }
  // Ends all of the above.
  void heal();

 private:
  enum class State : std::uint8_t { working, draining, closing };

  // Drawn afresh for each incarnation.
  struct Habits {
    Confirm confirm = Confirm::one_at_a_time;
    std::uint64_t fatal_failure_rarity = 0;  // Of dying with word of a failure in hand.
    std::uint64_t rejection_rarity = 0;
    Time send_gap = kEndOfTime;
    std::uint64_t reply_rarity = 0;
    std::uint64_t query_rarity = 0;
    std::uint64_t tick_rarity = 0;
    std::size_t batch = 0;  // The most messages read at a time.
    std::optional<WorkerId> favourite;
    std::uint64_t expiry_rarity = 0;  // 0 if none of its messages expires.
    std::uint64_t urgent_rarity = 0;
    std::uint64_t late_reply_rarity = 0;
  };

  void step();
  bool open();
  void work();
  void read_messages();
  bool take_outcomes();
  void dismiss_failures();
  void dismiss_loss();
  void confirm_some();
  void reject_some();
  void send_due();
  void send_in_turn(WorkerId peer, std::size_t bytes, bool is_request);
  bool send(WorkerId peer, std::size_t bytes);
  bool post(WorkerId peer, std::size_t bytes, const Postage& postage);
  void answer_requests();
  void take_replies();
  void send_to_several(std::size_t bytes);
  void try_to_finish_closing();
  void end(bool closed);
  void wake_within(Time delay) { alarm_.ring_by(timeline_.now() + delay); }
  [[nodiscard]] Endpoint& endpoint() { return process_->endpoint(); }

  Computer& computer_;
  WorkerId worker_;
  Judge& judge_;
  const Orders& orders_;
  Timeline& timeline_;
  Random& random_;
  Alarm alarm_;

  std::optional<WorkerProcess> process_;
  Lifetime* life_ = nullptr;
  Habits habits_;
  std::optional<StateHabits> state_habits_;
  State state_ = State::working;
  std::vector<MessageId> unconfirmed_;
  std::vector<WorkerId> replies_;
  std::multimap<Time, MessageId> to_answer_;  // By when.
  std::vector<MessageId> open_requests_;
  std::map<WorkerId, MessageId> under_way_;  // By peer, while it takes turns.
  Ledger::Target flush_target_;
  WorkerId flood_peer_ = 0;
  std::size_t flood_left_ = 0;
  std::size_t ticks_due_ = 0;
  std::vector<Outcome> undismissed_;
  bool borrows_name_ = false;  // So it leaves what it inherits to its successor.
  unsigned outcomes_calls_ = 0;
  bool healed_ = false;

  // True times.
  Time runs_from_ = 0;
  Time busy_until_ = 0;
  Time reads_from_ = 0;
  Time outcomes_from_ = 0;
  std::optional<std::set<WorkerId>> last_words_for_;
  Time next_send_ = 0;
  Time close_by_ = 0;
  Time downtime_ = 0;
  From draining_ = From::any;
};

}  // namespace hearsay::sim
