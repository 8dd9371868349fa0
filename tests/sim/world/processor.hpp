// The CPU that an agent gets, and how long its work keeps it from its next turn.
#pragma once

#include <algorithm>
#include <ctime>
#include <optional>

#include "base/metrics.hpp"
#include "base/time.hpp"
#include "sim/world/turn_check.hpp"

namespace hearsay::sim {

class Processor {
 public:
  void begin_turn(const Metrics& before) {
    before_ = before;
    began_at_ = measures ? real_time() : 0;
    check.begin();
  }
  // Runs only while the agent works. `so_far` has its figures at this point of the turn.
  Time clock(const Metrics& so_far) {
    if (!before_) return taken_;
    const Time services = time_of_services(so_far);
    const Time all = services + (thousandths != 0 ? work_until(so_far) * 1000 / thousandths : 0);
    check.note_reading(all, services);
    return taken_ + all;
  }
  void end_turn(const Metrics& after, Time now) {
    const Time work = work_until(after);
    taken_ = clock(after);
    before_.reset();
    if (!measures) check.end();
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
  TurnCheck check;
  Time slowness_percent = 100;
  Time message_weight = 1;  // How many messages each stands for.
  Time look_time = 100;     // As in `Turn::Share::note_looks`.
  Time used = 0;            // By all turns so far.
  Time withheld = 0;        // How long they waited for the core.

 private:
  // It ends their shares, but holds up no turn.
  [[nodiscard]] Time time_of_services(const Metrics& after) const {
    return measures ? 0
                    : look_time * static_cast<Time>(after.service_looks - before_->service_looks);
  }
  // The costs are roughly those of a real agent on a small virtual machine.
  [[nodiscard]] Time work_until(const Metrics& after) const {
    const auto rise = [&](std::uint64_t Metrics::*figure) {
      return before_ ? static_cast<Time>(after.*figure - (*before_).*figure) : 0;
    };
    const Time messages = rise(&Metrics::messages_sent) + rise(&Metrics::messages_resent) +
                          rise(&Metrics::messages_accepted) + rise(&Metrics::messages_repeated);
    const Time system = 10 * kMicrosecond + 15 * kMicrosecond * rise(&Metrics::frames_sent) +
                        10 * kMicrosecond * rise(&Metrics::frames_received) +
                        2 * rise(&Metrics::bytes_sent);
    const Time own = measures ? real_time() - began_at_
                              : message_weight * (3 * kMicrosecond * messages +
                                                  500 * rise(&Metrics::segments_relayed));
    return (system + own) * slowness_percent / 100;
  }
  static Time real_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  }

  std::optional<Metrics> before_;  // Only during a turn.
  Time began_at_ = 0;
  Time taken_ = 0;
  Time busy_until_ = 0;
};

}  // namespace hearsay::sim
