// What a client tells its agent that it asks about.
#pragma once

#include <cstdint>

namespace hearsay {

// One of these kinds plus a worker's id. An id alone stands for its row.
using AskId = std::uint32_t;
inline constexpr AskId kAsksOfAKind = 1 << 16;
inline constexpr AskId kAskedAboutSubject = kAsksOfAKind + 1;
inline constexpr AskId kAskedAboutEarlier = 2 * kAsksOfAKind + 1;  // Its earlier incarnations too.
inline constexpr AskId kAskedToCanvass = 3 * kAsksOfAKind;
inline constexpr AskId kAskIds = 4 * kAsksOfAKind;
// The first two, for every worker at once.
inline constexpr AskId kAskedAboutHolders = kAskedAboutSubject - 1;
inline constexpr AskId kAskedAboutAllEarlier = kAskedAboutEarlier - 1;
// For a survey of waits, at the doors: see `ask_for_survey`.
inline constexpr AskId kAskedAboutWaits = kAskIds - 1;

}  // namespace hearsay
