// How much one turn of an overloaded agent may send and be sent.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace hearsay {

// A turn takes all the work that came during the last, and nobody hears the agent meanwhile. So the
// turns of one that cannot keep up would grow until its peers took it for paused, and failed their
// messages. With a limit, the work waits at its senders. There is none until a busy turn is long.
class TurnLimit {
 public:
  // Messages, since the agent started.
  struct Work {
    std::uint64_t departures = 0;
    std::uint64_t arrivals = 0;
  };

  // `most_received` is the bytes that the busiest machine has brought for this turn.
  void begin_turn(Work total, std::size_t most_received, Time now);

  [[nodiscard]] bool may_send(std::uint64_t departures) const {
    return departures - total_.departures < departures_.most;
  }
  // What one machine may bring in a turn, unless that is all one record.
  [[nodiscard]] std::size_t bytes_from_each() const { return bytes_.most; }

 private:
  static constexpr std::size_t kNone = std::size_t{1} << 30;

  struct Limit {
    void tighten(std::size_t used, std::size_t least, Time span);
    void ease(Time span);

    std::size_t most = kNone;
    bool is_pressed = false;  // Since it last changed.
  };

  Limit departures_;
  Limit bytes_;
  // These are as of the last turn's start.
  Work total_;
  std::uint64_t arrivals_ = 0;
  std::size_t most_received_ = 0;
  Time began_at_ = 0;

  Time needed_at_ = 0;
  Time changed_at_ = 0;
  Time longest_turn_ = 0;  // Since then.
};

}  // namespace hearsay
