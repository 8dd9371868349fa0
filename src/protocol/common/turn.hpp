// Shares out the time of a turn, so that an agent which cannot keep up is still heard.
//
// In order of priority:
//
//   1. Signs of life, and all else that links carry for themselves.   At once, in every turn.
//   2. Relaying.                                                      At once.
//   3. Acknowledgements, outcomes, and the services' records.         Written in every turn.
//   4. Arrivals: segments for this machine.                           Two slices.
//   5. Writing the messages that have been taken.                     One slice.
//   6. Taking messages from workers.                                  One, or less if 4 or 5 lags.
//
// What has no time waits where it is, and costs nothing there. Slices go by the clock, since what
// matters is how long the agent goes unheard. journal/bounded-turns.md has the measurements.
#pragma once

#include "protocol/host.hpp"
#include "protocol/tuning/tuning.hpp"

namespace hearsay {

enum class Chore : std::uint8_t { arrivals, writing, taking };

class Turn {
 public:
  Turn(Host& host, const TurnTuning& tuning) : host_(host), tuning_(tuning) {}

  // Call on each input. The turn's length counts from the first.
  void note_input() {
    if (!began_) began_ = host_.clock();
  }
  // Returns its length. Slices grow until each is as long as all that a turn does outside them.
  Time end(Time now) {
    const Time length = host_.clock() - std::exchange(began_, std::nullopt).value_or(0);
    slice_ = std::clamp(length / 5, tuning_.shortest_slice, tuning_.longest_slice);
    if (is_cut_short()) cut_short_at_ = now;
    return length;
  }

  [[nodiscard]] Time slice() const { return slice_; }
  void begin_slice(Chore chore, Time length) {
    chore_ = chore;
    length_ = length;
    until_.reset();
    is_cut_[index_of(chore)] = false;
  }
  // Ask just before each piece of work. A slice begins with its first, which always has time, so
  // every chore moves in every turn.
  [[nodiscard]] bool has_time() {
    if (is_over()) return false;
    const Time now = host_.clock();
    if (until_) return !(is_cut_[index_of(chore_)] = now >= *until_);
    until_ = now + length_;
    return true;
  }
  [[nodiscard]] bool is_over() const { return was_cut(chore_); }
  // Whether its last slice left work undone.
  [[nodiscard]] bool was_cut(Chore chore) const { return is_cut_[index_of(chore)]; }
  [[nodiscard]] bool is_cut_short() const { return is_cut_ != decltype(is_cut_){}; }
  [[nodiscard]] bool is_behind(Time now) const { return cut_short_at_ > now - 2 * kSecond; }

 private:
  static std::size_t index_of(Chore chore) { return static_cast<std::size_t>(chore); }

  Host& host_;
  const TurnTuning& tuning_;
  std::optional<Time> began_;
  Time slice_ = tuning_.shortest_slice;
  Chore chore_ = Chore::arrivals;
  Time length_ = slice_;
  std::optional<Time> until_;
  std::array<bool, 3> is_cut_{};
  Time cut_short_at_ = kLongAgo;
};

}  // namespace hearsay
