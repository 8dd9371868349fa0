// One rule for whatever is bounded and shared: nobody is refused without getting a place in line,
// and whoever is first is served once the present holders have had a turn each.
//
//   A floor:  each kind of user has room that no other kind can take. If freeing one thing needs
//             another, they are different kinds.
//   A line:   what is freed goes to a waiter, and not to whoever asks next. Priority is a weight.
//   A recall: once a waiter has waited for a lease, holders are to give way.
//
// Nothing here is thread-safe, reads a clock, or allocates while nobody waits.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/assert.hpp"
#include "base/time.hpp"

namespace hearsay {

// Says whose turn it is among a few kinds, so that those which keep wanting get units in proportion
// to their weights. One that wants nothing saves nothing up.
template <std::size_t Kinds>
class WeightedTurns {
 public:
  using Weights = std::array<std::uint8_t, Kinds>;  // From 1 to 16.

  constexpr explicit WeightedTurns(const Weights& weights) : weights_(weights) {}

  // Of the kinds for which `wants(kind)`, the one that is furthest behind. The lowest wins a tie.
  template <class Wants>
  [[nodiscard]] std::optional<std::size_t> next(Wants wants) const {
    std::optional<std::size_t> first;
    for (std::size_t kind = 0; kind < Kinds; ++kind) {
      if ((!first || ahead_[kind] < ahead_[*first]) && wants(kind)) first = kind;
    }
    return first;
  }
  // That kind has had so many units.
  void charge(std::size_t kind, std::size_t units) {
    const std::uint64_t level = ahead_[kind];
    for (std::uint64_t& ahead : ahead_) ahead -= std::min(ahead, level);
    ahead_[kind] = units * kScale / weights_[kind];
  }

 private:
  static constexpr std::uint64_t kScale = 240;

  Weights weights_;
  std::array<std::uint64_t, Kinds> ahead_{};
};

struct PoolShare {
  std::size_t floor = 0;  // At least the kind's largest request.
  std::uint8_t weight = 1;
};

// Counts what each kind holds, and keeps its line. Holders keep their own note of what they hold.
// A `Waiter` is a small value that names one, and whose member `units` says how many it wants.
template <class Waiter, std::size_t Kinds>
class Pool {
 public:
  enum class Grant : std::uint8_t {
    taken,
    declined,  // It no longer wants any, and leaves the line.
    not_yet,   // It stays first, and those behind it wait.
  };

  Pool(const std::array<PoolShare, Kinds>& shares, Time lease)
      : turns_(weights_of(shares)), lease_(lease) {
    for (std::size_t kind = 0; kind < Kinds; ++kind) kinds_[kind].share = shares[kind];
  }

  // Either may fall below what is held. A floor stands whatever the capacity.
  void set_capacity(std::size_t units) { capacity_ = units; }
  void set_floor(std::size_t kind, std::size_t units) { kinds_[kind].share.floor = units; }

  // False if the units are not there, or waiters need them. The user should then `wait`.
  [[nodiscard]] bool take(std::size_t kind, std::size_t units) {
    Kind& own = kinds_[kind];
    if (!is_within_floor(own, own.wanted + units) && !fits(kind, units, true)) return false;
    own.held += units;
    return true;
  }
  // Counts units that are held already, as after a restart, whether or not they fit.
  void note_held(std::size_t kind, std::size_t units) { kinds_[kind].held += units; }
  void give_back(std::size_t kind, std::size_t units) {
    HEARSAY_ASSERT(kinds_[kind].held >= units);
    kinds_[kind].held -= units;
  }

  // The place lasts until it is served or withdrawn. A user must not take two.
  void wait(std::size_t kind, const Waiter& waiter, Time now) {
    Kind& own = kinds_[kind];
    own.line.push_back(waiter);
    own.wanted += waiter.units;
    if (own.watched == 0) own.watch(now, false);
  }
  template <class Picks>
  void withdraw(std::size_t kind, Picks picks) {
    Kind& own = kinds_[kind];
    std::size_t place = 0;
    std::size_t kept = 0;
    const std::size_t watched = own.watched;
    for (const Waiter& waiter : own.waiters()) {
      if (picks(waiter)) {
        own.wanted -= waiter.units;
        own.watched -= place < watched ? 1 : 0;
      } else {
        own.line[kept++] = waiter;
      }
      ++place;
    }
    own.line.erase(own.line.begin() + static_cast<std::ptrdiff_t>(kept), own.line.end());
    own.first = 0;
  }

