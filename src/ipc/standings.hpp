// The parts of the view that say who holds the newest knowledge of each worker.
#pragma once

#include <algorithm>
#include <hearsay/answers.hpp>
#include <utility>

#include "base/time.hpp"
#include "ipc/latch.hpp"

namespace hearsay {

// That a worker holds an event of a subject, and perhaps read a message from it.
struct Holding {
  Incarnation incarnation = 0;  // The holder's; 0 marks a free place.
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  std::uint64_t worker : 16 = 0;
  std::int64_t since_ms : 48 = 0;  // When the event was first learnt, by any worker.

  [[nodiscard]] Time since() const { return Time{since_ms} * kMillisecond; }
  void set_since(Time time) { since_ms = std::max(time, kLongAgo) / kMillisecond; }
};
static_assert(sizeof(Holding) == 32);
using Holdings = std::array<Holding, Ranking::kCapacity>;

// The best holders and readers of one incarnation of a subject, best first.
//
// A living worker that is missing from a list is no better than the list's last entry, not counting
// those that are there for their machine's sake or because others are in doubt. That holds up to
// `claim_patience`, and not while the places of lost workers are being filled.
struct Generation {
  Incarnation incarnation = 0;
  std::uint64_t best_event = 0;  // Of any holder, gone or not.
  Holdings holders{};
  Holdings readers{};
  Holding lost_reader;  // The best that the agent has found to be lost.
  // A worker that has learnt of a later incarnation can no longer claim this one, so the places of
  // holders lost since then may stay empty. Those who would have filled them are no better than
  // this.
  std::uint64_t lost_floor = 0;
  // When it last found any holder or reader to be lost. It shares a word with the two below.
  std::int64_t lost_at_ms : 48 = kLongAgo / kMillisecond;
  // A bit for each of those that is still in its place: the holders', and then the readers'.
  std::uint8_t lost_places = 0;
  bool has_doubted = false;

  [[nodiscard]] Time lost_at() const { return Time{lost_at_ms} * kMillisecond; }
  // Rounded up, so that no doubt ends early.
  void note_loss(Time now) { lost_at_ms = now / kMillisecond + 1; }
};

// While a subject is busy, a machine looks this often for what its workers knew the last time and
// the tables still lack. Every machine reads every claim, so it grows with the number of subjects.
inline constexpr Time kLeastClaimPatience = 600 * kMillisecond;
constexpr Time claim_patience(std::size_t columns) {
  return std::max(kLeastClaimPatience, static_cast<Time>(columns) * 580 * kMicrosecond);
}

// The two newest that anyone has learnt of, and then an earlier one that outlasts a crash loop.
using Standings = std::array<Generation, 3>;

// The last incarnations of a subject that have each lived as long as the one before them here, or a
// minute. Only the subject's own agent sees a life begin and end, so all others go by its word.
struct LastingLives {
  static constexpr std::size_t kCapacity = std::tuple_size_v<Standings>;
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

// How many of the first holders, which are on these machines, no worker without a place can beat. A
// table saves places for the best on two machines besides `home`, and those say nothing of the
// rest.
template <class Machines>
std::size_t count_exact(const Machines& machines, MachineId home) {
  const auto end = machines.end();
  const auto first = std::ranges::find_if(machines, [&](MachineId one) { return one != home; });
  const auto second =
      std::ranges::find_if(first, end, [&](MachineId one) { return one != home && one != *first; });
  std::ptrdiff_t count = Ranking::kCapacity;
  for (const auto& saved : {second, first})
    count -= saved != end && saved - machines.begin() >= count - 1 ? 1 : 0;
  return static_cast<std::size_t>(count);
}
// The same while any of them is in doubt, and has places saved for its heirs too.
inline constexpr std::size_t kLeastExact = 2;

// A subject's newest event that is known to have been learnt, and its latest winners. Every machine
// reads a claim for each event of a busy subject, and most need touch no more than this.
struct Lead {
  Stamp best;
  Time learnt_at = kLongAgo;  // When a worker first learnt it.
  // Of `best.incarnation`, the newest first. They count as part of its generation, into which the
  // agent moves them before it changes or consults that.
  std::array<Holding, 3> winners{};
};
static_assert(sizeof(Seqlock<Lead>) == 128);

// The latest claim about a subject that came only because someone here is asking. The agent decides
// nothing by it, so that tables are alike whoever asks.
struct Preview {
  Incarnation subject_incarnation = 0;
  Holding holding;
};
// Without previews, a busy subject's table is about this old at most.
inline constexpr Time kUnpreviewedLag = 800 * kMillisecond;

}  // namespace hearsay
