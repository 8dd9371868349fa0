// Keeps word of each failure in the mailbox until the program dismisses it.
#pragma once

#include <vector>

#include "client/packed_outcomes.hpp"
#include "ipc/view.hpp"

namespace hearsay {

class Failures {
 public:
  // Takes over what earlier incarnations left in the log.
  Failures(const Mailbox& mailbox, const Permit& permit, std::size_t columns);

  // So that adding this many cannot fail for want of memory.
  void reserve(std::size_t count);
  // Logs a failure. Do so before the channel's `reported` mark passes it.
  void add(const Outcome& failure);
  [[nodiscard]] std::size_t untaken() const { return placed_.size() - taken_ + unplaced_.size(); }
  // Whether as many wait as the log has places, so that no more should be added unasked.
  [[nodiscard]] bool has_plenty() const { return untaken() >= places_.size(); }
  // Appends the failures that the program has not had yet. If memory runs out, it takes none.
  void take(std::vector<Outcome>& out);
  // Whether records of earlier incarnations were lost.
  [[nodiscard]] bool lost() const { return lost_; }

  // These two work after the incarnation has ended too, but not on what a successor has taken over.
  void dismiss(const Outcome& failure);
  void dismiss_lost() { release(log_.lost); }

 private:
  struct Kept {
    Outcome outcome;  // A copy, since a successor may use the place again.
    std::size_t place;
  };

  void release(std::atomic<Incarnation>& holder) const;

  FailureLog& log_;
  std::span<LoggedFailure> places_;
  Incarnation incarnation_;
  std::vector<Kept> placed_;    // The undismissed failures that have a place in the log.
  std::size_t taken_ = 0;       // The program has had the first so many of those.
  std::size_t first_free_ = 0;  // No place before it is free.
  PackedOutcomes unplaced_;     // The rest, until they are taken.
  // The set of the rest, until they are dismissed. The log's `overflowed` stands for it.
  std::uint64_t unplaced_sum_ = 0;
  bool lost_ = false;
};

}  // namespace hearsay
