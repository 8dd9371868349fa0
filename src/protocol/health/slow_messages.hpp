// Tells lasting slowness from a passing stall, and leaves it with the residents for their health
// reports.
#pragma once

#include "protocol/health/wait_samples.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

Holdup longest_holdup(const ByStage<Time>& stages);

class SlowMessages {
 public:
  SlowMessages(const Context& context, const Residents& residents)
      : context_(context), residents_(residents) {}

  // Of a sample that has been read.
  void note(const WaitSample& sample, Time wait);
  void tick();

 private:
  // The slow samples with one holdup: of one receiver if it is the receiver's, and else of all.
  struct Run {
    SlownessRecord example;
    WorkerId receiver = 0;
    double votes = 0;  // By which the example's machine leads the others.
    double messages = 0;
    double waits = 0;
    unsigned samples = 0;
    Time first_at = 0;
    Time last_at = 0;
  };

  void report(const Run& run);

  const Context& context_;
  const Residents& residents_;
  std::vector<Run> runs_;
  Time reported_at_ = 0;
};

}  // namespace hearsay
