// An instant that travels from machine to machine. Each hop restates it on its own clock, and only
// ever makes it earlier, so what sat in a buffer is as old as it really is.
#pragma once

#include "protocol/links/link.hpp"

namespace hearsay {

struct Dating {
  Time at = kLongAgo;
  Time transit = 0;  // How much older the length of its way alone makes it look.

  // The transit takes the time's lowest byte, since on a narrow link each byte counts.
  void put(Buffer& out) const { out.fixed((at & ~kTransitMask) | transit / kTransitUnit); }
  static Dating take(Reader& in, const Link& link, Time now) {
    const Time both = take_time(in);
    return {link.clock.restate(both & ~kTransitMask, now),
            std::min((both & kTransitMask) * kTransitUnit + link.clock.transit(), kMostTransit)};
  }

 private:
  static constexpr Time kTransitMask = UINT8_MAX;
};

// That of a bulletin, which each hop writes anew.
struct BulletinDating {
  Dating written;
  Time slack = 0;  // It was written at most this much later.
  // For a roll: its machine's latest beat that the sender has, which may be before it or long
  // after.
  Time beat = written.at;

  void put(Buffer& out) const {
    written.put(out);
    put_age(out, slack);
    out.step(0, static_cast<std::uint64_t>((beat - written.at) >> kBeatShift));
  }
  static BulletinDating take(Reader& in, const Link& link, Time now) {
    const Dating written = Dating::take(in, link, now);
    const Time slack = std::min(take_age(in) + link.clock.uncertainty(), now - written.at);
    constexpr Time kMost = Time{1} << (58 - kBeatShift);
    const Time lead = std::clamp(static_cast<Time>(in.step(0)), -kMost, kMost) << kBeatShift;
    return {written, slack, std::min(written.at + lead, now)};
  }
  static void skip(Reader& in) {
    take_time(in);
    take_age(in);
    in.varint();
  }

 private:
  static constexpr unsigned kBeatShift = 16;
};

}  // namespace hearsay
