// The values that tune sessions and channels.
#pragma once

#include "base/time.hpp"

namespace hearsay {

struct TransportTuning {};

}  // namespace hearsay
