// Keeps word of each failure in the mailbox until the program has taken it and lived on.
#pragma once

#include <vector>

#include "ipc/view.hpp"

namespace hearsay {

// A thread of the program. Only its own next call shows that it is done with what it took.
using Caller = std::int32_t;

// How an incarnation treats what its predecessors left.
struct Heir {
  Inherit inherit = Inherit::take;
  std::uint64_t process = 0;  // Random, and the same for all handles of one process.
};

class Failures {
 public:
  // Takes over what earlier incarnations left in the log.
  Failures(const Mailbox& mailbox, const Permit& permit, Heir heir, std::size_t columns);

  // Logs a failure. Do so before the channel's `reported` mark passes it.
  void add(const Outcome& failure);
  [[nodiscard]] bool any_untaken() const { return untaken_ != 0; }
  // Whether as many wait as the log has places, so that no more should be added unasked.
  [[nodiscard]] bool has_plenty() const { return untaken_ >= places_.size(); }
  // Appends the failures that no caller has had yet.
  void take(Caller caller, std::vector<Outcome>& out);
  // Whether records were lost. That word is taken along with the caller's next outcomes, since a
  // program needs both before it can tell which messages it is about.
  bool take_lost(Caller caller);
  // The caller has asked for outcomes again, so what it took before is acted on.
  void came_back(Caller caller);
  // The caller is closing the worker, and so has acted on all that it was told.
  void closing(Caller caller);
  // Everything was taken after closing. It counts as acted on if this process opens the successor.
  void note_collected();
  // The program is done with the closed handle.
  void forget_taken();

 private:
  static constexpr Caller kNobody = 0;

  struct Kept {
    Outcome outcome;
    std::atomic<Incarnation>* holder;  // In the log; null once the next incarnation must have it.
    Caller taker = kNobody;
  };

  std::atomic<Incarnation>* find_place(const Outcome& failure);
  void free(std::atomic<Incarnation>& holder) const;
  template <class Done>
  void forget(Done done);

  FailureLog& log_;
  std::span<LoggedFailure> places_;
  Incarnation incarnation_;
  Heir heir_;
  std::vector<Kept> kept_;
  std::size_t first_free_ = 0;  // No place before it is free.
  std::size_t untaken_ = 0;
  bool lost_ = false;
  Caller lost_taker_ = kNobody;
  bool lost_is_taken_ = false;
};

}  // namespace hearsay
