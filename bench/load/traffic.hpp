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
};

class Traffic {
 public:
  // The sends start at `from`. The plan and the roster must outlive this.
  Traffic(const Plan& plan, const Roster& roster, WorkerId self, RunTime from);

  // `RunTime::max()` for a worker that never sends.
  [[nodiscard]] RunTime next_time() const { return next_time_; }
  Send take();

 private:
  WorkerId draw_peer();
  WorkerId draw_receiver();
  std::uint32_t draw_size();
  void draw_gap();

  const Plan& plan_;
  const Roster& roster_;
  WorkerId self_;
  double rate_;
  double share_to_quiet_ = 0;
  Random random_;
  std::vector<WorkerId> peers_;  // Empty unless the pattern is `peers`.
  RunTime next_time_;
  std::uint32_t left_in_burst_ = 0;
};

}  // namespace hearsay::bench
