// Notes what every worker knows, and later demands that answers have caught up with it.
#pragma once

#include "sim/checks/answers.hpp"

namespace hearsay::sim {

// How long after an audit starts `freshest` must have caught up, and `knows(p, q)`.
inline constexpr Time kFreshestDue = kSecond;
inline constexpr Time kRowsDue = 5 * kSecond;

class Audit {
 public:
  Audit(Site& site, Tally& tally, Lives& lives, Health& health, Answers& answers);

  // Each describes an answer that is behind.
  [[nodiscard]] Complaint stale_freshest();
  [[nodiscard]] Complaint stale_row();
  // Whether every worker that was open has stayed in every computer's view.
  [[nodiscard]] bool undisturbed();

 private:
  struct Note {
    const Lifetime* life;
    PlainRow row;
    std::map<const Lifetime*, std::uint64_t> read;
  };

  using Notes = std::vector<const Note*>;

  // Calls `visit` with an observer on each computer, the notes of the workers that it can see,
  // and each subject, until it complains.
  template <class Visit>
  Complaint for_each_observer(Visit visit);
  Complaint stale_holder(const Questioner& observer, const Notes& seen, WorkerId q);
  Complaint lacks_runner_up(const Notes& seen, const Freshest& answer);
  Complaint wrongly_unheard(const Questioner& observer, WorkerId q);
  Complaint stale_reader(const Questioner& observer, const Notes& seen, const Lifetime& subject,
                         const FreshestOptions& options);

  Site& site_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  Answers& answers_;
  Time started_at_;
  std::vector<Note> notes_;
  std::vector<std::uint64_t> coarsened_;  // Rows, by each computer's agent.
  std::vector<std::size_t> columns_;      // By computer, at the start.
};

}  // namespace hearsay::sim
