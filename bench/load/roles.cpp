#include "bench/load/roles.hpp"

#include <sys/prctl.h>

#include <thread>

#include "bench/load/chains.hpp"
#include "bench/load/courier.hpp"
#include "bench/load/threaded_stream.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

// Messages handled in a row before the other direction, or the clock, gets a turn.
constexpr int kBatch = 64;
// Longer than the pause that must not be listed.
constexpr Duration kHeldUp = 400ms;
constexpr std::uint64_t kTickStream = 1U << 23;

class Player {
 public:
  Player(Stage& stage, Endpoint& endpoint, WorkerId self, RunTime from, RunTime called_at)
      : stage_(stage),
        board_(stage.board),
        endpoint_(endpoint),
        self_(self),
        courier_(stage, endpoint, self),
        traffic_(stage.plan, stage.roster, self, from),
        chains_(stage, self),
        tick_random_(stage.plan.seed, kTickStream + self),
        next_tick_(from + poisson_gap(tick_random_, stage.plan.tick_rate)),
        received_at_(called_at),
        awaits_first_(from > 0s) {}

  void play() {
    const bool source = self_ == stage_.roster.source;
    const bool sink = self_ == stage_.roster.sink;
    // Once it has made up the sends that it owes, nothing would show that it began late.
    note_if_held_up();
    switch (stage_.plan.test) {
      case Workload::load:
        carry_load();
        break;
      case Workload::stream:
        if (self_ < stage_.plan.senders) pour_stream();
        if (std::ranges::count(stream_receivers(), self_) > 0) count_stream();
        break;
      case Workload::pingpong:
        if (source) ping();
        if (sink) pong();
        break;
      case Workload::backlog:
        if (source) fill_backlog();
        if (sink) drain_backlog();
        carry_load();
        break;
    }
    courier_.done_sending();
    while (!is_over()) receive(RunTime::max());
    courier_.close();
  }

 private:
  [[nodiscard]] bool is_over() const { return board_.finished() || board_.slot(self_).must_close; }
  [[nodiscard]] bool running() const { return courier_.now() < board_.end(); }
  [[nodiscard]] RunTime warmup_end() const { return std::chrono::seconds(stage_.plan.warmup); }
  [[nodiscard]] RunTime next_time() const {
    return std::min(traffic_.next_time(), chains_.next_time());
  }
  Send take_send() {
    return chains_.next_time() < traffic_.next_time() ? chains_.start() : traffic_.take();
  }
  [[nodiscard]] bool send_is_due() const {
    return next_time() <= courier_.now() && next_time() < board_.end();
  }
  [[nodiscard]] std::vector<WorkerId> stream_receivers() const {
    const std::vector<WorkerId> workers = all_workers(stage_.plan);
    return {workers.end() - stage_.plan.receivers, workers.end()};
  }
  [[nodiscard]] Send closed_loop_send(WorkerId peer) const {
    constexpr std::uint32_t kTypicalPayload = 256;
    return {courier_.now(), peer, stage_.plan.payload.value_or(kTypicalPayload)};
  }

  [[nodiscard]] bool is_from_afar(WorkerId sender) const {
    const Fault* fault = stage_.roster.fault_of(self_);
    const auto& machine_of = stage_.plan.machine_of;
    return sender < machine_of.size() && !stage_.faulted(sender) &&
           machine_of[sender] !=
               (fault != nullptr && fault->moves_to ? *fault->moves_to : machine_of[self_]);
  }

  // A worker that its host did not run really was stalled, and it is no false flag to say so.
  void note_if_held_up(RunTime until) {
    const RunTime now = courier_.now();
    const RunTime due = std::max(std::exchange(received_at_, now), until);
    if (due > now - kHeldUp) return;
    board_.write({.kind = Note::Kind::held_up,
                  .subject = self_,
                  .time = now,
                  .value = static_cast<std::uint64_t>(Duration(now - due).count())});
  }

  void note_if_held_up() {
    courier_.read_clock();
    note_if_held_up(RunTime::min());
  }

  std::optional<Arrival> receive(RunTime until) {
    courier_.do_chores();
    const auto arrival = courier_.receive(until);
    note_if_held_up(until);
    if (awaits_first_ && arrival && is_from_afar(arrival->sender)) {
      awaits_first_ = false;
      board_.write({.kind = Note::Kind::first_heard, .subject = self_, .time = board_.now()});
    }
    if (arrival && arrival->wants_reply && running()) {
      courier_.offer({courier_.now(), arrival->sender, arrival->size});
    }
    if (arrival && arrival->chain) {
      const auto next = chains_.pass_on(*arrival->chain, courier_.now());
      if (next && running()) courier_.offer(*next);
    }
    return arrival;
  }

  // One turn of the open loop: sends what is due, then receives until the next send or `until`.
  void take_turn(RunTime until) {
    for (; next_tick_ <= courier_.now(); courier_.tick())
      next_tick_ += poisson_gap(tick_random_, stage_.plan.tick_rate);
    for (int sends = 0; sends < kBatch && send_is_due(); ++sends) courier_.offer(take_send());
    const RunTime next = std::min(next_time(), until);
    // A worker that has fallen behind must still keep up with its queue, which may fill 15 times
    // as fast as it sends.
    int overtime = next <= courier_.now() ? 16 * kBatch : 0;
    while (receive(next) && (courier_.now() < next || --overtime > 0)) {
    }
  }

  void carry_load() {
    while ((running() || send_is_due()) && !is_over()) take_turn(board_.end());
    note_if_held_up();  // The run may have finished meanwhile.
    if (board_.slot(self_).must_close) return;
    // A worker that never caught up must not look better for it.
    while (next_time() < board_.end()) {
      const Send send = take_send();
      courier_.recorder().refused(send.peer, send.intended);
    }
  }

