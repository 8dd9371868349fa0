// Chains of calls. A worker calls another, which calls the next as soon as it has the message, and
// the last one replies to the first. So a chain of two hops is a request and its reply.
#pragma once

#include "bench/load/stage.hpp"
#include "bench/load/traffic.hpp"

namespace hearsay::bench {

// One worker's part in them. Chains visit only busy, healthy workers, so every one should finish.
class Chains {
 public:
  // The run must have started.
  Chains(const Stage& stage, WorkerId self);

  // When this worker starts its next chain, or `RunTime::max()`.
  [[nodiscard]] RunTime next_time() const { return next_time_; }
  // Counts that chain as started, and returns its first message.
  Send start();
  // For a message of a chain. Returns the next one, or counts the chain as finished.
  std::optional<Send> pass_on(Chain chain, RunTime now);

 private:
  Send next_message(Chain chain, RunTime intended);
  void draw_gap();

  const Stage& stage_;
  WorkerId self_;
  std::vector<WorkerId> members_;
  // Two, so that the times of the starts do not depend on what arrives.
  Random times_;
  Random callees_;
  RunTime next_time_{};
};

}  // namespace hearsay::bench
