// Has the agent ask every machine how long its messages have lately waited.
#pragma once

#include "client/mapped_view.hpp"
#include "ipc/wait_board.hpp"

namespace hearsay {

// Returns a survey that began at most `kSurveyGap` before the call. That takes a round trip, or as
// long again if some machine does not answer. Fails with `no_agent`.
Result<FleetWaits> take_survey(const MappedView& mapped);

}  // namespace hearsay
