// The parts of the view that say who holds the newest knowledge of each worker, and what proves it.
// src/protocol/holders/README.md has the invariants.
#pragma once

#include <algorithm>
#include <hearsay/answers.hpp>
#include <utility>

#include "base/time.hpp"
#include "base/worker_ids.hpp"
#include "ipc/latch.hpp"

namespace hearsay {

// That a worker holds an event of a subject, and perhaps read a message from it.
struct Holding {
  Incarnation incarnation = 0;  // The holder's; 0 marks a free place.
  std::uint64_t event = 0;
  std::uint64_t send_count : 48 = 0;
  std::uint64_t worker : 16 = 0;
  std::int64_t since_ms : 48 = kLongAgo / kMillisecond;  // The event was made after this.
  std::uint64_t reuses : 16 = 0;                         // The top half of the holder's id.

  [[nodiscard]] WorkerId public_id() const { return hearsay::public_id(worker, reuses); }
  [[nodiscard]] Time since() const { return Time{since_ms} * kMillisecond; }
  void set_since(Time time) { since_ms = std::max(time, kLongAgo) / kMillisecond; }
  // A total order, so that tables which have heard the same claims keep the same ones.
  [[nodiscard]] bool beats(const Holding& other) const {
    if (event != other.event) return event > other.event;
    return send_count != other.send_count ? send_count > other.send_count : worker < other.worker;
  }
};
static_assert(sizeof(Holding) == 32);

// What holdings are ranked by.
using Measure = std::uint64_t (*)(const Holding&);
inline std::uint64_t event_held(const Holding& one) { return one.event; }
inline std::uint64_t send_read(const Holding& one) { return one.send_count; }

// The subject itself had got no further than this by then, so neither had any worker.
struct Ceiling {
  std::uint64_t value = 0;
  Time at = kLongAgo;  // `kEndOfTime` once it has ended.
};
// An answer may rest on a ceiling that is this old, besides its way here.
inline constexpr Time kCeilingLasts = 2 * kSecond;

inline constexpr std::uint64_t kNoFloor = UINT64_MAX;

// What is known of the workers that a generation does not list, by their events or by their sends.
struct Proof {
  std::array<Ceiling, 2> ceilings;  // For the winner, and for the last that an answer names.
  // At the last canvass, none of them had more. `kNoFloor` if some had forgotten.
  std::uint64_t floor = kNoFloor;
  // The same for workers that were silent, and may come back with what they had.
  std::uint64_t away_floor = 0;

  // When it was last sure that nobody had more than this, or `kLongAgo`.
  [[nodiscard]] Time capped_at(std::uint64_t value) const {
    Time latest = kLongAgo;
    for (const Ceiling& one : ceilings)
      latest = one.value <= value ? std::max(latest, one.at) : latest;
    return latest;
  }
};

// The best holders and readers of one incarnation of a subject.
struct Generation {
  // The best four holders, the last four readers, and holders on two other machines.
  static constexpr std::size_t kPlaces = 2 * Ranking::kCapacity + 2;

  Incarnation incarnation = 0;
  Incarnation successor = 0;     // The next to start, if its machine has said so.
  std::uint64_t best_event = 0;  // Of any holder, gone or not.
  Proof events;
  Proof sends;
  Holding lost_reader;  // The best of those that have lost their places by ending.
  std::array<Holding, kPlaces> holdings;  // Best first.

  [[nodiscard]] std::span<const Holding> listed() const {
    return {holdings.begin(), std::ranges::find(holdings, 0U, &Holding::incarnation)};
  }
};

// The incarnations that a canvass found out less about than those which are kept.
struct Omissions {
  // Any that is not kept was known to nobody, unless it is below this.
  Incarnation unsure_below = 0;
  Incarnation unplaced = 0;  // The newest that was known, and is not kept.

  void add(const Omissions& more) {
    unsure_below = std::max(unsure_below, more.unsure_below);
    unplaced = std::max(unplaced, more.unplaced);
  }
  friend bool operator==(const Omissions&, const Omissions&) = default;
};

// The last time that every machine with a living worker was asked about a subject.
struct Canvassed {
  Time at = 0;
  Time good_until = 0;
  Time cover = 0;  // Names the set of those machines: see `ViewHeader::covers_from`.
  Omissions omissions;
  MachineId clerk = 0;
  // Since then a silent holder has lost its place here, though its clerk may still list it.
  bool has_dropped_away = false;
};

// The two newest that anyone has learnt of, and then an earlier one that outlasts a crash loop.
inline constexpr std::size_t kGenerations = 3;

struct StandingsHead {
  // It has started. By the word of the subject's machine, it had no later incarnation then.
  Incarnation newest = 0;
  Time newest_at = 0;
  Canvassed canvass;
};

struct Standings : StandingsHead {
  std::array<Generation, kGenerations> generations;

