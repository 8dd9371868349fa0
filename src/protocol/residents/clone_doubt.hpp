// Whether a clone may have stood in for this machine during a pause, unknown to it.
//
// The clone's readers may have had later messages than those in the queues here. Most witnesses
// have recorded its start, so a machine that hears most of them again would have been told.
#pragma once

#include "protocol/epochs/witnesses.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/residents/resident.hpp"

namespace hearsay {

class CloneDoubt {
 public:
  // Call each turn.
  void review(const Context& context, const Roster& roster) {
    if (context.now - std::exchange(reviewed_at_, context.now) >= kLeastStandIn)
      resumed_at_ = context.now;
    const auto is_heard_since = [&](MachineId one) { return roster.heard_at(one) >= *resumed_at_; };
    if (resumed_at_ && Witnesses(context.fleet).are_most(is_heard_since)) resumed_at_.reset();
  }
  // Whether it has a letter that a clone's reader may have passed.
  [[nodiscard]] bool covers(const Resident& resident, Time now) const {
    return resumed_at_ && now - resident.oldest_age() <= *resumed_at_ + kReadFromSocketsWithin;
  }

 private:
  static constexpr Time kLeastStandIn = kSecond;
  static constexpr Time kReadFromSocketsWithin = 2 * kSecond;

  Time reviewed_at_ = kEndOfTime;
  std::optional<Time> resumed_at_;
};

}  // namespace hearsay
