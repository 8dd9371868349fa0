// One status for all the quiet channels of a session.
//
// In a large fleet nearly every run is alone on its channel, and is soon confirmed. So both ends
// keep such runs in a list, in the order of their lane, and the receiver only says how many more
// are done: delivered, but for the exceptions that it marks. Those are left to their channels' own
// statuses, as is everything after the session starts again.
#pragma once

#include <boost/container/small_vector.hpp>

#include "protocol/channels/channel_wire.hpp"

namespace hearsay {

// The most runs that may wait for a tally. Further ones get statuses.
inline constexpr std::size_t kMostTallied = 64;

struct Tally {
  std::size_t count = 0;
  std::uint64_t exceptions = 0;  // A bit for each of those runs, the oldest lowest.

  void put(Buffer& out) const {
    out.varint(count);
    out.varint(exceptions);
  }
  static Tally take(Reader& in) { return {in.below(kMostTallied + 1), in.varint()}; }
};

// Only those have tallies. Leaving the track out keeps the lists within their cache lines.
class OrdinaryChannel {
 public:
  OrdinaryChannel(ChannelName name = {})  // NOLINT(google-explicit-constructor)
      : sender_(name.sender), receiver_(name.receiver) {}
  [[nodiscard]] ChannelName name() const { return {sender_, receiver_, Track::ordinary}; }

 private:
  std::uint16_t sender_;
  std::uint16_t receiver_;
};

// At the sender. All before it on its channel had their outcomes when it left, so it is the first
// `messages` there for as long as `Channel::tallied` has its serial number.
struct SentRun {
  OrdinaryChannel channel;
  std::uint16_t serial = 0;
  std::uint16_t messages = 0;
};

// At the receiver.
struct ArrivedRun {
  OrdinaryChannel channel;
  std::uint32_t ordinal = 0;  // Of its last letter, as in `Place`.
  std::uint32_t letters = 0;  // 0 unless all of it was queued.
  // Unless it is confirmed by then, it is an exception. In microseconds, modulo 2^32.
  std::uint32_t due_at = 0;

  void set_due(Time time) { due_at = static_cast<std::uint32_t>(time / kMicrosecond); }
  // 0 once it is due. No delay is as long as a minute, so such a time is past.
  [[nodiscard]] Time due_in(Time now) const {
    const Time left = (due_at - static_cast<std::uint32_t>(now / kMicrosecond)) * kMicrosecond;
    return left < 60 * kSecond ? left : 0;
  }
};

template <class Run, std::size_t Few>
class Runs : public boost::container::small_vector<Run, Few> {
 public:
  void drop_first(std::size_t count) {
    this->erase(this->begin(), this->begin() + static_cast<std::ptrdiff_t>(count));
  }
};

}  // namespace hearsay
