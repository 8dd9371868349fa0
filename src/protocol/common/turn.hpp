// Shares out the time of a turn, so that an agent which cannot keep up is still heard.
//
// In order of priority:
//
//   1. Signs of life, and all else that links carry for themselves.   At once, in every turn.
//   2. Relaying.                                                      At once.
//   3. Acknowledgements, outcomes, routes and the fleet record.       In every turn.
//   4. Arrivals: segments for this machine.                           Two slices.
//   5. Writing the messages that have been taken.                     One slice.
//   6. Taking messages from workers.                                  One, or less if 4 or 5 lags.
//   7. Each `Service`: all that grows with workers times ids.         A share of one slice.
//   8. Pages of logs, which their memory bounds.                      Few, while 4 to 6 lag.
//   9. The backlog for many machines that have just come back.        Little, while 4 to 6 lag.
//
// The first three cost a step for each link, machine, id or worker, and never for each pair.
//
// What has no time waits where it is, and costs nothing there. Slices go by the clock, since what
// matters is how long the agent goes unheard. journal/bounded-turns.md has the measurements.
#pragma once

#include "base/metrics.hpp"
#include "protocol/host.hpp"
#include "protocol/tuning/tuning.hpp"

namespace hearsay {

enum class Chore : std::uint8_t { arrivals, writing, taking, backlog };

enum class Service : std::uint8_t { channels, holders, rows, mailboxes, health, status };
// Of a slice, in that order.
inline constexpr std::array<Time, 6> kServiceSixteenths{4, 4, 2, 2, 2, 2};

class Turn {
  struct Account {
    Time spent = 0;
    bool has_begun = false;
    bool is_cut = false;
  };

 public:
  // Charges a service for the time from its first piece of work until its own end.
  class Share {
   public:
    Share(Turn& turn, Account& account, Time length)
        : turn_(turn), account_(account), length_(length) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { account_.spent += spent(); }

    // Ask just before each piece of work. A service's first of the turn always has time.
    [[nodiscard]] bool has_time() {
      if (account_.is_cut) return false;
      const Time now = turn_.host_.clock();
      if (!began_) began_ = now;
      if (!std::exchange(account_.has_begun, true)) return true;
      return !(account_.is_cut = account_.spent + now - *began_ >= length_);
    }
    // Call after each, with about how many cache misses it took. The simulator's clock goes by it.
    void note_looks(std::size_t count) { turn_.metrics_.service_looks += count; }
    [[nodiscard]] Time spent() const { return began_ ? turn_.host_.clock() - *began_ : 0; }

   private:
    Turn& turn_;
    Account& account_;
    Time length_;
    std::optional<Time> began_;
  };

  Turn(Host& host, const TurnTuning& tuning, Metrics& metrics)
      : host_(host), tuning_(tuning), metrics_(metrics) {}

  // Call on each input. The turn's length counts from the first.
  void note_input() {
    if (!began_) began_ = host_.clock();
  }
  // Returns its length. Slices grow until each is as long as all that a turn does outside them.
  Time end(Time now) {
    const Time length = host_.clock() - std::exchange(began_, std::nullopt).value_or(0);
    slice_ = std::clamp(length / 5, tuning_.shortest_slice, tuning_.longest_slice);
    if (is_cut_short()) cut_short_at_ = now;
    accounts_ = {};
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
  [[nodiscard]] bool is_cut_short() const {
    return was_cut(Chore::arrivals) || was_cut(Chore::writing) || was_cut(Chore::taking);
  }
  [[nodiscard]] bool is_behind(Time now) const { return cut_short_at_ > now - 2 * kSecond; }

  [[nodiscard]] Share share(Service service) {
    const auto index = static_cast<std::size_t>(service);
    return {*this, accounts_[index], slice_ * kServiceSixteenths[index] / 16};
  }

 private:
  static std::size_t index_of(Chore chore) { return static_cast<std::size_t>(chore); }

  Host& host_;
  const TurnTuning& tuning_;
  Metrics& metrics_;
  std::array<Account, kServiceSixteenths.size()> accounts_{};
  std::optional<Time> began_;
  Time slice_ = tuning_.shortest_slice;
  Chore chore_ = Chore::arrivals;
  Time length_ = slice_;
  std::optional<Time> until_;
  std::array<bool, 4> is_cut_{};
  Time cut_short_at_ = kLongAgo;
};

}  // namespace hearsay
