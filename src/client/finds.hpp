// What a search beyond the tables adds to a field.
#pragma once

#include "client/field.hpp"

namespace hearsay {

// The best holders in a column of the matrix, with the best on each of two machines besides `home`.
class Finds {
 public:
  Finds(MachineId home, Incarnation subject_incarnation) : home_(home), of_(subject_incarnation) {}

  void offer(WorkerId worker, Incarnation incarnation, MachineId machine, Stamp stamp) {
    if (stamp.incarnation != of_) return;
    const Candidate found{incarnation, stamp.event, 0, kLongAgo, worker, machine};
    Candidate& least = *std::ranges::min_element(best_, {}, &Candidate::event);
    if (found.event > least.event) least = found;
    if (found.machine == home_) return;
    auto rival = std::ranges::find_if(away_, [&](const Candidate& one) {
      return one.incarnation != 0 && one.machine == found.machine;
    });
    if (rival == away_.end()) rival = std::ranges::min_element(away_, {}, &Candidate::event);
    if (found.event > rival->event) *rival = found;
  }
  void add_to(Field& field) const {
    for (const auto some : {std::span<const Candidate>(best_), std::span<const Candidate>(away_)}) {
      for (const Candidate& one : some) {
        if (one.incarnation != 0) field.add(one);
      }
    }
  }

 private:
  MachineId home_;
  Incarnation of_;
  std::array<Candidate, Ranking::kCapacity> best_{};
  std::array<Candidate, 2> away_{};
};

}  // namespace hearsay
