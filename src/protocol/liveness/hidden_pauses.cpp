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
// Every neighbour sends several frames in this time.
constexpr Time kSuspicion = 400 * kMillisecond;
constexpr Time kGreetingTime = 50 * kMillisecond;
// Whatever a peer says, the clock stays within what the wire takes.
constexpr Time kLatest = Time{1} << 58;

// Linux lets a time server bend a clock's rate by 500 ppm, so two may differ by a thousandth.
Time drift_in(Time span) { return span / 1000; }

}  // namespace

HiddenPauses::HiddenPauses(ViewHeader& view, Time now, Time wall_clock)
    : kept_(view.offsets), started_at_(now), wall_offset_(wall_clock - now) {
  for (Latch<ClockOffset>& kept : kept_) {
    if (const ClockOffset& offset = kept.live(); offset.is_known)
      entry_for(offsets_, offset.machine) = offset;
  }
}

void HiddenPauses::greet(MachineId peer, const Identity& identity, Time running_for,
                         Time wall_clock, Time now) {
  const ClockOffset& offset = entry_for(offsets_, peer);
  Acquaintance& known = entry_for(peers_, peer);
  const Time wall_offset = std::min(wall_clock, kEndOfTime / 2) - now;
  const Time gained = wall_offset - known.wall_offset.value_or(wall_offset_);
  known.wall_offset = wall_offset;
  known.greeted_at = now;
  if (offset.copy == identity.copy) return;
  known.met_at = now;
  if (!offset.is_known) return;
  const Time last_word = is_unknown(known.spoke_at) ? offset.at - kLongestWait : known.spoke_at;
  const Time least = running_for - drift_in(running_for) - (now - last_word);
  if (least < kLeastSuspected || gained < least) return;
  if (suspected_ == 0) suspected_at_ = now;
  suspected_after_ = offset.at;
  replaced_copy_ = offset.copy;
  suspected_ = std::min(std::max(suspected_, gained), kLatest);
}

Time HiddenPauses::take_suspected(Time now) {
  if (suspected_ == 0 || now - suspected_at_ < kSuspicion) return 0;
  const Time missed = std::exchange(suspected_, 0);
  return std::max<Time>(std::min(missed + drift_in(missed) + kGreetingTime, kLatest - now), 0);
}

Time HiddenPauses::observe(MachineId peer, const Identity& identity, Time sent_at, Time now) {
  const Time missed = measure(peer, identity, sent_at, now);
  if (missed == 0) return 0;
  // The wall clocks that were read since waking have the pause in them. To take it off one from
  // just before only makes a later pause look longer.
  for (Acquaintance& known : peers_) {
    if (!known.wall_offset || now - known.greeted_at >= kSettling) continue;
    *known.wall_offset -= missed;
    known.greeted_at += missed;
  }
  return missed;
}

Time HiddenPauses::measure(MachineId peer, const Identity& identity, Time sent_at, Time now) {
  if (identity.copy == replaced_copy_) suspected_ = 0;
  ClockOffset& offset = entry_for(offsets_, peer);
  if (offset.copy != identity.copy) offset = {.copy = identity.copy};
  if (offset.is_known && entry_for(peers_, peer).met_at <= suspected_after_) suspected_ = 0;
  if (const Time missed = take_suspected(now); missed != 0 || !offset.is_known) return missed;
  peers_[peer].spoke_at = std::min(sent_at - offset.most, now);
  const Time ahead = sent_at - now;
  const Time drift = drift_in(now - offset.at);
  if (ahead > offset.most + drift + kMargin) {
    settling_until_ = kEndOfTime;
  } else if (now >= settling_until_) {
    return 0;
  }
  // It errs on the long side, so that no age is short and nothing expires late.
  const Time rise = ahead - offset.least + drift;
  const Time missed = std::max<Time>(std::min(rise + drift_in(rise), kLatest - now), 0);
  if (settling_until_ == kEndOfTime) settling_until_ = now + missed + kSettling;
  return missed;
}

void HiddenPauses::bound(MachineId peer, Time least, Time most, Time now) {
  ClockOffset& offset = entry_for(offsets_, peer);
  if (offset.is_known && now < settling_until_) return;
  const Time drift = drift_in(now - offset.at);
  // Otherwise the peer's own clock has stood still.
  if (offset.is_known && most >= offset.least - drift) {
    least = std::max(least, offset.least - drift);
    most = std::min(most, offset.most + drift);
  }
  const bool is_due = !offset.is_known || now / kKeepEvery != offset.at / kKeepEvery;
  offset = {offset.copy, std::min(least, most), most, now, peer, true};
  if (is_due) kept_[peer % kKeptOffsets].store(offset);
}

Time HiddenPauses::most_ahead(MachineId peer, Time now) const {
  const ClockOffset& offset = offsets_[peer];
  return offset.most + (offset.most - offset.least) + 2 * drift_in(now - offset.at) + kMargin;
}

}  // namespace hearsay
