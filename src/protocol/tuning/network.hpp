// The values that tune links, routes and the spending of CPU.
#pragma once

#include "base/time.hpp"

namespace hearsay {

struct NetworkTuning {};

}  // namespace hearsay
