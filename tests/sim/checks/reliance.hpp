// Holds every asker's `freshest` to what the workers knew a while ago if it says that it is
// reliable in view, and demands that it says so in a calm fleet, however much of that is off.
#pragma once

#include "sim/checks/silences.hpp"

namespace hearsay::sim {

class Reliance {
 public:
  Reliance(Timeline& timeline, Tally& tally, Lives& lives, Health& health)
      : timeline_(timeline), tally_(tally), lives_(lives), health_(health) {}

  // Call while the question about `q` is being answered.
  void note_wanted(const Questioner& asker, std::span<const AskId> rows, WorkerId q);
  void check(const Questioner& asker, const FreshestOptions& options, const Freshest& answer);

 private:
  struct Note {
    const Lifetime* life;
    PlainRow row;
    std::map<const Lifetime*, std::uint64_t> read;
  };
  struct Moment {
    Time at = 0;
    std::vector<Note> notes;
  };

  void take_notes();
  // Of those who knew something that long ago, and could have been named ever since.
  std::vector<const Note*> nameable(const Questioner& asker, const FreshestOptions& options,
                                    WorkerId q, Time ago);
  void check_winner(const Questioner& asker, const FreshestOptions& options, const Freshest& answer,
                    Incarnation about);
  void check_reader(const Questioner& asker, const FreshestOptions& options, const Freshest& answer,
                    Incarnation about);
  [[nodiscard]] bool is_calm(const Computer& computer);
  void check_usable(const Questioner& asker, const FreshestOptions& options,
                    const Freshest& answer);

  Timeline& timeline_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  std::deque<Moment> past_;  // Oldest first.
  // By computer and row: when a run of questions first and last wanted it.
  std::map<std::pair<std::size_t, WorkerId>, std::pair<Time, Time>> wanted_;
  bool awaits_rows_ = false;
};

}  // namespace hearsay::sim
