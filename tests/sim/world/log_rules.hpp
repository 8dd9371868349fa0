// Two invariants of logs, checked against the disk itself as each job is given to it. Files that a
// fault has harmed are excused from the first.
#pragma once

#include "sim/world/computer.hpp"

namespace hearsay::sim {

// `unsynced pages`: a head is written only once every page that it names is synced on that disk.
void require_pages_first(const Computer& computer, const CopyJob& job);
// `named pages`: none is changed or removed while any head that a scan could find names it.
void require_named_pages_stay(const Computer& computer, const LogJob& job);

// Whether a power loss now would leave exactly the pages that the head names.
bool has_synced_pages(const Computer& computer, Owner owner, const LogHead& head);
// Every head that a power loss now would leave in `copies`, even in a free block.
std::vector<CopyScan::Copy> synced_heads(const Computer& computer);

}  // namespace hearsay::sim
