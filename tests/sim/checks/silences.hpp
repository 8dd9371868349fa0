// Holds `silent`, `presence`, `coverage` and watches against the truth of that instant.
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

class Silences {
 public:
  Silences(Timeline& timeline, Tally& tally, Lives& lives, Health& health)
      : timeline_(timeline), tally_(tally), lives_(lives), health_(health) {}

  void ask(const Questioner& asker);
  void after_step(const Computer& here);

 private:
  // A watch that has followed one view from its start, and the last change of each worker.
  struct Watcher {
    std::uint64_t cursor = 0;
    std::map<WorkerId, Change> last;
    std::map<WorkerId, Time> seen_at;
    // Named by a `missed`, and by no change since, and whether a retirement accounted for that.
    std::map<WorkerId, bool> skipped;
    std::set<const Lifetime*> told;  // Or that a late `missed` has been put down to.
    std::size_t boots_missed = 0;
    Time missed_at = kLongAgo;  // When it last read any `missed`.
    bool has_missed = false;
  };

  const Watcher& catch_up(const Questioner& asker);
  void check_missed_boot(const Questioner& asker, Watcher& watcher);
  [[nodiscard]] bool may_lack_word(const Questioner& asker, const Change& before,
                                   const Change& change) const;
  bool spend_late_start(Watcher& watcher, const Change& before) const;
  [[nodiscard]] bool is_retired_unheard(const Questioner& asker, const Watcher& watcher,
                                        const Change& missed) const;
  void check_skip(const Questioner& asker, Watcher& watcher, const Change& before,
                  const Change& change) const;
  void check_end_is_told(const Questioner& asker, WorkerId q, bool reliable);
  void check_evidence(const Computer& here);
  void check_ages(const Questioner& asker, WorkerId q);
  [[nodiscard]] bool is_in_doubtful_pair(const Computer& here) const;
  void check_usable(const Questioner& asker, const Coverage& life, const Coverage& state);
  void check_modest(const Questioner& asker, const Coverage& coverage);
  void check_one_side(const Computer& here, const Coverage& coverage);
  [[nodiscard]] bool is_in_deciding_half(const Computer& here) const;
  void check_flag(const Questioner& asker, WorkerId q, const Presence* flag, bool reliable);
  void check_state_flag(const Questioner& asker, WorkerId q, const Presence* flag, bool reliable);
  [[nodiscard]] bool may_be_called_closed(const Lifetime& life) const;
  [[nodiscard]] bool may_be_called_stalled(const Lifetime& life, Duration report_age) const;
  void check_cause(const Questioner& asker, const Presence& flag);
  [[nodiscard]] Time true_silence(WorkerId q) const;

  Timeline& timeline_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  std::map<std::shared_ptr<Mapping>, Watcher> watchers_;
  std::map<std::size_t, Time> checked_at_;
  std::map<std::size_t, Time> unreliable_since_;  // By computer.
  std::map<std::size_t, Time> blind_since_;       // The same for `reliable_in_view`.
};

}  // namespace hearsay::sim
