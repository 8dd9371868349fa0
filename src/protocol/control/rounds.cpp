#include "protocol/control/rounds.hpp"

namespace hearsay {

// An agent that is starved moves few messages, however many there are to move.
void Rounds::review(std::size_t all, std::size_t busy, std::uint64_t messages) {
  const Policy& policy = context_.policy;
  const Time elapsed = context_.now - std::exchange(reviewed_at_, context_.now);
  const auto lately = static_cast<Time>(messages - std::exchange(messages_, messages));
  const std::size_t workers = policy.starved ? all : busy;
  const bool are_many = workers > tuning_.few_workers;
  unsigned level = 0;
  if (are_many && (policy.starved || lately * policy.time_per_wake_up > 2 * elapsed)) {
    const Time wanted =
        std::min(policy.time_per_wake_up * static_cast<Time>(workers), tuning_.longest_round);
    while (tuning_.finest_grain << (level + 1) <= wanted) ++level;
  }
  // Longer rounds end the shortage that called for them, so they outlast it.
  crowding_.follow(level, context_.now, context_.tuning.network.cpu);
  affordable_ = are_many && crowding_.level() != 0 ? tuning_.finest_grain << crowding_.level() : 0;
}

// Grains are slots too, so the workers of several agents on one host share their timers.
Time Rounds::usual_grain() const {
  if (slot() == 0) return 0;
  const Time wanted = context_.policy.saves_wake_ups ? slot() : slot() / 2;
  return std::min(std::max(wanted, tuning_.finest_grain), tuning_.coarsest_grain);
}

Time Rounds::length() const {
  const bool is_crowded = affordable_ > usual_grain();
  if (!follows_slots()) return is_crowded ? affordable_ : 0;
  if (!is_crowded && !context_.policy.is_short_of_cpu) return 0;
  Time length = slot() <= tuning_.longest_round ? slot() : slot() / 2;
  while (length * 3 / 2 < affordable_ && 2 * length <= tuning_.longest_round) length *= 2;
  return length;
}

// Unlike wake-ups, the workers' own timers cost the agent's thread nothing.
Time Rounds::grain() const {
  const Time round = length();
  if (round == 0 || !context_.policy.saves_wake_ups) return usual_grain();
  return 2 * round <= tuning_.longest_round ? round : round / 2;
}

Time Rounds::lead() const {
  if (!follows_slots() || length() == 0) return 0;
  return context_.clock_shift + share_of(slot(), tuning_.worker_lead);
}

Waking Rounds::waking() {
  const Time now = context_.now;
  const Time round = length();
  // The slack is little beside the wait for a slot. Where wake-ups are dear, the CPU that a longer
  // one saves is worth the wait that it adds.
  const Time slack =
      slot() != 0 ? std::min(std::max(slot() / 2, tuning_.least_wake_slack), kMillisecond) : 0;
  if (round == 0) {
    const Time longer =
        context_.policy.saves_wake_ups ? std::min(2 * slot(), tuning_.most_wake_slack) : 0;
    return {now + slack, now + std::max(slack, longer)};
  }
  // The margin allows for small changes of the fleet's clock.
  const Time margin = slot() / 16;
  const bool begins = now + margin >= ends_at_;
  if (begins) {
    const Time reading = share_of(follows_slots() ? slot() : round, tuning_.read_lead);
    began_at_ = now;
    ends_at_ = next_multiple(now + margin, round, lead() + reading);
  }
  // A turn that is late wakes those who have run without their messages.
  const Time they_run_at = next_multiple(begins ? now - round / 2 : now, round, lead());
  // Among many workers each run is dear, so one that will run within a round anyway is left alone.
  const Time spared = affordable_ != 0 ? share_of(round, tuning_.rounds_left_asleep) : 0;
  return {now + slack, std::max({now + slack, they_run_at + margin + 1, now + spared}), began_at_};
}

}  // namespace hearsay
