// The values that tune the agent's side of its workers' mailboxes.
#pragma once

#include "base/time.hpp"

namespace hearsay {

struct ResidentTuning {};

}  // namespace hearsay
