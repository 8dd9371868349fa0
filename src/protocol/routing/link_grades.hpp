// Which of this machine's links are fit to carry segments, and what each costs.
#pragma once

#include "protocol/links/links.hpp"

namespace hearsay {

// Each is a set of places in `Links::neighbours`. The fleet is told only of `usable` ones, and
// their costs. A link in the next three is just avoided here, where that costs nothing to undo.
struct LinkGrades {
  std::uint64_t usable = 0;   // Not down.
  std::uint64_t late = 0;     // It has not answered in time.
  std::uint64_t suspect = 0;  // Late, or lately back.
  std::uint64_t poor = 0;     // Late, slow or queueing.
  std::uint64_t direct = 0;   // Outside the grid, in use, and not late.
  std::uint64_t far = 0;      // It costs more than the cheapest.
  bool costs_changed = false;
};

// Also brings each link's `verdict` and `cost` up to date.
LinkGrades grade_links(MachineContext& context, const Links& links);

}  // namespace hearsay