  [[nodiscard]] const Generation* find(Incarnation incarnation) const {
    const auto* found = std::ranges::find(generations, incarnation, &Generation::incarnation);
    return incarnation != 0 && found != generations.end() ? found : nullptr;
  }
  [[nodiscard]] std::size_t index_of(const Generation& own) const {
    return static_cast<std::size_t>(&own - generations.data());
  }
  [[nodiscard]] std::span<Generation> kept() {
    return {generations.begin(), std::ranges::find(generations, 0U, &Generation::incarnation)};
  }
};

// As the view has them. Few questions are about earlier generations, so those share a pool.
struct StoredStandings {
  StandingsHead head;
  // Of the second and third generations, even if they have lost their seats.
  std::array<Incarnation, kGenerations - 1> earlier{};
  // From 1, or 0 for none. The third has one only while the second has.
  std::array<std::uint32_t, kGenerations - 1> seats{};
  Generation newest;

  [[nodiscard]] bool lacks(std::size_t rank) const {
    return earlier[rank] != 0 && seats[rank] == 0;
  }
};
// Each seat is guarded by its subject's lock.
struct EarlierPlace {
  static constexpr std::size_t kSeats = 2;

  std::array<Generation, kSeats> generations;
  std::array<std::uint32_t, kSeats> owners{};  // The subject plus 1, or 0.
};
// They seat the second generation of each of 16,000 subjects, and 256 third ones.
constexpr std::size_t earlier_places(std::size_t columns) {
  columns = blocks_for(columns) * kBlockCells;
  return std::min({columns, 128 + columns / 2, std::size_t{8192}});
}
constexpr std::size_t earlier_seats(std::size_t columns) {
  return EarlierPlace::kSeats * earlier_places(columns);
}

// The last incarnations of a subject that have each lived as long as the one before them here, or a
// minute. Only the subject's own agent sees a life begin and end, so all others go by its word.
struct LastingLives {
  static constexpr std::size_t kCapacity = kGenerations;
  static constexpr std::uint16_t kLongMs = 60'000;

  std::array<Incarnation, kCapacity> incarnations{};  // The newest first.
  std::array<std::uint16_t, kCapacity> lived_ms{};
  // It is retired, and a reader that had no place has forgotten it. So the last may be missing.
  bool has_lost_readings = false;
  // On its own machine: the last that was seen to run, and since when.
  Incarnation timed = 0;
  Time began_at = 0;

  [[nodiscard]] bool has(Incarnation incarnation) const {
    return incarnation != 0 && std::ranges::find(incarnations, incarnation) != incarnations.end();
  }
  // Whether the first should have the last place in the standings rather than the second.
  [[nodiscard]] bool outlasts(Incarnation one, Incarnation other) const {
    return has(one) && (one > other || !has(other));
  }
  // It has lived at least that long.
  void note(Incarnation incarnation, std::uint64_t ms) {
    std::array<std::pair<Incarnation, std::uint16_t>, kCapacity + 1> all;
    for (std::size_t place = 0; place < kCapacity; ++place)
      all[place] = {std::exchange(incarnations[place], 0), std::exchange(lived_ms[place], 0)};
    all.back() = {incarnation, std::min<std::uint64_t>(ms, kLongMs)};
    std::ranges::sort(all);
    for (const auto& [one, lived] : all) {
      if (lived < lived_ms[0]) continue;
      if (one != incarnations[0]) {
        std::shift_right(incarnations.begin(), incarnations.end(), 1);
        std::shift_right(lived_ms.begin(), lived_ms.end(), 1);
      }
      incarnations[0] = one;
      lived_ms[0] = lived;
    }
  }
};

// A subject's newest event that is known here to have been learnt.
struct Lead {
  Stamp best;
  Time learnt_at = kLongAgo;  // On its own machine, if no message taught it.
};

inline constexpr std::size_t kMostCanvassed = 128;

// How far a canvass for `freshest_exact` has got.
struct ExactCanvass {
  Time began_at = 0;
  bool has_ended = false;
  std::uint8_t count = 0;
  std::array<std::uint16_t, kMostCanvassed> subjects{};
  std::array<std::uint64_t, blocks_for(kMaxMachines)> unanswered{};

  [[nodiscard]] bool is_about(WorkerId subject) const {
    return std::ranges::count(
               std::span(subjects).first(std::min<std::size_t>(count, kMostCanvassed)), subject) !=
           0;
  }
};

}  // namespace hearsay
