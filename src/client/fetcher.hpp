// Fetches the state of some workers through desks that the caller holds. No I/O and no waiting.
#pragma once

#include <deque>
#include <hearsay/state.hpp>

#include "ipc/desks.hpp"

namespace hearsay {

class Fetcher {
 public:
  Fetcher(Desks desks, std::span<const WorkerId> subjects, Incarnation incarnation)
      : desks_(desks),
        waiting_(subjects.begin(), subjects.end()),
        incarnation_(incarnation),
        left_(subjects.size()),
        closings_(desks.header().closings.load()) {}

  // The caller must hold the desk's lock until this is gone.
  void add_desk(std::size_t index) { held_.push_back({.index = index}); }
  // Whether another desk would have work.
  [[nodiscard]] bool wants_desk() const { return held_.size() < std::min(left_, waiting_.size()); }

  // The next state that has come, if any. To sleep: read the header's `futex`, then call this.
  std::optional<State> poll();
  // Whether the calls since the last time need the agent's bell rung.
  [[nodiscard]] bool take_ring() { return std::exchange(ring_, false); }
  [[nodiscard]] std::size_t left() const { return left_; }
  // The agent has taken desks away, so nothing more comes: begin again with `unanswered`.
  [[nodiscard]] bool is_void() const { return desks_.header().closings.load() != closings_; }
  // The subjects that have not had their turn.
  [[nodiscard]] std::vector<WorkerId> unanswered() const;

 private:
  struct Held {
    std::size_t index = 0;
    std::uint64_t ticket = 0;
    std::uint64_t open = 0;  // A bit for each place of the batch whose reply has not been read.
    std::size_t answers = 0;
    Batch batch{};
  };

  void post(Held& held);
  std::optional<State> read(Held& held);

  Desks desks_;
  std::deque<WorkerId> waiting_;
  Incarnation incarnation_;
  std::size_t left_;
  std::uint32_t closings_;
  std::vector<Held> held_;
  std::size_t batch_limit_ = kBatchSubjects;
  bool ring_ = false;
};

// What `fetch` makes of its subject's entry.
Result<State> require_version(State state);

}  // namespace hearsay