  // Offers what is free to the waiters, by calling `grant(kind, waiter)`, which must not call this
  // pool. Free units gather for the one whose turn it is. Call it when units have been given back,
  // and several times a lease while any waits.
  template <class Offer>
  void serve(Time now, Offer grant) {
    std::array<bool, Kinds> is_held_up{};
    const auto waits = [&](std::size_t kind) { return !is_held_up[kind] && waiting(kind) != 0; };
    const auto is_short_of_floor = [&](std::size_t kind) {
      return waits(kind) && is_within_floor(kinds_[kind], kinds_[kind].waiters().front().units);
    };
    for (;;) {
      const std::optional<std::size_t> floored = turns_.next(is_short_of_floor);
      const std::optional<std::size_t> kind = floored ? floored : turns_.next(waits);
      if (!kind) break;
      Kind& own = kinds_[*kind];
      const Waiter waiter = own.waiters().front();
      if (!floored && !fits(*kind, waiter.units, false)) break;
      const Grant answer = grant(*kind, waiter);
      is_held_up[*kind] = answer == Grant::not_yet;
      if (is_held_up[*kind]) continue;
      own.drop_first();
      if (answer != Grant::taken) continue;
      own.held += waiter.units;
      if (!floored) turns_.charge(*kind, waiter.units);
    }
    for (Kind& each : kinds_) {
      if (each.watched == 0) each.watch(now, now - each.watched_since >= lease_);
    }
  }

  // Whether that kind's holders should give way, each once it has had its turn: for a waiter of
  // their own kind, or for another's while they have more than their share.
  [[nodiscard]] bool recalls(std::size_t kind, Time now) const {
    const Kind& own = kinds_[kind];
    return std::ranges::any_of(kinds_, [&](const Kind& other) {
      return other.watched != 0 && (other.follows_late || now - other.watched_since >= lease_) &&
             (&other == &own || (own.held > own.share.floor &&
                                 own.held * other.share.weight > other.held * own.share.weight));
    });
  }

  [[nodiscard]] std::size_t held(std::size_t kind) const { return kinds_[kind].held; }
  [[nodiscard]] std::span<const Waiter> line(std::size_t kind) const {
    return kinds_[kind].waiters();
  }
  [[nodiscard]] std::size_t waiting(std::size_t kind) const { return line(kind).size(); }
  [[nodiscard]] bool has_waiters() const {
    return std::ranges::any_of(kinds_, [](const Kind& each) { return !each.line.empty(); });
  }
  // The capacity that has room for all that is held, and for every floor.
  [[nodiscard]] std::size_t spoken_for() const {
    std::size_t units = 0;
    for (const Kind& each : kinds_) units += std::max(each.held, each.share.floor);
    return units;
  }

 private:
  struct Kind {
    PoolShare share;
    std::size_t held = 0;
    std::size_t wanted = 0;  // By all in the line.
    std::vector<Waiter> line;
    std::size_t first = 0;  // Those before it have been served.
    // So many at the front have waited since then at least. That spares each place a time.
    std::size_t watched = 0;
    Time watched_since = 0;
    bool follows_late = false;  // Those before them waited for a lease, so these may have too.

    [[nodiscard]] std::span<const Waiter> waiters() const { return std::span(line).subspan(first); }
    void watch(Time now, bool were_late) {
      follows_late = were_late;
      watched = waiters().size();
      watched_since = now;
      if (watched == 0) line.shrink_to_fit();
    }
    void drop_first() {
      wanted -= line[first].units;
      watched -= watched != 0 ? 1 : 0;
      if (2 * ++first < line.size()) return;
      line.erase(line.begin(), line.begin() + static_cast<std::ptrdiff_t>(first));
      first = 0;
    }
  };

  static typename WeightedTurns<Kinds>::Weights weights_of(
      const std::array<PoolShare, Kinds>& shares) {
    typename WeightedTurns<Kinds>::Weights weights{};
    std::ranges::transform(shares, weights.begin(), &PoolShare::weight);
    return weights;
  }
  static bool is_within_floor(const Kind& own, std::size_t units) {
    return own.held + units <= own.share.floor;
  }
  [[nodiscard]] bool fits(std::size_t kind, std::size_t units, bool after_waiters) const {
    std::size_t all = 0;
    for (std::size_t index = 0; index < Kinds; ++index) {
      const Kind& each = kinds_[index];
      all += std::max(each.share.floor,
                      each.held + (after_waiters ? each.wanted : 0) + (index == kind ? units : 0));
    }
    return all <= capacity_;
  }

  std::array<Kind, Kinds> kinds_;
  WeightedTurns<Kinds> turns_;
  std::size_t capacity_ = 0;
  Time lease_;
};

// For a holder that can give way only by starting nothing new until its work has drained. It may
// need to go on before it can finish, so the recall is lifted now and then, ever more seldom.
class Recall {
 public:
  // Call at a steady pace, once the holder has had its turn.
  void note(bool is_recalled) { looks_ = is_recalled ? looks_ + 1 : 0; }
  // It is lifted for the last quarter of each doubling of its age.
  [[nodiscard]] bool is_due() const {
    return looks_ != 0 && (looks_ < 8 || looks_ >> (std::bit_width(looks_) - 3) != 7);
  }

 private:
  std::uint16_t looks_ = 0;
};

}  // namespace hearsay
