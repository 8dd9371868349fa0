// Which of those that joined under one name a line of a fleet file is about.
//
// After a recovery or another founding, a worker may get the very name and id of one that the
// record has lost. So it has part of the random number of the lineage that it joined in, and every
// line about it carries that: ten bits in its `edits`, and from level 8 on 32 more in `lineage`.
#pragma once

#include "base/levels.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

inline constexpr std::uint32_t kEditsOfALineage = 100'000;

// For one that joins in that lineage, after that many recoveries. Foundings, and rival recoveries,
// differ only by the former.
void mark_joiner(auto& joiner, std::uint64_t recoveries, std::uint64_t lineage, Level level) {
  joiner.edits =
      static_cast<std::uint32_t>(1 + recoveries % 16 * 1024 + lineage % 1024) * kEditsOfALineage;
  if (level >= kLevel8) joiner.lineage = std::max(static_cast<std::uint32_t>(lineage >> 32), 1U);
}

template <class Entry>
bool is_same_joiner(const Entry& listed, const std::type_identity_t<Entry>& known) {
  return listed.name == known.name && listed.id == known.id && listed.reuses == known.reuses &&
         listed.lineage == known.lineage &&
         listed.edits / kEditsOfALineage == known.edits / kEditsOfALineage;
}

// Whether the line retires a worker that has, or may have, moved since. `last` has its id, if any
// has. It stays true once that worker has ended, so such a file never gets to retire anything.
inline bool may_lack_a_move(const WorkerEntry& listed, const WorkerEntry* last) {
  if (!listed.retired || last == nullptr) return listed.retired && listed.joined;
  WorkerEntry known = *last;
  if (known.name.empty()) known.name = listed.name;  // Another has taken it.
  return (listed.joined && !is_same_joiner(listed, known)) || retires_at_old_home(known, listed);
}

}  // namespace hearsay
