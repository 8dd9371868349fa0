// Which of those that joined under one name a line of a fleet file is about.
//
// After a recovery or another founding, a worker may get the very name and id of one that the
// record has lost. So its `edits` begin at a number that stands for the lineage, and every line
// about it carries those.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

inline constexpr std::uint32_t kEditsOfALineage = 100'000;

// For a worker that joins in that lineage, after that many recoveries. Foundings, and rival
// recoveries, differ only by the former.
constexpr std::uint32_t first_edits(std::uint64_t recoveries, std::uint64_t lineage) {
  return static_cast<std::uint32_t>(1 + recoveries % 16 * 1024 + lineage % 1024) * kEditsOfALineage;
}

template <class Entry>
bool is_same_joiner(const Entry& listed, const std::type_identity_t<Entry>& known) {
  return listed.name == known.name && listed.id == known.id && listed.reuses == known.reuses &&
         listed.edits / kEditsOfALineage == known.edits / kEditsOfALineage;
}

}  // namespace hearsay
