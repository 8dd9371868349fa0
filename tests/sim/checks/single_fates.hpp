// The fate that `wait_for_outcome` gives must be the one that `outcomes` reports.
#pragma once

#include "client/endpoint.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

inline void check_single_fates(Endpoint& sender, std::span<const Outcome> reported) {
  const bool may_forget = sender.ledger().sent() > Worker::kFailuresRemembered;
  for (const Outcome& outcome : reported) {
    if (outcome.last.incarnation != sender.incarnation() || outcome.last.number == 0) continue;
    for (const MessageId& id : {outcome.first, outcome.last}) {
      const Result<Fate> fate = sender.ledger().fate_of(id);
      if (id.incarnation != sender.incarnation() || fate == outcome.fate ||
          (may_forget && fate == Fate::unknown))
        continue;
      violate("outcome", "message {} from {} to {} ended as {}, but a wait for it gave {}",
              id.number, id.sender, id.receiver, name(outcome.fate),
              fate ? std::string(name(*fate)) : fate.error().message());
    }
  }
}

}  // namespace hearsay::sim