  void pour_stream() {
    while (courier_.now() < 0s) receive(0s);
    if (stage_.plan.threads > 1) return pour_stream_from_threads();
    if (stage_.plan.receivers > 1) return pour_stream_to_all();
    while (courier_.read_clock() < board_.end()) {
      const Send send = closed_loop_send(stage_.roster.sink);
      const Deadline deadline = board_.deadline(send.intended + 100ms);
      for (int sends = 0; sends < kBatch && courier_.send(send, sends == 0, deadline); ++sends) {
      }
      courier_.do_chores();
    }
  }

  void pour_stream_from_threads() {
    const WorkerId sink = stage_.roster.sink;
    RunTime second = 0s;
    for (const std::uint64_t count : pour_from_threads(stage_, endpoint_, self_, sink)) {
      courier_.sent_by_threads(sink, second, count);
      second += 1s;
    }
    courier_.read_clock();
  }

  void pour_stream_to_all() {
    const std::vector<WorkerId> receivers = stream_receivers();
    while (courier_.read_clock() < board_.end()) {
      const Send send = closed_loop_send(stage_.roster.sink);
      for (int sends = 0; sends < kBatch; ++sends)
        courier_.send_to_all(receivers, send, sends == 0);
      courier_.do_chores();
    }
  }

  // By the time of arrival, so that what piles up in buffers does not count as carried.
  void count_stream() {
    std::uint64_t count = 0;
    while (courier_.read_clock() < board_.end()) {
      const bool counts = courier_.now() >= warmup_end();
      for (int taken = 0; taken < kBatch && receive(board_.end()); ++taken) count += counts ? 1 : 0;
    }
    board_.write({.kind = Note::Kind::streamed, .value = count});
  }

  void ping() {
    while (courier_.now() < 0s) receive(0s);
    while (courier_.read_clock() < board_.end()) {
      const Send send = closed_loop_send(stage_.roster.sink);
      if (!courier_.send(send, false, board_.deadline(board_.end()))) continue;
      while (!receive(RunTime::max())) {
        if (board_.finished()) return;
      }
      courier_.recorder().waited(send.peer, send.intended, courier_.read_clock() - send.intended);
    }
  }

  void pong() {
    // The last ping may arrive after the end, and its sender is waiting for the answer.
    while (courier_.now() < board_.end() + 500ms) {
      if (!receive(RunTime::max())) continue;
      courier_.read_clock();
      const Send send = closed_loop_send(stage_.roster.source);
      if (!courier_.send(send, false)) courier_.recorder().refused(send.peer, send.intended);
    }
  }

  // The source keeps up its ordinary load meanwhile.
  void fill_backlog() {
    while (courier_.now() < warmup_end() + kBacklogBaseline) take_turn(RunTime::max());
    for (std::uint64_t left = stage_.plan.backlog; left > 0 && running();) {
      const Send send = closed_loop_send(stage_.roster.sink);
      int sends = 0;
      for (; sends < kBatch && left > 0 && courier_.send(send, false); ++sends) --left;
      take_turn(courier_.now() + (sends == kBatch ? 0us : 200us));
    }
  }

  void drain_backlog() {
    constexpr Duration kStuckAfter = 5s;  // At the quota, or on a full disk.
    courier_.publish_state();
    std::uint64_t peak = 0;
    RunTime last_growth = warmup_end() + kBacklogBaseline;
    while (peak < stage_.plan.backlog && courier_.read_clock() < last_growth + kStuckAfter) {
      std::this_thread::sleep_for(10ms);
      const std::uint64_t unread = endpoint_.unread();
      if (unread > peak) last_growth = courier_.now();
      peak = std::max(peak, unread);
    }
    board_.write({.kind = Note::Kind::backlog_full, .time = courier_.read_clock(), .value = peak});

    std::uint64_t drained = 0;
    while (drained < stage_.plan.backlog && running()) {
      if (receive(board_.end()) && ++drained % kBatch == 0) courier_.read_clock();
    }
    board_.write(
        {.kind = Note::Kind::backlog_drained, .time = courier_.read_clock(), .value = drained});
    board_.end_soon();
  }

  Stage& stage_;
  Board& board_;
  Endpoint& endpoint_;
  WorkerId self_;
  Courier courier_;
  Traffic traffic_;
  Chains chains_;
  Random tick_random_;
  RunTime next_tick_;
  RunTime received_at_;  // When `receive` last returned, or the last call before the start.
  bool awaits_first_;
};

}  // namespace

void play_role(Stage& stage, Endpoint& endpoint, WorkerId self) {
  // A slack of 0 would mean the default.
  const auto slack_ns = std::max(1UL, stage.plan.send_slack_us * 1000UL);
  if (prctl(PR_SET_TIMERSLACK, slack_ns) < 0) throw_errno("cannot set the timer slack");

  if (stage.board.slot(self).opened.exchange(true)) {
    stage.board.write({.kind = Note::Kind::reopened,
                       .subject = self,
                       .time = stage.board.now(),
                       .stamp = endpoint.knows(self)});
  }
  Clock::time_point called_at = Clock::now();
  while (!stage.board.started()) {
    if (stage.board.finished()) return;
    called_at = Clock::now();
    endpoint.outcomes();  // Shows life.
    std::this_thread::sleep_for(100ms);
  }
  // A worker that joins late, or is started again, does not owe the sends that it missed.
  const RunTime from = stage.faulted(self) ? std::max(stage.board.now(), RunTime(0)) : 0s;
  Player(stage, endpoint, self, from, called_at - stage.board.deadline(0s)).play();
}

}  // namespace hearsay::bench
