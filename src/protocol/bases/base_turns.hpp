// Cuts the fleet's next base, if it is this machine's turn and the last one can be bettered.
//
// Each tick of the fleet's clock belongs to one machine, so no election is needed, and a machine
// that is down or quiet only misses its turn. If turns keep being missed, more machines share each.
#pragma once

#include "knowledge/base_cutter.hpp"
#include "protocol/bases/base_flood.hpp"
#include "protocol/bases/resolution.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

// Lets streams keep rows while the fleet is small enough for one each.
void size_streams(Context& context);

class BaseTurns {
 public:
  BaseTurns(Context& context, const Residents& residents, BaseFlood& flood, Resolution& resolution)
      : context_(context), residents_(residents), flood_(flood), resolution_(resolution) {}

  void follow_fleet();
  // Since the last tick, some machine was found to take so long to answer runs.
  void tick(Time longest_lag);

 private:
  [[nodiscard]] bool wants_cut();
  [[nodiscard]] Time least_gap() const;
  [[nodiscard]] bool has_turn() const;

  Context& context_;
  const Residents& residents_;
  BaseFlood& flood_;
  Resolution& resolution_;
  BaseCutter cutter_{context_.bases};
  std::size_t machines_ = 1;  // That are not retired,
  std::size_t place_ = 0;     // and how many of them come before this one.
  BaseRank highest_;          // At the last tick.
  unsigned waited_ = 0;       // Ticks for which it has wanted a cut, and no base has come.
  Time lag_ = 0;              // The longest of late.
  std::vector<const Row*> rows_;
};

}  // namespace hearsay
