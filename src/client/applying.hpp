// Asking the agent for a change of the fleet.
#pragma once

#include "client/mapped_view.hpp"
#include "ipc/applications.hpp"

namespace hearsay {

// Makes one attempt, which takes up to `ApplicationBoard::kLease`. Fails with `no_agent` if a later
// one may succeed. The change may then still be made.
Result<> apply(const MappedView& view, const ApplicationForm& form);

}  // namespace hearsay
