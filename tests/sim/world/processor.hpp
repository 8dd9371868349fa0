// The CPU that an agent gets, and how long its work keeps it from its next turn.
#pragma once

#include <algorithm>
#include <ctime>

#include "base/metrics.hpp"
#include "base/time.hpp"

namespace hearsay::sim {

class Processor {
 public:
  void begin_turn() { began_at_ = measures ? real_time() : 0; }
  // Charges a turn that took the agent's figures from `before` to `after`. The costs are roughly
  // those of a real agent on a small virtual machine.
  void charge(const Metrics& before, const Metrics& after, Time now) {
    const auto rise = [&](std::uint64_t Metrics::*figure) {
      return static_cast<Time>(after.*figure - before.*figure);
    };
    const Time messages = rise(&Metrics::messages_sent) + rise(&Metrics::messages_resent) +
                          rise(&Metrics::messages_accepted) + rise(&Metrics::messages_repeated);
    const Time system = 10 * kMicrosecond + 15 * kMicrosecond * rise(&Metrics::frames_sent) +
                        10 * kMicrosecond * rise(&Metrics::frames_received) +
                        2 * rise(&Metrics::bytes_sent);
    const Time own = measures ? real_time() - began_at_
                              : message_weight * (3 * kMicrosecond * messages +
                                                  500 * rise(&Metrics::segments_relayed));
    const Time work = (system + own) * slowness_percent / 100;
    used += work;
    if (thousandths == 0) return;
    const Time taken = work * 1000 / thousandths;
    withheld += std::max<Time>(0, taken - work);
    busy_until_ = now + taken;
  }
  // The rest of a dead agent's turn must not hold up its successor.
  void abandon_turn() { busy_until_ = 0; }
  // In true time.
  [[nodiscard]] Time busy_until() const { return busy_until_; }

  std::int64_t thousandths = 0;  // Of a core. At 0, turns take no time at all.
  // Charges the CPU time that the agent's code really took, and so sees costs that no counter
  // shows. Runs then differ, so it is for experiments and never for tests. See
  // journal/one-verdict-for-a-link.md.
  bool measures = false;
  Time slowness_percent = 100;
  Time message_weight = 1;  // How many messages each stands for.
  Time used = 0;            // By all turns so far.
  Time withheld = 0;        // How long they waited for the core.

 private:
  static Time real_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  }

  Time began_at_ = 0;
  Time busy_until_ = 0;
};

}  // namespace hearsay::sim
