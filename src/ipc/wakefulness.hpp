// For how long an agent has been running, between the gaps in which none was.
//
// After a gap it must listen before it gives up on anybody. That time is added up, since an agent
// that is held up or restarted again and again may never have it in one piece.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace hearsay {

class Wakefulness {
 public:
  // Like all-zero memory, it has never run. Its first gap reaches back for ever.
  Wakefulness() = default;
  explicit Wakefulness(Time start) { note_gap(kLongAgo, start); }

  void note_gap(Time from, Time to) {
    if (count_ >= gaps_.size()) join_two_gaps();
    from = count_ == 0 ? kLongAgo : std::max(from, gaps_[count_ - 1].to);
    gaps_[count_++] = {from, std::max(from, to)};
  }

  // The last instant since which it has run for `span` in all by `now`, or `kLongAgo`.
  [[nodiscard]] Time ago(Time span, Time now) const {
    for (std::size_t index = count_; index-- != 0;) {
      const Gap& gap = gaps_[index];
      if (now - gap.to >= span) return now - span;
      span -= std::max<Time>(now - gap.to, 0);
      now = std::min(now, gap.from);
    }
    return kLongAgo;
  }
  // For how long it has run since that instant.
  [[nodiscard]] Time time_since(Time since, Time now) const {
    Time span = 0;
    for (std::size_t index = count_; index != 0 && now > since; now = gaps_[--index].from)
      span += now - std::max(gaps_[index - 1].to, since);
    return span;
  }

 private:
  struct Gap {
    Time from = 0;
    Time to = 0;
  };

  // Moves one gap up to the next. That can only make a wait longer, if it began between them, and
  // by no more than that gap or the time between.
  void join_two_gaps() {
    const auto length = [&](std::size_t index) { return gaps_[index].to - gaps_[index].from; };
    const auto error = [&](std::size_t index) {
      return std::min(length(index), gaps_[index + 1].from - gaps_[index].to);
    };
    std::size_t best = 1;
    for (std::size_t index = 2; index + 1 < gaps_.size(); ++index) {
      if (error(index) < error(best)) best = index;
    }
    gaps_[best + 1].from -= length(best);
    std::shift_left(gaps_.begin() + best, gaps_.end(), 1);
    count_ = gaps_.size() - 1;
  }

  std::size_t count_ = 0;
  std::array<Gap, 64> gaps_;
};

}  // namespace hearsay
