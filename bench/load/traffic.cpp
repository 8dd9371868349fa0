#include "bench/load/traffic.hpp"

#include <algorithm>

namespace hearsay::bench {
namespace {

constexpr std::size_t kPeers = 16;
constexpr std::uint32_t kLeastPayload = 32;
constexpr std::uint32_t kMostPayload = 440;
constexpr std::uint32_t kLargeOneIn = 10'000;

}  // namespace

Duration poisson_gap(Random& random, double per_second) {
  constexpr double kLongestGapNs = 1e15;  // Past any run's end, and far from overflow.
  const double gap_ns = per_second > 0 ? random.exponential(1e9 / per_second) : kLongestGapNs;
  return Duration(static_cast<std::int64_t>(std::min(gap_ns, kLongestGapNs)));
}

Traffic::Traffic(const Plan& plan, const Roster& roster, WorkerId self, RunTime from)
    : plan_(plan),
      roster_(roster),
      self_(self),
      rate_(roster.is_quiet(self) ? plan.quiet_rate : plan.rate),
      random_(plan.seed, self),
      next_poisson_(from) {
  if (rate_ == 0) {
    next_poisson_ = RunTime::max();
    return;
  }
  const std::size_t busy = plan.workers() - roster.quiet.size();
  if (!roster.is_quiet(self)) {
    share_to_quiet_ = plan.quiet_rate * static_cast<double>(roster.quiet.size()) /
                      (plan.rate * static_cast<double>(busy));
  }
  if (plan.pattern == Pattern::peers) {
    while (peers_.size() < std::min(kPeers, busy - 1)) {
      const WorkerId peer = draw_receiver();
      if (std::ranges::count(peers_, peer) == 0) peers_.push_back(peer);
    }
  }
  draw_gap();
  if (plan.clock_share > 0) {
    next_on_clock_ = from - from % std::chrono::milliseconds(plan.clock_ms);
    advance_clock();
  }
}

Send Traffic::take() {
  const Send send{
      .intended = next_time(),
      .peer = draw_peer(),
      .size = draw_size(),
      .wants_reply = plan_.reply_share > 0 && random_.fraction() < plan_.reply_share,
  };
  if (send.intended == next_on_clock_) {
    --owed_on_clock_;
    advance_clock();
  } else if (--left_in_burst_ == 0) {
    draw_gap();
  }
  return send;
}

WorkerId Traffic::draw_peer() {
  if (share_to_quiet_ > 0 && random_.fraction() < share_to_quiet_) {
    return roster_.quiet[random_.below(roster_.quiet.size())];
  }
  if (plan_.fan_in > 0 && random_.fraction() < plan_.fan_in) {
    const WorkerId collector = roster_.collectors[random_.below(roster_.collectors.size())];
    if (collector != self_) return collector;
  }
  return peers_.empty() ? draw_receiver() : peers_[random_.below(peers_.size())];
}

WorkerId Traffic::draw_receiver() {
  for (;;) {
    const WorkerId receiver = roster_.lottery[random_.below(roster_.lottery.size())];
    if (receiver != self_) return receiver;
  }
}

std::uint32_t Traffic::draw_size() {
  if (plan_.payload) return *plan_.payload;
  if (random_.below(kLargeOneIn) == 0) return kLargePayload;
  return kLeastPayload + random_.below(kMostPayload - kLeastPayload + 1);
}

double Traffic::rate_at(RunTime time) const {
  return time < std::chrono::duration<double>(plan_.peak_from) ? rate_ : rate_ * plan_.peak;
}

void Traffic::draw_gap() {
  next_poisson_ +=
      poisson_gap(random_, rate_at(next_poisson_) * (1 - plan_.clock_share) / plan_.burst);
  left_in_burst_ = plan_.burst;
}

// Moves on to the first beat of the clock by which a whole message is owed.
void Traffic::advance_clock() {
  if (owed_on_clock_ >= 1) return;
  constexpr double kMostBeats = 1e8;  // Past any run's end.
  const double per_beat = rate_at(next_on_clock_) * plan_.clock_share * plan_.clock_ms / 1000;
  const double beats = std::min(std::ceil((1 - owed_on_clock_) / per_beat), kMostBeats);
  owed_on_clock_ += beats * per_beat;
  next_on_clock_ += static_cast<std::int64_t>(beats) * std::chrono::milliseconds(plan_.clock_ms);
}

}  // namespace hearsay::bench
