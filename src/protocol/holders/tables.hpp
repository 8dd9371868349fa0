// The best few holders and readers of each worker's events, as the view shows them.
//
// A table keeps holders on two machines besides its subject's, once it has heard of them. Whoever
// then wins, a runner-up would outlive both its machine and the subject's. It keeps the best holder
// and the last readers, and it does all that again with the holders in doubt left out.
#pragma once

#include "protocol/holders/cue.hpp"
#include "protocol/liveness/doubts.hpp"

namespace hearsay {

struct HolderClaim {
  WorkerId subject = 0;
  Incarnation subject_incarnation = 0;
  Holding holding;
  // Of one that another machine has made. Its time is too early by at most what it took to come.
  MachineId origin = 0;
  Time transit = 0;
  Cue cue = Cue::none;
};

// What a claim adds to its table. An outsider is a runner-up on a machine that the table needs.
enum class Rank : std::uint8_t { none, runner_up, outsider, top };

class Tables {
 public:
  // When a subject's tables last changed.
  struct Progress {
    // When the best event last rose, and when its incarnation was first claimed.
    std::array<Time, 2> improved_at{};
    Time transit = 0;       // Of the claim that dated the best event.
    Time narrow_since = 0;  // While the newer one lacks an outsider.
    Time doubt_fades_at =
        0;  // While the view still shows one that has ended, for `inspect` to clear.
    // `inspect` may no longer see why the tables need a review: a claim has removed the lost
    // holder, or a doubt has ended that kept a better holder out.
    bool was_shaken = false;
    bool is_wide = false;         // The newest generation is known to need no outsider.
    bool is_previewed = false;    // By the last cue.
    bool has_winners = true;      // The lead may have some.
    bool awaits_verdict = false;  // An incarnation was dropped before its life was known.
    // A claim that is gone from here may have a place now that a holder is lost, or will have once
    // this machine's doubts are over.
    bool has_lost_when_full = false;
    bool has_dropped_in_doubt = false;
  };

  Tables(Context& context, const Roster& roster, const Doubts& doubts)
      : context_(context), roster_(roster), doubts_(doubts) {}
  void grow();

  // Returns whether it is the latest.
  bool preview(const HolderClaim& claim) const;
  // Call before a claim is placed.
  void take_cue(const HolderClaim& claim);
  // Places a claim if it only gives a wide table a new winner, and says whether it did.
  bool place_in_lead(const HolderClaim& claim);
  // Moves the lead's winners into the standings. `rank`, `widens`, `bar` and `of` see only those.
  void settle(WorkerId subject);

  // These start to fetch what `place_in_lead` and then `place` will need. The third reads what the
  // second fetches.
  void expect_lead(const HolderClaim& claim) const;
  void expect_standings(WorkerId subject) const;
  void expect_rivals(WorkerId subject) const;
  [[nodiscard]] Rank rank(const HolderClaim& claim) const;
  // Whether the standings have as much of that worker, in each list that the claim is for.
  [[nodiscard]] bool has_place(const HolderClaim& claim) const;
  // Whether it is of a later message than any in the standings, whose reader is lost or not.
  [[nodiscard]] bool is_last_reading(const HolderClaim& claim) const;
  // Whether the claim's holder is on a machine that the newer generation needs.
  [[nodiscard]] bool widens(const HolderClaim& claim) const;
  // A claim of no reading, about the same incarnation as this stamp, has no rank unless it is
  // higher.
  [[nodiscard]] Stamp bar(WorkerId subject) const;
  // A claim whose holder is its subject, or is lost, still says that the event has been learnt.
  void place(const HolderClaim& claim);
  // Call after lives or doubts have changed. Returns whether the tables name a worker that is lost
  // or in doubt, or lately did.
  bool inspect(WorkerId subject);

  // Whether, since the last call, claims that were dropped here may have come to deserve a place.
  bool take_need_of_recall(WorkerId subject);
  void note_lack_of_claims() { lacks_claims_ = true; }

  [[nodiscard]] const Standings& of(WorkerId subject) const {
    return context_.view.column(subject).standings.peek();
  }
  [[nodiscard]] Stamp best(WorkerId subject) const { return lead_of(subject).best; }
  [[nodiscard]] Time learnt_at(WorkerId subject) const { return lead_of(subject).learnt_at; }
  // By a claim that is still in the tables, or `kLongAgo`.
  [[nodiscard]] Time first_reported(WorkerId subject, Stamp stamp) const;
  // When any table was last found to name a worker that is lost.
  [[nodiscard]] Time last_loss_at() const { return last_loss_at_; }
  // Whether, since the last call, an incarnation that had no place has been found to need one.
  bool take_lack_of_claims() { return std::exchange(lacks_claims_, false); }
  // The subjects whose last place that incarnation took, since the last call.
  std::vector<WorkerId> take_displaced() { return std::exchange(displaced_, {}); }
  [[nodiscard]] const Progress& progress(WorkerId subject) const { return progress_[subject]; }

 private:
  class Lineup;
  struct Placing;

  [[nodiscard]] Placing plan(const HolderClaim& claim, bool settles_ties) const;
  [[nodiscard]] const Lead& lead_of(WorkerId subject) const {
    return context_.view.lead(subject).peek();
  }
  [[nodiscard]] bool is_lost(const Holding& held) const {
    return held.incarnation != 0 && !roster_.is_alive(held.worker, held.incarnation);
  }
  [[nodiscard]] std::uint8_t lost_places(const Generation& generation) const;
  void note_lost_reader(Generation& generation, const Holding& lost) const;
  void note_losses(WorkerId subject, Generation& generation);
  [[nodiscard]] const LastingLives& lasting(WorkerId subject) const {
    return context_.view.column(subject).lasting.peek();
  }
  void note_dropped(WorkerId subject, Incarnation incarnation);
  void make_place(WorkerId subject, Standings& all, std::size_t place);
  void take_verdict(WorkerId subject);
  void enter(const HolderClaim& claim);
  void correct_age(const HolderClaim& claim);
  void note_spread(WorkerId subject, bool wide);

  Context& context_;
  const Roster& roster_;
  const Doubts& doubts_;
  std::vector<Progress> progress_;
  Time last_loss_at_ = kLongAgo;
  bool lacks_claims_ = false;
  std::vector<WorkerId> displaced_;
};

}  // namespace hearsay
