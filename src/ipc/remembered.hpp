// A memory with two places for a subject's earlier incarnations, which knows what it has dropped.
#pragma once

#include "ipc/standings.hpp"

namespace hearsay {

struct Remembered {
  Incarnation incarnation = 0;
  // The first that was dropped between this one and the next that is remembered, or 0.
  Incarnation dropped_from = 0;

  [[nodiscard]] bool is_used() const { return incarnation != 0 || dropped_from != 0; }
};

// The workers of a machine that knew most of an incarnation when they learnt of a later one.
struct Superseded {
  struct [[gnu::packed]] Knower {
    std::uint64_t event : 48 = 0;
    std::uint64_t worker : 16 = 0;
    std::uint32_t life = 0;  // The low half of its incarnation.
  };
  Remembered of;
  std::uint64_t floor = 0;     // The others knew no more.
  std::array<Knower, 4> best;  // An answer may leave three out.
};
using SupersededPlaces = std::array<Superseded, 2>;

// Frees the first place, which is the later one's. A crash loop does not push out one that lasted.
template <class Place>
void make_way(std::array<Place, 2>& places, const LastingLives& lasting) {
  const Place later = std::exchange(places[0], {});
  Remembered& older = places[1].of;
  if (!older.is_used() || lasting.outlasts(later.of.incarnation, older.incarnation)) {
    places[1] = later;
  } else if (older.dropped_from == 0) {
    older.dropped_from = later.of.incarnation;
  }
}

// Calls `visit(from, below)` for each stretch of incarnations that such a memory may have dropped.
template <class Visit>
void for_each_dropped(Incarnation current, Remembered later, Remembered older, Visit visit) {
  if (later.dropped_from != 0) visit(later.dropped_from, current);
  if (older.dropped_from != 0) visit(older.dropped_from, later.incarnation);
  if (older.incarnation != 0) visit(Incarnation{1}, older.incarnation);
}

}  // namespace hearsay
