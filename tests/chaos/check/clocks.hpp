// Carries a time from one machine's clock to another's, by the offsets that the hosts measured.
#pragma once

#include <map>
#include <span>

#include "check/life.hpp"

namespace hearsay::chaos {

// A record with no measurement at all is of one host, whose machines share a clock.
class Clocks {
 public:
  // `skew` widens every comparison between two machines.
  Clocks(std::span<const Life> lives, Micros skew);

  // Bounds on what the clock of machine `to` read when that of `from` read `time`.
  [[nodiscard]] Span convert(Micros time, Word from, Word to) const;
  // Roughly what the first machine's clock read then. If `convert(t, a, b).from` is at least `u`,
  // then `on_first_clock(t, a).to` is at least `on_first_clock(u, b).from`.
  [[nodiscard]] Span on_first_clock(Micros time, Word machine) const;
  // False if other machines measured their clocks and this one did not.
  [[nodiscard]] bool covers(Word machine) const;
  // One line on how far apart the clocks were and how well that is known; or nothing.
  [[nodiscard]] std::string summary() const;

 private:
  [[nodiscard]] Offset offset_at(Micros time, Word machine) const;

  Micros skew_;
  // In order of time. Each is narrowed by all the others, so a time needs only its two neighbours.
  std::map<Word, std::vector<Offset>> offsets_;
  std::map<Word, Offset> extremes_;  // The least and the most of all of a machine's.
  std::size_t steps_ = 0;
};

}  // namespace hearsay::chaos
