// Keeps word of each failure in the mailbox until the program has taken it and lived on.
#pragma once

#include <vector>

#include "client/caller.hpp"
#include "client/packed_outcomes.hpp"
#include "ipc/view.hpp"

namespace hearsay {

// How an incarnation treats what its predecessors left.
struct Heir {
  Inherit inherit = Inherit::take;
  std::uint64_t process = 0;  // Random, and the same for all handles of one process.
};

class Failures {
 public:
  // Takes over what earlier incarnations left in the log.
  Failures(const Mailbox& mailbox, const Permit& permit, Heir heir, std::size_t columns);

  // So that adding this many cannot fail for want of memory.
  void reserve(std::size_t count);
  // Logs a failure. Do so before the channel's `reported` mark passes it.
  void add(const Outcome& failure);
  [[nodiscard]] std::size_t untaken() const { return untaken_.size() + unplaced_.size(); }
  // Whether as many wait as the log has places, so that no more should be added unasked.
  [[nodiscard]] bool has_plenty() const { return untaken() >= places_.size(); }
  // Appends the failures that no caller has had yet. If memory runs out, it takes none.
  void take(Caller caller, std::vector<Outcome>& out);
  // Whether records were lost. That word is taken along with the caller's next outcomes, since a
  // program needs both before it can tell which messages it is about.
  bool take_lost(Caller caller);
  void dismiss(const Outcome& failure);
  void dismiss_lost() { release(log_.lost); }
  // The caller has asked for outcomes again, so what it took before is acted on.
  void came_back(Caller caller);
  // The caller is closing the worker, and so has acted on all that it was told.
  void closing(Caller caller);
  // The incarnation has ended. What a caller has in hand now, only that caller can answer for.
  void close();
  // The program is done with the closed handle, and so with what it took after closing. It also
  // shows that by opening the successor.
  void forget_taken();
  // The handle goes, but not as a sign of that.
  void leave_taken();

 private:
  static constexpr Caller kNobody = 0;

  struct Kept {
    Outcome outcome;
    std::atomic<Incarnation>* holder;  // In the log; null once the next incarnation must have it.
  };
  struct Taken {
    std::atomic<Incarnation>* holder;
    Caller taker;
    bool after_close;
    friend bool operator==(const Taken&, const Taken&) = default;
  };

  std::atomic<Incarnation>* find_place(const Outcome& failure);
  void note_taken(const Taken& taken);
  void release(std::atomic<Incarnation>& holder) const;
  template <class Done>
  void forget(Done done);

  FailureLog& log_;
  std::span<LoggedFailure> places_;
  Incarnation incarnation_;
  Heir heir_;
  std::vector<Kept> untaken_;         // Those that have a place in the log.
  PackedOutcomes unplaced_;           // The rest.
  bool overflow_is_untaken_ = false;  // The log's `overflowed` stands for one of those.
  // At most three for each place, however many callers take failures and never come back.
  std::vector<Taken> taken_;
  std::size_t first_free_ = 0;   // No place before it is free.
  bool overflow_stays_ = false;  // More callers have had part in it than are remembered.
  bool closed_ = false;
  bool lost_ = false;
  Caller lost_taker_ = kNobody;
  bool lost_is_taken_ = false;
  bool lost_asked_after_close_ = false;
};

}  // namespace hearsay
