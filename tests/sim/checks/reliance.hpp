// Holds every asker's `freshest` to what the workers knew a while ago if it says that it is
// reliable in view, and demands that it says so in a calm fleet, however much of that is off.
#pragma once

#include "sim/checks/silences.hpp"

namespace hearsay::sim {

// What that computer's answer about `q` rests on, for a complaint.
std::string describe_standings(const Computer& computer, WorkerId q);

class Reliance {
 public:
  Reliance(Timeline& timeline, Tally& tally, Lives& lives, Health& health)
      : timeline_(timeline), tally_(tally), lives_(lives), health_(health) {}

  // Call while a question is being answered.
  void note_asked(const Questioner& asker, AskId ask);
  void check(const Questioner& asker, const FreshestOptions& options, const Freshest& answer);
  // Begins an exact question on that observer's computer, or checks the one that has since ended.
  void ask_exactly(const Questioner& observer, WorkerId q);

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
  struct Exact {
    WorkerId subject = 0;
    Time asked_at = 0;  // On the asker's clock.
    Moment moment;
  };

  [[nodiscard]] Moment present() const;
  void take_notes();
  // Null if the notes do not go back so far.
  [[nodiscard]] const Moment* before(const Ranking& ranking) const;
  // Of those who knew something then, and could have been named ever since.
  std::vector<const Note*> nameable(const Questioner& asker, const FreshestOptions& options,
                                    const Freshest& answer, const Moment* then);
  void check_winner(const Questioner& asker, const FreshestOptions& options, const Freshest& answer,
                    Incarnation about, const Moment* then);
  void check_reader(const Questioner& asker, const FreshestOptions& options, const Freshest& answer,
                    Incarnation about, const Moment* then);
  [[nodiscard]] bool is_calm(const Computer& computer);
  void check_usable(const Questioner& asker, const FreshestOptions& options,
                    const Freshest& answer);

  Timeline& timeline_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  std::deque<Moment> past_;  // Oldest first.
  // By computer and ask: when a run of questions first and last wanted it.
  std::map<std::pair<std::size_t, AskId>, std::pair<Time, Time>> wanted_;
  std::map<std::size_t, Exact> exact_;  // By computer.
  bool is_first_ = false;
};

}  // namespace hearsay::sim
