// How a host learns when the run starts, what time it is, and when it may stop.
#pragma once

#include "bench/load/board.hpp"

namespace hearsay::bench {

enum class Progress : std::uint8_t {
  starting,
  opened,     // All of its workers have.
  connected,  // And its agents hear every machine.
  drained,    // All that its workers sent has an outcome.
};

class Link {
 public:
  explicit Link(Duration start_timeout) : start_by_(Clock::now() + start_timeout) {}
  virtual ~Link() = default;

  // A run that has not started by now never will.
  [[nodiscard]] bool overdue() const { return Clock::now() > start_by_; }

  // Makes the host's progress known, puts what it learns on the board, and returns at `until`.
  virtual void exchange(Progress progress, Board& board, Deadline until) = 0;

  // The same on every host of a run.
  [[nodiscard]] virtual std::uint64_t run() const { return 0; }
  // The most that this host's clock may have been off the leader's, at any time in the run.
  [[nodiscard]] virtual Duration clock_error() const { return {}; }
  // Those that the leader has noticed.
  [[nodiscard]] virtual std::vector<Outage> outages() const { return {}; }

 private:
  Deadline start_by_;
};

// For a host that has the whole fleet.
class SoloLink : public Link {
 public:
  using Link::Link;

  void exchange(Progress progress, Board& board, Deadline until) override;
};

}  // namespace hearsay::bench
