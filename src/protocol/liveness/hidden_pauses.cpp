#include "protocol/liveness/hidden_pauses.hpp"

namespace hearsay {
namespace {

// For bounds that were a few seconds old when they were told.
constexpr Time kMargin = 5 * kMillisecond;
constexpr Time kSettling = 2 * kSecond;
constexpr Time kShowCheckEvery = 10 * kMillisecond;
constexpr Time kKeepEvery = 250 * kMillisecond;
// How long a frame that an earlier agent read may have been on its way.
constexpr Time kLongestWait = 5 * kSecond;
constexpr Time kLeastOverlap = 100 * kMillisecond;
// A hardware clock keeps whole seconds, so any boot can gain up to this.
constexpr Time kBootError = kSecond;
constexpr std::size_t kMostGains = 64;
// Every neighbour sends a frame in the first of these times, and several in the second.
constexpr Time kNextWord = 150 * kMillisecond;
constexpr Time kWaitForReplaced = 400 * kMillisecond;
constexpr Time kGreetingTime = 50 * kMillisecond;
// Whatever a peer says, the clock stays within what the wire takes.
constexpr Time kLatest = Time{1} << 58;

// Linux lets a time server bend a clock's rate by 500 ppm, so two may differ by a thousandth.
Time drift_in(Time span) { return span / 1000; }

}  // namespace

bool HiddenPauses::Gain::has_overlap() const { return std::min(overlap, span) >= kLeastOverlap; }

Time HiddenPauses::Gain::least_span() const { return has_overlap() ? kLeastOverlap : kBootError; }

HiddenPauses::HiddenPauses(ViewHeader& view, Time now)
    : view_(view), started_at_(now), reviewed_at_(now) {
  for (Latch<ClockOffset>& kept : view.offsets) {
    if (const ClockOffset& offset = kept.live(); offset.is_known)
      entry_for(peers_, offset.machine).present.offset = offset;
  }
  // An earlier release's agent has told none of it since. A clock that falls back shows no pause.
  if (view.clock_check.beat.load() > view.evidence_beat.load()) view.proven_time.store(0);
  if (const Time before = view.unsure_before.load(); before != 0)
    gains_.push_back({.before = before, .span = view.unsure_time.load()});
}

void HiddenPauses::show_gains() {
  std::erase_if(gains_, [](const Gain& one) { return one.span < one.least_span(); });
  if (gains_.size() > kMostGains) {
    gains_[1] = {.before = gains_[1].before,
                 .span = std::min(gains_[0].span + gains_[1].span, kLatest)};
    gains_.erase(gains_.begin());
  }
  Time total = 0;
  for (const Gain& one : gains_) total = std::min(total + one.span + kGreetingTime, kLatest);
  view_.unsure_time.store(total);
  view_.unsure_before.store(gains_.empty() ? 0 : gains_.back().before);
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
  const Time lead = std::min(wall_clock, kEndOfTime / 2) - system_clock;
  ClockOffset& offset = turn_to(peer, identity, now).offset;
  offset.wall_lead = lead;
  if (offset.is_known) view_.offsets[peer % kKeptOffsets].store(offset);
  const auto gain = std::ranges::find(gains_, identity.copy, &Gain::copy);
  if (gain == gains_.end() || lead >= gain->wall_lead) return;
  gain->span -= std::exchange(gain->wall_lead, lead) - lead;
  show_gains();
}

void HiddenPauses::greet(MachineId peer, const Identity& identity, Time running_for,
                         Time system_clock, Time wall_clock, Time now) {
  const auto& [present, replaced] = entry_for(peers_, peer);
  const bool is_new = present.offset.copy != identity.copy && replaced.offset.copy != identity.copy;
  wall_clock = std::min(wall_clock, kEndOfTime / 2);
  note_wall_clock(peer, identity, system_clock, wall_clock, now);
  const ClockOffset& before = replaced.offset;
  // A boot that was forgotten, and then heard again on an old link, has told no wall clock.
  if (!is_new || !before.is_known || before.wall_lead == 0) return;
  const Time last_word =
      is_unknown(replaced.spoke_at) ? before.at - kLongestWait : replaced.spoke_at;
  Gain gain{.copy = identity.copy,
            .replaced_copy = before.copy,
            .replaced_met_at = replaced.met_at,
            .after = last_word,
            .before = now,
            .span = std::min(wall_clock - now - before.wall_lead - before.least, kLatest),
            .wall_lead = present.offset.wall_lead,
            .overlap = running_for - drift_in(running_for) - (now - last_word)};
  // The replaced copy's only frames may have waited for this agent. Then the gain can be that wait.
  if (gain.span < gain.overlap || gain.span - (before.most - before.least) < gain.least_span())
    return;
  gains_.push_back(gain);
  show_gains();
}

Time HiddenPauses::review(Time now) {
  // Workers read that line, so leave it alone most of the time.
  if (std::exchange(has_heard_, false) && now - view_.clock_check.at.load() >= kShowCheckEvery)
    view_.clock_check.at.store(now);
  // Nobody could be heard while this agent was stalled.
  const Time listened = std::min(now - std::exchange(reviewed_at_, now), kNextWord / 2);
  for (Gain& one : gains_) one.listened += listened;
  const auto due = std::ranges::find_if(gains_, [](const Gain& one) {
    return one.has_overlap() && one.is_no_predecessor && one.listened >= kWaitForReplaced;
  });
  if (due == gains_.end()) return 0;
  // What is left must be either nothing, or enough to be shown.
  const bool is_all = due->span < due->overlap + drift_in(due->overlap) + kBootError;
  return count(is_all ? due->span + kGreetingTime : due->overlap, due->after, now);
}

bool HiddenPauses::is_in_doubt() const {
  return std::ranges::any_of(gains_, [](const Gain& one) {
    return one.has_overlap() && (one.is_no_predecessor || one.listened < kWaitForReplaced);
  });
}

// For a pause that came `after` that moment. It errs on the long side, so that no age is short and
// nothing expires late.
Time HiddenPauses::count(Time missed, Time after, Time now) {
  if (missed <= 0) return 0;
  missed += drift_in(missed);
  for (Gain& one : gains_) {
    if (one.before < after) continue;
    one.span -= missed;
    one.overlap -= missed;
  }
  show_gains();
  return std::max<Time>(std::min(missed, kLatest - now), 0);
}

Time HiddenPauses::observe(MachineId peer, const Identity& identity, Time sent_at, Time now) {
  Copy& speaker = turn_to(peer, identity, now);
  const ClockOffset& offset = speaker.offset;
  has_heard_ = true;
  if (std::erase_if(gains_, [&](const Gain& one) { return one.replaced_copy == identity.copy; }) !=
      0)
    show_gains();
  if (!offset.is_known) return 0;
  speaker.spoke_at = std::min(sent_at - offset.most, now);
  const Time ahead = sent_at - now;
  const Time drift = drift_in(now - offset.at);
  if (ahead > offset.most + drift + kMargin) {
    settling_until_ = kEndOfTime;
  } else if (now >= settling_until_) {
    return 0;
  }
  const Time missed = count(ahead - offset.least + drift, offset.at, now);
  proven_ = std::clamp<Time>(ahead + speaker.overshot - offset.most - drift, 0, missed);
  speaker.overshot += missed - proven_;
  if (settling_until_ == kEndOfTime) settling_until_ = now + missed + kSettling;
  return missed;
}

void HiddenPauses::bound(MachineId peer, Time least, Time most, Time now) {
  ClockOffset& offset = peers_[peer].present.offset;
  // The frame that gave these bounds was sent at most their difference ago.
  for (Gain& one : gains_)
    one.is_no_predecessor |= one.copy == offset.copy && now - (most - least) >= one.replaced_met_at;
  if (offset.is_known && now < settling_until_) return;
  const Time drift = drift_in(now - offset.at);
  // Otherwise the peer's own clock has stood still.
  if (offset.is_known && most >= offset.least - drift) {
    least = std::max(least, offset.least - drift);
    most = std::min(most, offset.most + drift);
  }
  peers_[peer].present.overshot = 0;
  const bool is_due = !offset.is_known || now / kKeepEvery != offset.at / kKeepEvery;
  offset = {offset.copy, std::min(least, most), most, now, offset.wall_lead, peer, true};
  if (is_due) view_.offsets[peer % kKeptOffsets].store(offset);
}

Time HiddenPauses::most_ahead(MachineId peer, Time now) const {
  const ClockOffset& offset = peers_[peer].present.offset;
  return offset.most + (offset.most - offset.least) + 2 * drift_in(now - offset.at) + kMargin;
}

}  // namespace hearsay
