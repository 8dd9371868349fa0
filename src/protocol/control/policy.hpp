// What the controller has decided, as of the last tick. Each part of an agent reads its own fields.
#pragma once

#include "protocol/common/budget.hpp"
#include "protocol/tuning/network.hpp"

namespace hearsay {

inline constexpr unsigned kMostHandicap = 3;

// How much less often one class of work is done, to save CPU.
struct Slowdown {
  // How often to do periodic work. Also how long to wait for other machines to do it, since the
  // neighbours of a starved machine most likely share its host.
  [[nodiscard]] Time period(Time usual) const { return usual * factor; }
  [[nodiscard]] bool is_shed() const { return factor != 1; }

  Time factor = 1;  // A power of two.
};

struct Policy {
  // The classes of work, in the order in which a machine that is short of CPU sheds them.
  Slowdown rows;      // Other workers' rows.
  Slowdown claims;    // Claims of holders and keepers, and the upkeep of routes and subscriptions.
  Slowdown messages;  // Messages, with their differences, statuses and acknowledgements.
  Slowdown life;      // Signs of life.

  // The agent is late for most of the time, so what it times says more of itself than of others.
  bool starved = false;
  // The share of the machine's CPU that was busy or withheld, from 0 to 1, over about a second.
  double pressure = 0;
  // From 0 to `kMostHandicap`: how badly it would relay, for want of CPU or a prompt network.
  unsigned handicap = 0;

  // The frames a second that the agent can afford, with a wake-up counting as half of one.
  double affordable_frames = 0;
  // Those that it may send even if it cannot afford them.
  double assured_frames = 0;
  bool has_spare_cpu = false;
  // It is starved, or throttled with hardly any time idle.
  bool is_short_of_cpu = false;
  // A woken worker would take a core from another thread, or the agent is at its cap. A large
  // machine has no CPU to spare for frames long before that.
  bool saves_wake_ups = false;
  // The time in which the agent can afford to wake one worker, or 0 if there is no need to count.
  Time time_per_wake_up = 0;
  // The time between two frames of a busy link, or 0 while frames are sent at once. The pacer sets
  // it from the above, as the load changes.
  Time cycle = 0;
  // The time in which each worker runs once, or 0 if they run as they like. `Rounds` sets it.
  Time round = 0;
};

// The bytes that one class may spend on work that could be left undone.
class WorkBudget {
 public:
  WorkBudget(const CpuTuning::Bucket& bucket, const Slowdown& slowdown)
      : budget_(bucket.per_second, bucket.burst), slowdown_(slowdown) {}

  [[nodiscard]] bool allows(Time now) { return budget_.allows(now); }
  // Whether there is also enough for what is not urgent.
  [[nodiscard]] bool has_plenty(Time now) { return allows(now) && budget_.is_ample(); }
  // Work that is being shed costs more.
  void spend(double bytes) { budget_.spend(bytes * static_cast<double>(slowdown_.factor)); }

 private:
  Budget budget_;
  const Slowdown& slowdown_;
};

struct WorkBudgets {
  WorkBudgets(const CpuTuning& tuning, const Policy& policy)
      : rows(tuning.rows, policy.rows), messages(tuning.messages, policy.messages) {}

  WorkBudget rows;
  WorkBudget messages;
};

}  // namespace hearsay
