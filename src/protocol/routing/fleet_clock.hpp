// The clock that machines align their slots, ticks and event intervals to. Only speed depends on
// it.
#pragma once

#include "protocol/routing/routes.hpp"

namespace hearsay {

// Moves `context.clock_shift` towards the neighbours'. Call it once a tick.
void follow_fleet_clock(Context& context, const Links& links, const Routes& routes);

}  // namespace hearsay
