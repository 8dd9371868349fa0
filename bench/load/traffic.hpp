// When one worker sends, to whom and how much. It depends on the seed alone, never on how the
// system under test is doing: the load is an open loop.
#pragma once

#include "bench/load/random.hpp"
#include "bench/load/roster.hpp"

namespace hearsay::bench {

inline constexpr std::uint32_t kLargePayload = 200'000;

struct Send {
  RunTime intended{};
  WorkerId peer = 0;
  std::uint32_t size = 0;
  bool wants_reply = false;
  std::optional<Chain> chain = {};
};

// The time to the next of these events. At a rate of 0 it is past any run's end.
Duration poisson_gap(Random& random, double per_second);

class Traffic {
 public:
  // The sends start at `from`. The plan and the roster must outlive this.
  Traffic(const Plan& plan, const Roster& roster, WorkerId self, RunTime from);

  // `RunTime::max()` for a worker that never sends.
  [[nodiscard]] RunTime next_time() const { return std::min(next_poisson_, next_on_clock_); }
  Send take();

 private:
  WorkerId draw_peer();
  WorkerId draw_receiver();
  std::uint32_t draw_size();
  [[nodiscard]] double rate_at(RunTime time) const;
  void draw_gap();
  void advance_clock();

  const Plan& plan_;
  const Roster& roster_;
  WorkerId self_;
  double rate_;
  double share_to_quiet_ = 0;
  Random random_;
  std::vector<WorkerId> peers_;  // Empty unless the pattern is `peers`.
  RunTime next_poisson_;
  std::uint32_t left_in_burst_ = 0;
  RunTime next_on_clock_ = RunTime::max();
  double owed_on_clock_ = 0;  // Messages, up to `next_on_clock_`.
};

}  // namespace hearsay::bench
