// The parts of the view that say who holds the newest knowledge of each worker.
#pragma once

#include <algorithm>
#include <hearsay/answers.hpp>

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
  Time first_learnt_at = 0;
  Time lost_at = kLongAgo;  // When it last found any holder or reader to be lost.
  // A bit for each of those that is still in its place: the holders', and then the readers'.
  std::uint8_t lost_places = 0;
  bool has_doubted = false;
};

// While a subject is busy, a machine looks this often for what its workers knew the last time and
// the tables still lack. Every machine reads every claim, so it grows with the number of subjects.
inline constexpr Time kLeastClaimPatience = 600 * kMillisecond;
constexpr Time claim_patience(std::size_t columns) {
  return std::max(kLeastClaimPatience, static_cast<Time>(columns) * 580 * kMicrosecond);
}

// The two newest that anyone has learnt of, and then an earlier one that outlasts a crash loop.
using Standings = std::array<Generation, 3>;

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
