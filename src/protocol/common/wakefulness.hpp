// For how long this agent has been running, between the gaps in which it was not.
//
// After a gap it must listen before it gives up on anybody. That time is added up, since an agent
// that is held up again and again may never have it in one piece.
#pragma once

#include <deque>

#include "base/time.hpp"

namespace hearsay {

class Wakefulness {
 public:
  explicit Wakefulness(Time start) : gaps_{{kLongAgo, start}} {}

  void note_gap(Time from, Time to) {
    gaps_.push_back({std::max(from, gaps_.back().to), to});
    // Taking all before the oldest for one gap can only make the agent wait longer.
    if (gaps_.size() > kMostGaps) gaps_.pop_front();
  }

  // The last instant since which it has run for `span` in all, or `kLongAgo`.
  [[nodiscard]] Time ago(Time span, Time now) const {
    for (auto gap = gaps_.rbegin(); gap != gaps_.rend(); now = gap++->from) {
      if (now - gap->to >= span) return now - span;
      span -= now - gap->to;
    }
    return kLongAgo;
  }
  // For how long it has run since that instant.
  [[nodiscard]] Time time_since(Time since, Time now) const {
    Time span = 0;
    for (auto gap = gaps_.rbegin(); gap != gaps_.rend() && now > since; now = gap++->from)
      span += now - std::max(gap->to, since);
    return span;
  }

 private:
  static constexpr std::size_t kMostGaps = 1024;

  struct Gap {
    Time from = 0;
    Time to = 0;
  };
  std::deque<Gap> gaps_;
};

}  // namespace hearsay
