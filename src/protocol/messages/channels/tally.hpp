// One status for all the channels of a session.
//
// Nearly every run is soon confirmed. So both ends keep the runs in a list, in the order of their
// lane, and the receiver only says how many more are done: delivered, but for the exceptions that
// it lists. Those are left to their channels' own statuses, as is everything after the session
// starts again.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "base/assert.hpp"
#include "protocol/messages/channels/channel_wire.hpp"

namespace hearsay {

// The most runs of a session that may wait for a tally. Further ones get statuses.
inline constexpr std::size_t kMostTallied = 4096;

// The most that this machine lists for one session, each way. All of its lists together then take
// under an eighth of `stream_bytes`, which `StreamMemory` leaves for them.
constexpr std::size_t tallied_share(std::size_t stream_bytes, std::size_t machines) {
  return std::clamp<std::size_t>(stream_bytes / 768 / std::max<std::size_t>(machines, 1), 16,
                                 kMostTallied);
}

struct Tally {
  std::uint32_t count = 0;
  boost::container::small_vector<std::uint32_t, 16> exceptions = {};  // Places among those, rising.

  void add(bool is_delivered) {
    if (!is_delivered) exceptions.push_back(count);
    ++count;
  }
  void put(Buffer& out) const {
    out.varint(count);
    std::uint32_t next = 0;
    for (const std::uint32_t place : exceptions) out.varint(place - std::exchange(next, place + 1));
  }
  static Tally take(Reader& in) {
    Tally tally{in.below<std::uint32_t>(kMostTallied + 1)};
    for (std::uint32_t next = 0; !in.empty(); ++next)
      tally.exceptions.push_back(next += in.below<std::uint32_t>(tally.count - next));
    return tally;
  }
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

// At the sender.
struct SentRun {
  OrdinaryChannel channel;
  std::uint32_t messages = 0;
  Mark first;

  [[nodiscard]] Mark last() const { return {first.incarnation, first.number + messages - 1}; }
};

// At the receiver.
struct ArrivedRun {
  OrdinaryChannel channel;
  // Of its last letter, as in `Place`. For an exception, how many more follow it.
  std::uint32_t ordinal = 0;
  std::uint32_t serial = 0;   // Of its last letter too, as in `Inbox`.
  std::uint32_t letters = 0;  // 0 if it was an exception from the start.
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
    HEARSAY_ASSERT(count <= this->size());
    this->erase(this->begin(), this->begin() + static_cast<std::ptrdiff_t>(count));
    // A quiet session's list moves back from the heap, where each look at it is one more miss.
    if (this->empty() && this->capacity() > Few && this->capacity() <= 4 * Few) {
      std::destroy_at(this);
      std::construct_at(this);
    }
  }
};

}  // namespace hearsay
