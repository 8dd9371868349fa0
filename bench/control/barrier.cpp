#include "bench/control/barrier.hpp"

namespace hearsay::bench {

using namespace std::chrono_literals;

Barrier::Barrier(const Plan& plan, Ticket ticket, Deadline start_by, Duration drain_time)
    : machines_(plan.machines),
      sentinel_(sentinel(plan)),
      length_(std::chrono::seconds(plan.total_seconds())),
      start_by_(start_by),
      drain_time_(drain_time),
      reply_{.ticket = ticket} {}

Reply Barrier::answer(const Probe& probe, Clock::time_point now) {
  if (probe.ticket == reply_.ticket) {
    const auto progress = static_cast<Progress>(
        std::min(probe.progress, static_cast<std::uint64_t>(Progress::drained)));
    for (std::size_t id = 0; id < machines_.size(); ++id) {
      if (!probe.machines[id]) continue;
      machines_[id].progress = progress;
      machines_[id].heard = now;
      if (id == sentinel_ && in_outage()) {
        reply_.outages[reply_.outage_count - 1].ended = now - reply_.epoch;
      }
    }
  }
  reply_.probe_sent = probe.sent;
  reply_.leader_time = now;
  return reply_;
}

void Barrier::advance(Clock::time_point now) {
  const Duration interval = probe_interval(machines_.size(), false);
  if (!started()) {
    if (count(Progress::connected) < machines_.size() && now < start_by_) return;
    for (std::size_t id = 0; id < machines_.size(); ++id) {
      reply_.absent[id] = machines_[id].progress == Progress::starting;
    }
    // Time for every host to hear of it, even if it loses a few replies.
    reply_.epoch = now + 500ms + 6 * interval;
  }

  notice_outage(now);
  const Deadline end = reply_.epoch + length_;
  if (reply_.finished != 0 || now < end) return;
  const auto alive = [&](const Machine& machine) { return machine.heard > end; };
  const bool all_could_speak = now > end + 3s + 3 * interval;
  const bool drained = std::ranges::all_of(machines_, [&](const Machine& machine) {
    return machine.progress == Progress::drained || (all_could_speak && !alive(machine));
  });
  if (!drained && now < end + drain_time_) return;
  reply_.finished = 1;
  finished_at_ = now;
  for (Machine& machine : machines_) machine.expected = alive(machine);
}

void Barrier::notice_outage(Clock::time_point now) {
  if (!sentinel_ || in_outage() || reply_.outage_count == Outage::kMost) return;
  const Clock::time_point heard = machines_[*sentinel_].heard;
  if (heard < reply_.epoch || heard >= reply_.epoch + length_ || now < heard + 1s) return;
  reply_.outages[reply_.outage_count++] = {Outage::Kind::outside, heard - reply_.epoch,
                                           Outage::kNoEnd};
}

bool Barrier::in_outage() const {
  return reply_.outage_count > 0 && reply_.outages[reply_.outage_count - 1].ended == Outage::kNoEnd;
}

bool Barrier::over(Clock::time_point now) const {
  if (reply_.finished == 0) return false;
  return now > finished_at_ + kHandInTime + drain_time_ ||
         std::ranges::all_of(machines_, [](const Machine& machine) {
           return machine.reported || !machine.expected;
         });
}

std::size_t Barrier::count(Progress progress) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      machines_, [&](const Machine& machine) { return machine.progress >= progress; }));
}

}  // namespace hearsay::bench
