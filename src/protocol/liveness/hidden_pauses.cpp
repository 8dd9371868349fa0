#include "protocol/liveness/hidden_pauses.hpp"

namespace hearsay {
namespace {

// For bounds that were a few seconds old when they were told.
constexpr Time kMargin = 5 * kMillisecond;
constexpr Time kSettling = 2 * kSecond;
constexpr Time kKeepEvery = 250 * kMillisecond;
// How long a frame that an earlier agent read may have been on its way.
constexpr Time kLongestWait = 5 * kSecond;
constexpr Time kLeastSuspected = 100 * kMillisecond;
// A machine that boots is heard sooner than this, unless something is in the way.
constexpr Time kLateGreeting = kSecond;
// Every neighbour sends a frame in the first of these times, and several in the second. A link that
// was down is dialled again in the third.
constexpr Time kNextWord = 150 * kMillisecond;
constexpr Time kWaitForReplaced = 400 * kMillisecond;
constexpr Time kWaitForOthers = 1200 * kMillisecond;
constexpr Time kGreetingTime = 50 * kMillisecond;
// Whatever a peer says, the clock stays within what the wire takes.
constexpr Time kLatest = Time{1} << 58;

// Linux lets a time server bend a clock's rate by 500 ppm, so two may differ by a thousandth.
Time drift_in(Time span) { return span / 1000; }

}  // namespace

bool HiddenPauses::Suspicion::has_overlap() const { return overlap >= kLeastSuspected; }

HiddenPauses::HiddenPauses(ViewHeader& view, Time now)
    : kept_(view.offsets), started_at_(now), reviewed_at_(now) {
  for (Latch<ClockOffset>& kept : kept_) {
    if (const ClockOffset& offset = kept.live(); offset.is_known)
      entry_for(peers_, offset.machine).present.offset = offset;
  }
}

HiddenPauses::Copy& HiddenPauses::turn_to(MachineId peer, const Identity& identity, Time now) {
  auto& [present, other] = entry_for(peers_, peer);
  if (present.offset.copy == identity.copy) return present;
  if (present.offset.is_known || other.offset.copy == identity.copy) std::swap(present, other);
  if (present.offset.copy != identity.copy)
    present = {.offset = {.copy = identity.copy, .machine = peer}, .met_at = now};
  return present;
}

void HiddenPauses::note_wall_clock(MachineId peer, const Identity& identity, Time system_clock,
                                   Time wall_clock, Time now) {
  turn_to(peer, identity, now).offset.wall_lead =
      std::min(wall_clock, kEndOfTime / 2) - system_clock;
}

void HiddenPauses::greet(MachineId peer, const Identity& identity, Time running_for,
                         Time system_clock, Time wall_clock, Time now) {
  const auto& [present, replaced] = entry_for(peers_, peer);
  const bool is_new = present.offset.copy != identity.copy && replaced.offset.copy != identity.copy;
  wall_clock = std::min(wall_clock, kEndOfTime / 2);
  note_wall_clock(peer, identity, system_clock, wall_clock, now);
  const ClockOffset& before = replaced.offset;
  if (!is_new || !before.is_known) return;
  const Time last_word =
      is_unknown(replaced.spoke_at) ? before.at - kLongestWait : replaced.spoke_at;
  const Suspicion found{
      .replaced_copy = before.copy,
      .gained = std::min(wall_clock - now - before.wall_lead - before.least, kLatest),
      .overlap = running_for - drift_in(running_for) - (now - last_word),
      .known_by = std::max(before.at, now - kSettling),
      .was_alone = now - heard_at_ > kNextWord};
  // The replaced copy's only frames may have waited for this agent. Then the gain can be that wait.
  const Time surely_gained = found.gained - (before.most - before.least);
  if (found.gained < found.overlap || surely_gained < kLeastSuspected) return;
  if (!found.has_overlap() && running_for < kLateGreeting) return;
  if (std::ranges::count(suspicions_, before.copy, &Suspicion::replaced_copy) == 0)
    suspicions_.push_back(found);
}

Time HiddenPauses::review(Time now) {
  // Nobody could be heard while this agent was stalled.
  const Time listened = std::min(now - std::exchange(reviewed_at_, now), kNextWord / 2);
  Time missed = 0;
  for (Suspicion& one : suspicions_) {
    one.listened += listened;
    if (one.listened >= (one.has_overlap() ? kWaitForReplaced : kWaitForOthers))
      missed = std::max(missed, one.gained + kGreetingTime);
  }
  return count(missed, now);
}

bool HiddenPauses::is_in_doubt() const {
  return std::ranges::any_of(suspicions_, [](const Suspicion& one) {
    return one.was_alone || one.has_overlap() || one.listened >= kNextWord;
  });
}

// It errs on the long side, so that no age is short and nothing expires late.
Time HiddenPauses::count(Time missed, Time now) {
  if (missed <= 0) return 0;
  missed += drift_in(missed);
  for (Suspicion& one : suspicions_) {
    one.gained -= missed;
    one.overlap -= missed;
  }
  std::erase_if(suspicions_, [](const Suspicion& one) { return one.gained < kLeastSuspected; });
  return std::max<Time>(std::min(missed, kLatest - now), 0);
}

Time HiddenPauses::observe(MachineId peer, const Identity& identity, Time sent_at, Time now) {
  Copy& speaker = turn_to(peer, identity, now);
  const ClockOffset& offset = speaker.offset;
  std::erase_if(suspicions_, [&](const Suspicion& one) {
    return one.replaced_copy == identity.copy ||
           (!one.has_overlap() && offset.is_known && speaker.met_at <= one.known_by);
  });
  if (!offset.is_known) return 0;
  heard_at_ = now;
  speaker.spoke_at = std::min(sent_at - offset.most, now);
  const Time ahead = sent_at - now;
  const Time drift = drift_in(now - offset.at);
  if (ahead > offset.most + drift + kMargin) {
    settling_until_ = kEndOfTime;
  } else if (now >= settling_until_) {
    return 0;
  }
  const Time missed = count(ahead - offset.least + drift, now);
  if (settling_until_ == kEndOfTime) settling_until_ = now + missed + kSettling;
  return missed;
}

void HiddenPauses::bound(MachineId peer, Time least, Time most, Time now) {
  ClockOffset& offset = peers_[peer].present.offset;
  if (offset.is_known && now < settling_until_) return;
  const Time drift = drift_in(now - offset.at);
  // Otherwise the peer's own clock has stood still.
  if (offset.is_known && most >= offset.least - drift) {
    least = std::max(least, offset.least - drift);
    most = std::min(most, offset.most + drift);
  }
  const bool is_due = !offset.is_known || now / kKeepEvery != offset.at / kKeepEvery;
  offset = {offset.copy, std::min(least, most), most, now, offset.wall_lead, peer, true};
  if (is_due) kept_[peer % kKeptOffsets].store(offset);
}

Time HiddenPauses::most_ahead(MachineId peer, Time now) const {
  const ClockOffset& offset = peers_[peer].present.offset;
  return offset.most + (offset.most - offset.least) + 2 * drift_in(now - offset.at) + kMargin;
}

}  // namespace hearsay
