// Judges a whole run.
#pragma once

#include "check/history.hpp"

namespace hearsay::chaos {

// A run in which nothing was delivered violates `progress`.
Findings judge(std::span<const Life> lives, const Circumstances& circumstances);

// Totals, then each rule's count of checks and its first violations, then the verdict.
std::string report(std::span<const Life> lives, const Findings& findings);

// For diagnosis: each life of these workers, with what passed between them.
std::string describe(std::span<const Life> lives, const std::set<Word>& workers);

}  // namespace hearsay::chaos
