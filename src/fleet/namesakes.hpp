// Which of those that joined under one name a line of a fleet file is about.
//
// After a recovery, a worker may get the very name and id of one that the record has lost. So its
// `edits` begin at a number that stands for the recovery, and every line about it carries those.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

inline constexpr std::uint32_t kEditsOfALineage = 1'000'000;

// For a worker that joins after that many recoveries, of which the last drew that lineage. Rival
// recoveries differ only by the latter.
constexpr std::uint32_t first_edits(std::uint64_t recoveries, std::uint64_t lineage) {
  if (recoveries == 0) return 0;
  return static_cast<std::uint32_t>(1 + recoveries % 16 * 128 + lineage % 128) * kEditsOfALineage;
}

template <class Entry>
bool is_same_joiner(const Entry& listed, const std::type_identity_t<Entry>& known) {
  return listed.name == known.name && listed.id == known.id && listed.reuses == known.reuses &&
         listed.edits / kEditsOfALineage == known.edits / kEditsOfALineage;
}

}  // namespace hearsay
