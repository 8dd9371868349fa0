// How fast pages leave for one machine: just under what the way carries, and evenly spaced, so that
// messages meet no queue of them. Sessions yield only to queues of tens of milliseconds.
//
// A window of bytes leaves in each least round trip. It grows while it is what holds pages back,
// and is cut once even a round's quickest answer is late. journal/log-speed.md has the rivals.
#pragma once

#include <deque>
#include <optional>

#include "protocol/sessions/lane.hpp"
#include "protocol/tuning/logs.hpp"

namespace hearsay {

class PagePace {
 public:
  // The round trip is a guess, for until the first answer.
  PagePace(const LogTuning& tuning, Time round_trip) : tuning_(tuning), guess_(round_trip) {}

  // Call first, and whenever the lane may have had an answer.
  void follow(const Lane& lane, Time now);
  // For the next record. With 0, wait for an answer or for `due`.
  std::size_t take_pages(Time now);
  void note_sent(Lane& lane, std::size_t pages, Time now);
  // Nothing more waits. Answers will be seen late, and so cannot be timed.
  void rest() { untimed_until_ = sent_.empty() ? 0 : sent_.back().end; }

  [[nodiscard]] Time due() const { return due_; }
  [[nodiscard]] Time used_at() const { return free_at_; }

 private:
  struct Sent {
    std::uint64_t end = 0;  // In the lane.
    Time at = 0;
    std::size_t bytes = 0;
  };
  // The answers of one round trip.
  struct Round {
    Time began_at = 0;
    Time quickest = 0;
    Time slowest = 0;
  };

  [[nodiscard]] Time least() const { return least_ != kEndOfTime ? least_ : guess_; }
  void end_round(Time now);

  const LogTuning& tuning_;
  std::size_t window_ = tuning_.first_window;
  std::deque<Sent> sent_;
  std::size_t in_flight_ =
      0;  // Of those. Large messages share the lane, and must not shut pages out.
  std::uint64_t untimed_until_ = 0;
  Time guess_;
  Time least_ = kEndOfTime;
  std::optional<Round> round_;
  unsigned cuts_ = 0;             // That have yet to help.
  std::size_t uncut_window_ = 0;  // Before those.
  Time excused_ = 0;              // A delay that a cut did not mend.
  Time spread_ = 0;               // Within a round, on average.
  Time cut_at_ = 0;               // What was sent earlier says nothing of the present window.
  Time free_at_ = kLongAgo;       // When what has left will have been paid for.
  Time due_ = kEndOfTime;
  unsigned late_rounds_ = 0;       // In a row.
  std::uint64_t calm_rounds_ = 0;  // Since the last cut.
  bool has_held_back_ = false;     // In this round.
};

}  // namespace hearsay
