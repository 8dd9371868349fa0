// The values that tune bulletins, claims and row reports.
#pragma once

#include "base/time.hpp"

namespace hearsay {

struct AnswerTuning {};

}  // namespace hearsay
