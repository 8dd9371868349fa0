// What one who asked for a change of the record is told.
#pragma once

#include "base/error.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

// Before it takes a machine for away. An agent has routes to the witnesses before it has heard
// every machine.
inline constexpr Time kLeastListening = 3 * kSecond;

// `no_agent` stands for all that may go better when asked again.
inline Result<> ruling_on(const ChangeOutcome& outcome) {
  using enum ChangeRefusal::Cause;
  if (outcome.kind == ChangeOutcome::Kind::made) return {};
  if (outcome.kind == ChangeOutcome::Kind::unknown)
    return fail(Errc::no_agent, "the fleet cannot change until most of its witnesses answer");
  const auto& [cause, reason] = outcome.refusal;
  return fail(cause == full || cause == invalid ? Errc::bad_config : Errc::no_agent, reason);
}

// Whether the agent can go by its record, and expect to change it.
inline Result<> check_can_propose(const RecordService& record) {
  if (record.life().epoch == 0 || record.has_regressed() || record.is_catching_up())
    return fail(Errc::no_agent, "the agent is still starting");
  if (record.current().entry == 0)
    return fail(Errc::no_agent,
                "the fleet cannot change until all its witnesses have started once");
  return {};
}

}  // namespace hearsay
