// A new agent leaves the last one's pulse in the view while it catches up: see `Roster::tick`.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

inline bool is_pulse_inherited(const Context& context) {
  return context.view.header->pulse.live().beat < context.started_at;
}

// What this agent itself has heard. Clients may go by the last one's word, but it must not.
inline Pulse own_pulse(const Context& context) {
  const Pulse shown = context.view.pulse();
  if (!is_pulse_inherited(context)) return shown;
  return {.beat = context.now,
          .listened_until = shown.beat,
          .machines_heard = 1,
          .machines = shown.machines,
          .state = AgentState::waiting};
}

}  // namespace hearsay
