// Names the part of Hearsay that some code belongs to: its folder in src/protocol, or else in src.
// So a new folder is a new part, with no change here.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace hearsay::lone {

using Shares = std::map<std::string, double>;
// Addresses in this process or a fork of it, the innermost first.
using CallStack = std::vector<std::uintptr_t>;

// Gives each weight to the innermost code that is in a part and is no mere tool of one. It needs
// addr2line and a build with line tables, and without them calls all of this program "unsorted".
Shares sort_into_parts(const std::map<CallStack, double>& weights);

}  // namespace hearsay::lone
