// Lets a benchmark try other shapes and pacing without another build. See
// docs/reference/operations.md.
#pragma once

#include <hearsay/types.hpp>

#include "protocol/tuning/tuning.hpp"

namespace hearsay::agent {

inline constexpr const char* kTuningVariable = "HEARSAY_TUNING";

// The defaults, changed by a list such as "largest_cube=100,shortest_slot=3.2ms". Fails with
// `bad_config`.
Result<Tuning> parse_tuning(std::string_view list);

}  // namespace hearsay::agent
