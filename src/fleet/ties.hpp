// A line that was changed by hand, with no rise of its `edits`.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

// The count stays, so that the same file can be edited by hand again.
template <class Entry>
Entry later_of(const Entry& in_force, Entry listed, bool wins_tie) {
  const std::uint32_t lead =
      wins_tie && listed.edits == in_force.edits && !in_force.retired ? 1 : 0;
  listed.edits += lead;
  Entry later = later_of(in_force, listed);
  later.edits -= lead;
  return later;
}

}  // namespace hearsay
