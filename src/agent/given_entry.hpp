// What a machine that joins says of itself, by its options and its address.
//
// It says so at every start, while an operator may have edited its entry since. So only what
// differs from the last start is a wish for a change. The file `joined-with` in its state folder
// has that start's address, listen, metrics and zone, and "short-lived" or "lasting", one to a
// line.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay::agent {

// Nothing if there is no such file.
std::optional<MachineEntry> load_given_entry(const std::filesystem::path& state);
Result<> save_given_entry(const std::filesystem::path& state, const MachineEntry& given);

// Raises `edits` if that changes anything.
MachineEntry with_changes(const MachineEntry& entry, const MachineEntry& last_given,
                          const MachineEntry& given);

}  // namespace hearsay::agent
