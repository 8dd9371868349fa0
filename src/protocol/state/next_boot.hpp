// Whether this machine could save again if it rebooted now, which `--safe-to-stop` asks.
#pragma once

#include "protocol/liveness/roster.hpp"
#include "protocol/state/membership.hpp"

namespace hearsay {

// The other machines in service that do not know of a boot of this one.
struct BootTally {
  BootTally(const Context& context, const Membership::Test& knows,
            const Membership::Test& may_have_run);

  [[nodiscard]] bool do_most_know() const { return do_most_know_boot(lacking, members); }

  std::size_t members = 0;
  std::size_t lacking = 0;
  std::size_t never_started = 0;  // Those that are left out of `lacking`.
};

// Sets the metrics that say so.
void judge_next_boot(Context& context, const Roster& roster, const Membership& membership,
                     const Membership::Test& may_have_run);

}  // namespace hearsay
