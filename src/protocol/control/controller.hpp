// Decides how much CPU the agent spends, and on what. Nothing else adapts to a shortage of CPU.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "protocol/common/budget.hpp"
#include "protocol/control/cpu_sample.hpp"
#include "protocol/tuning/network.hpp"

namespace hearsay {

// The classes of work, in the order in which a machine that is short of CPU sheds them.
enum class Work : std::uint8_t {
  rows,      // Other workers' rows.
  claims,    // Claims of holders and keepers, and the upkeep of routes and subscriptions.
  messages,  // Messages, with their differences, statuses and acknowledgements.
  life,      // Signs of life.
};

inline constexpr unsigned kMostHandicap = 3;

class Controller {
 public:
  explicit Controller(const CpuTuning& tuning);

  // ---- What to do.

  // 1, or the power of two by which this class is now done less often and costs more.
  [[nodiscard]] Time stretch(Work work) const { return stretch_[static_cast<std::size_t>(work)]; }
  [[nodiscard]] bool sheds(Work work) const { return stretch(work) != 1; }
  // How often to do periodic work. Also how long to wait for other machines to do it, since the
  // neighbours of a starved machine most likely share its host.
  [[nodiscard]] Time period(Work work, Time usual) const { return usual * stretch(work); }

  // Whether work that could be left undone may run now. Each class has one token bucket, of bytes.
  [[nodiscard]] bool allows(Work work, Time now) { return bucket(work).allows(now); }
  // Whether there is also enough for what is not urgent.
  [[nodiscard]] bool has_plenty(Work work, Time now) {
    return allows(work, now) && bucket(work).is_ample();
  }
  void spend(Work work, double bytes) {
    bucket(work).spend(bytes * static_cast<double>(stretch(work)));
  }

  // The frames a second that the agent can afford, with a wake-up counting as half of one.
  [[nodiscard]] double affordable_frames() const;
  // The frames a second that it may send even if it cannot afford them.
  [[nodiscard]] double assured_frames() const;
  [[nodiscard]] bool has_spare() const { return has_spare_ && !sheds(Work::claims); }

  // From 0 to `kMostHandicap`: how badly the agent is kept from running, and so would relay.
  [[nodiscard]] unsigned handicap() const { return handicap_; }

  // The time between two frames of a busy link, or 0 while frames are sent at once.
  [[nodiscard]] Time cycle() const { return cycle_; }
  void set_cycle(Time cycle) { cycle_ = cycle; }

  // ---- What it measures.

  // Until the first sample, the machine is taken to have these cores and none to spare.
  void assume_cores(double cores) { cores_ = cores; }
  // `cap` is the most cores that the agent should use, or 0 for no limit.
  void note_sample(const CpuSample& sample, double cap, Time now);
  // The least round trip of a typical link.
  void note_round_trip(Time round_trip) { round_trip_ = round_trip; }
  void note_frames(double frames) { frames_ += frames; }
  // A turn began this long after it was due.
  void note_lateness(Time late);
  // Call once a turn.
  void review(Time now);

 private:
  Budget& bucket(Work work) { return buckets_[static_cast<std::size_t>(work)]; }
  void shed(Time pressure);
  void review_handicap(double late_share, Time now);

  CpuTuning tuning_;
  std::array<Budget, 4> buckets_;
  std::array<Time, 4> stretch_{1, 1, 1, 1};
  Time cycle_ = 0;

  double cores_ = 1;
  double stolen_ = 0;  // In cores, over about a second.
  double frames_ = 0;  // Since the last sample, as is the next.
  Time longest_stall_ = 0;
  Time sampled_at_ = 0;
  Time throttled_until_ = 0;
  Time overloaded_until_ = 0;
  bool overloaded_ = false;
  Time round_trip_ = 0;
  bool has_spare_ = false;
  double by_machine_ = 0;         // The frames a second that the machine has room for,
  std::optional<double> by_cap_;  // and those that the agent's cap has.

  double late_share_ = 0;  // Over about a second.
  unsigned handicap_ = 0;
  Time handicapped_until_ = 0;

  Time window_began_ = 0;
  Time window_lateness_ = 0;
  int streak_ = 0;  // Of windows that were late if above 0, and of prompt ones if below.
};

}  // namespace hearsay
