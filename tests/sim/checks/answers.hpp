// Asks the queries, and holds each answer against the truth of that instant.
#pragma once

#include "sim/checks/health.hpp"

namespace hearsay::sim {

// The threshold at which silence must be right.
inline constexpr Time kSilence = kSecond;

// Who asks: a worker, or an observer if `life` is null.
struct Questioner {
  const Computer& computer;
  ViewReader queries;
  Lifetime* life = nullptr;
};

class Answers {
 public:
  Answers(Timeline& timeline, Tally& tally, Lives& lives, Health& health)
      : timeline_(timeline), tally_(tally), lives_(lives), health_(health) {}

  void ask_anything(const Questioner& asker);

  Claim knows(const Questioner& asker, WorkerId p, WorkerId q);
  Freshest freshest(const Questioner& asker, WorkerId q, const FreshestOptions& options);
  void known_by(const Questioner& asker, std::span<const WorkerId> group, WorkerId q);
  void silent(const Questioner& asker);

 private:
  // A watch that has followed one view from its start, and the last change of each worker.
  struct Watcher {
    std::uint64_t cursor = 0;
    std::map<WorkerId, Change> last;
    std::map<WorkerId, Time> seen_at;
  };

  const Watcher& catch_up(const Questioner& asker);
  void require_learnt(const Questioner& asker, WorkerId q, Stamp stamp);
  const Lifetime& check_holder(const Questioner& asker, WorkerId q, const Holder& holder,
                               const FreshestOptions& options);
  void check_age(const Questioner& asker, WorkerId q);
  void check_reliability(const Questioner& asker, bool reliable);
  void note_learnings();
  void silent_about_state(const Questioner& asker);
  void check_flag(const Questioner& asker, WorkerId q, const Presence* flag, bool reliable);
  [[nodiscard]] bool may_be_called_closed(const Lifetime& life) const;
  [[nodiscard]] bool may_be_called_crashed(const Lifetime& life) const;
  void check_cause(const Questioner& asker, const Presence& flag);
  [[nodiscard]] Time true_silence(WorkerId q) const;

  Timeline& timeline_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  std::map<std::shared_ptr<Mapping>, Watcher> watchers_;
  std::map<std::size_t, Time> unreliable_since_;        // By computer.
  std::map<WorkerId, std::deque<Learning>> learnings_;  // Those of the last second.
  Time noted_at_ = 0;
};

}  // namespace hearsay::sim
