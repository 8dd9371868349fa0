// Which of this machine's links are fit to carry segments.
#pragma once

#include "protocol/links/links.hpp"

namespace hearsay {

// Each is a set of places in `Links::neighbours`. The fleet is told only of `usable` ones. A link
// in the other two is just avoided here, where that costs nothing to undo.
struct LinkGrades {
  std::uint64_t usable = 0;   // Not down.
  std::uint64_t suspect = 0;  // Late, or lately back.
  std::uint64_t poor = 0;     // Late, slow or congested.
};

// Also brings each link's `state` up to date.
LinkGrades grade_links(Context& context, const Links& links);

}  // namespace hearsay
