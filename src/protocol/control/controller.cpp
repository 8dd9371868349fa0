#include "protocol/control/controller.hpp"

#include <utility>

namespace hearsay {
namespace {

constexpr Time kMostSlowdown = 16;
constexpr double kMostExcused = 0.3;
constexpr double kFewestFrames = 50;

}  // namespace

void Controller::publish(Policy& policy, Time now) {
  review(now);
  const Time half = std::max<Time>(1, slowdown_ / 2);
  policy = {.rows = {slowdown_ * half},
            .claims = {slowdown_},
            .messages = {half},
            // At most halved, which still shows life well within a second.
            .life = {slowdown_ >= 8 ? 2 : 1},
            .starved = slowdown_ != 1,
            .pressure = std::min(1.0, (busy_ + stolen_) / cores_),
            .handicap = handicap_.level(),
            .affordable_frames = affordable_frames(),
            .assured_frames = assured_frames(),
            .has_spare_cpu = has_spare_ && slowdown_ == 1,
            .is_short_of_cpu = is_short_of_cpu(),
            .saves_wake_ups = saves_wake_ups(),
            .time_per_wake_up = time_per_wake_up(),
            .cycle = policy.cycle,
            .round = policy.round};
}

bool Controller::is_short_of_cpu() const { return slowdown_ != 1 || overload_.level() != 0; }

bool Controller::saves_wake_ups() const {
  if (is_short_of_cpu() || is_at_cap_) return true;
  return !has_spare_ && cores_ - busy_ - stolen_ <= tuning_.idle_cores_for_wake_ups;
}

Time Controller::time_per_wake_up() const {
  const double used = slowdown_ != 1 ? 1 : std::max((busy_ + stolen_) / cores_, own_);
  const double strain = (used - tuning_.easy_share) / (tuning_.strained_share - tuning_.easy_share);
  const double rate = std::min(tuning_.wake_ups_per_core * cores_, tuning_.most_wake_ups);
  return static_cast<Time>(std::clamp(strain, 0.0, 1.0) * kSecond / rate);
}

double Controller::assured_frames() const {
  // A machine whose slots are longer than the fleet's is out of step with every way that it is on.
  // So stolen time alone saves no frames: an agent that is late skips slots by itself.
  const double cores = overload_.level() != 0 ? cores_ / 2 : cores_;
  const double usual = std::min(tuning_.frames_per_core * cores, tuning_.most_assured_frames);
  return std::min(usual / static_cast<double>(slowdown_), by_cap_.value_or(usual));
}

double Controller::affordable_frames() const {
  if (slowdown_ != 1) return assured_frames();
  const double useful =
      tuning_.frames_per_round_trip / seconds_in(std::max(round_trip_, kMicrosecond));
  return std::max(assured_frames(), std::min({by_machine_, by_cap_.value_or(useful), useful}));
}

// What a frame costs cannot be measured alone, since much of it is in the kernel or the hypervisor.
// It is taken as a share of the whole machine's busy time, so that agents which share a machine
// each take only their part of a step.
void Controller::note_sample(const CpuSample& sample, double cap, Time now) {
  const Time elapsed = now - std::exchange(sampled_at_, now);
  const double rate = std::exchange(frames_, 0) / seconds_in(std::max(elapsed, kMillisecond));
  cores_ = sample.cores;
  busy_ += (sample.busy - busy_) / 5;
  own_ += (sample.own - own_) / 5;
  stolen_ += (sample.stolen - stolen_) / 5;
  if (std::exchange(longest_stall_, 0) >= tuning_.throttling_stall &&
      sample.stolen > tuning_.stolen_share * cores_) {
    throttled_until_ = now + tuning_.throttle_memory;
  }
  // Halving the frames saves about a seventh of the busy time. It adds half to every wait, so one
  // busy sample is not reason enough.
  const bool overloaded =
      now < throttled_until_ && busy_ + stolen_ > cores_ - tuning_.least_idle_cores;
  overload_.follow(overloaded ? 1 : 0, now, tuning_);
  const double share = now < throttled_until_ ? tuning_.throttled_busy_share : tuning_.busy_share;
  const double limit = std::min(share * cores_, cores_ - 1) - share * sample.stolen;
  const double cost = std::max(tuning_.frame_share * sample.busy / std::max(rate, assured_frames()),
                               seconds_in(tuning_.cheapest_frame));
  // Idle cores are of no use to an agent whose one thread is full.
  const double by_thread =
      std::max(rate, assured_frames()) * tuning_.own_share / std::max(sample.own, 0.001);
  const double room = std::clamp(rate + (limit - sample.busy) / cost, 0.0, by_thread);
  // A sample is a few ticks of the kernel's clock, and so is noisy.
  by_machine_ = (std::min(by_machine_, 2 * room) + room) / 2;
  by_cap_ = std::nullopt;
  if (cap > 0) by_cap_ = std::max(rate * cap / std::max(sample.own, cap / 64), kFewestFrames);
  is_at_cap_ = cap != 0 && sample.own >= cap;
  has_spare_ = by_machine_ > assured_frames() && !is_at_cap_;
}

// One long stall says little, so each counts for only so much.
void Controller::note_lateness(Time late) {
  longest_stall_ = std::max(longest_stall_, late);
  if (late > 2 * kMillisecond) window_lateness_ += std::min(late, tuning_.lateness_window / 2);
}

void Controller::review_handicap(double late_share, Time now) {
  late_share_ += (late_share - late_share_) / 4;
  const double lost = std::max(late_share_, stolen_ / cores_);
  const double trouble = std::max(lost / tuning_.handicap_share,
                                  seconds_in(added_delay_) / seconds_in(tuning_.handicap_delay));
  unsigned level = 0;
  while (level < kMostHandicap && trouble >= (1U << level)) ++level;
  handicap_.follow(level, now, tuning_);
}

// Only a machine that is late most of the time sheds work: a slow relay delays everybody.
void Controller::review(Time now) {
  const Time elapsed = now - window_began_;
  if (elapsed < tuning_.lateness_window) return;
  const Time lateness = std::exchange(window_lateness_, 0);
  window_began_ = now;
  const double late_share = std::min(1.0, seconds_in(lateness) / seconds_in(elapsed));
  review_handicap(late_share, now);
  // Shedding gives little back of what the host takes. But a quota takes time in the same way.
  const double late = late_share - std::min(stolen_ / cores_, kMostExcused);
  streak_ = late > 0.5 ? std::max(streak_, 0) + 1 : late < 0.33 ? std::min(streak_, 0) - 1 : 0;
  // While it hardly runs, its backlog grows with every window that it waits to be sure.
  const bool starved = late > 0.75;
  if (starved) streak_ = 2;
  if (streak_ >= 2)
    slowdown_ = std::min(slowdown_ * (starved && slowdown_ > 1 ? 4 : 2), kMostSlowdown);
  if (streak_ <= -2) slowdown_ = std::max<Time>(slowdown_ / 2, 1);
  if (streak_ >= 2 || streak_ <= -2) streak_ = 0;
}

}  // namespace hearsay
