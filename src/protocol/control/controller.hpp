// Measures how much CPU the agent gets, and decides how much it spends, and on what.
#pragma once

#include <optional>

#include "protocol/control/cpu_sample.hpp"
#include "protocol/control/held_level.hpp"
#include "protocol/control/policy.hpp"

namespace hearsay {

class Controller {
 public:
  explicit Controller(const CpuTuning& tuning) : tuning_(tuning) {}

  // Call once a tick. It leaves the cycle to the pacer.
  void publish(Policy& policy, Time now);

  // Until the first sample, the machine is taken to have these cores and none to spare.
  void assume_cores(double cores) { cores_ = cores; }
  // `cap` is the most cores that the agent should use, or 0 for no limit.
  void note_sample(const CpuSample& sample, double cap, Time now);
  // The least round trip of a typical link, and by how much a typical link now exceeds its least.
  void note_round_trip(Time round_trip, Time added_delay = 0) {
    round_trip_ = round_trip;
    added_delay_ = added_delay;
  }
  void note_frames(double frames) { frames_ += frames; }
  // A turn began this long after it was due.
  void note_lateness(Time late);

 private:
  [[nodiscard]] bool is_short_of_cpu() const;
  [[nodiscard]] bool saves_wake_ups() const;
  [[nodiscard]] Time time_per_wake_up() const;
  [[nodiscard]] double assured_frames() const;
  [[nodiscard]] double affordable_frames() const;
  void review(Time now);
  void review_handicap(double late_share, Time now);

  CpuTuning tuning_;
  Time slowdown_ = 1;  // Of claims. The other classes' follow from it.

  double cores_ = 1;
  double stolen_ = 0;  // In cores, over about a second, as are the next two.
  double busy_ = 0;
  double own_ = 0;
  double frames_ = 0;  // Since the last sample, as is the next.
  Time longest_stall_ = 0;
  Time sampled_at_ = 0;
  Time throttled_until_ = 0;
  HeldLevel overload_;  // 1 while frames are halved.
  Time round_trip_ = 0;
  Time added_delay_ = 0;
  bool has_spare_ = false;
  bool is_at_cap_ = false;
  double by_machine_ = 0;         // The frames a second that the machine has room for,
  std::optional<double> by_cap_;  // and those that the agent's cap has.

  double late_share_ = 0;  // Over about a second.
  HeldLevel handicap_;

  Time window_began_ = 0;
  Time window_lateness_ = 0;
  int streak_ = 0;  // Of windows that were late if above 0, and of prompt ones if below.
};

}  // namespace hearsay
