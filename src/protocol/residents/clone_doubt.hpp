// Whether a clone may have stood in for this machine during a pause, unknown to it.
//
// The clone's readers may have had later messages than those in the queues here. Most witnesses
// have recorded its start, so a machine that hears most of them again would have been told.
#pragma once

#include "protocol/epochs/witnesses.hpp"
#include "protocol/liveness/roster.hpp"

namespace hearsay {

class CloneDoubt {
 public:
  // Call each turn.
  bool review(const Context& context, const Roster& roster) {
    if (context.now - std::exchange(reviewed_at_, context.now) >= kLeastStandIn)
      resumed_at_ = context.now;
    const auto is_heard_since = [&](MachineId one) { return roster.heard_at(one) >= *resumed_at_; };
    if (resumed_at_ && Witnesses(context.fleet).are_most(is_heard_since)) resumed_at_.reset();
    return resumed_at_.has_value();
  }

 private:
  static constexpr Time kLeastStandIn = kSecond;

  Time reviewed_at_ = kEndOfTime;
  std::optional<Time> resumed_at_;
};

}  // namespace hearsay
