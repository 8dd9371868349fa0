// When an agent may poll instead of sleeping.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/control/cpu_sample.hpp"

namespace hearsay::agent {

// A spin takes a whole core, which is past any `agent_cpu` below 100%. And a quota that it uses up
// stalls every message of the machine for tens of milliseconds, to save tens of microseconds.
class Spinning {
 public:
  // Whether the operator wants it to spin all the time.
  explicit Spinning(bool is_asked) : is_asked_(is_asked) {}

  [[nodiscard]] bool always() const { return is_asked_ && objection_.empty(); }
  // While a worker spins for a reply.
  [[nodiscard]] bool with_workers() const { return with_workers_; }

  // `cores` are those that it may run on. Gives a line for the log, if the operator's wish has just
  // been overruled.
  std::string_view review(const CpuSample& sample, unsigned cores,
                          std::optional<unsigned> agent_cpu) {
    const bool is_capped = agent_cpu.value_or(100) < 100;
    const bool is_under_quota = sample.cores < cores;
    with_workers_ = !is_capped && !is_under_quota;
    const std::string_view before = objection_;
    // An operator who asks has set a core aside, but the agent's other threads need time too.
    objection_ = is_capped ? "not spinning, since that would pass agent_cpu"
                 : is_under_quota && sample.cores < 2
                     ? "not spinning, since its control group has a quota of under two cores"
                     : "";
    return is_asked_ && objection_ != before ? objection_ : "";
  }

 private:
  bool is_asked_;
  bool with_workers_ = true;
  std::string_view objection_;
};

}  // namespace hearsay::agent
