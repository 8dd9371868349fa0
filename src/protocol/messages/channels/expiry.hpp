// How a message's time of expiry travels, and its sender's sign of life. Each is sent as it stands
// on the sender's clock, and placed on the receiver's by `OriginClocks`. Every error
// makes it earlier.
#pragma once

#include "protocol/messages/seam.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

// In microseconds, and 0 for never.
inline std::uint64_t expiry_on_the_wire(Time expires_at) {
  if (expires_at == kEndOfTime) return 0;
  return static_cast<std::uint64_t>(std::max<Time>(expires_at / kMicrosecond, 1));
}

class Expiry {
 public:
  Expiry(const Context& context, const Sessions& sessions, const Destinations& destinations)
      : context_(context), sessions_(sessions), destinations_(destinations) {}

  // False until the clock of this boot of the machine is known.
  [[nodiscard]] bool can_place(MachineId machine) const { return !is_unknown(here(machine, 0)); }

  // A `Letterhead::lifetime` for a letter that arrives now.
  [[nodiscard]] std::uint32_t lifetime(MachineId machine, std::uint64_t on_the_wire) const {
    if (on_the_wire == 0) return 0;
    constexpr std::uint64_t kLatest = kEndOfTime / kMicrosecond / 4;
    const Time expires_at =
        here(machine, static_cast<Time>(std::min(on_the_wire, kLatest)) * kMicrosecond);
    return static_cast<std::uint32_t>(
        std::clamp<Time>((expires_at - context_.now) / kMillisecond, 0, 0xfffffffe) + 1);
  }

  // A moment that has passed. Nothing if it cannot be placed, or the two clocks have been set
  // apart.
  [[nodiscard]] std::optional<Time> past(MachineId machine, Time there) const {
    const Time moment = here(machine, there);
    if (is_unknown(moment) || moment > context_.now) return std::nullopt;
    return moment;
  }

  // The latest that its clock can show by now.
  [[nodiscard]] std::optional<Time> now_on(MachineId machine) const {
    const Time its_zero = here(machine, 0);
    if (is_unknown(its_zero) || destinations_.is_vague(machine)) return std::nullopt;
    const Time without_drift = context_.now - its_zero;
    return without_drift + context_.now - here(machine, without_drift);
  }

 private:
  [[nodiscard]] Time here(MachineId machine, Time there) const {
    if (machine == context_.self) return there;
    return destinations_.here(machine, sessions_.epoch(machine), there);
  }

  const Context& context_;
  const Sessions& sessions_;
  const Destinations& destinations_;
};

}  // namespace hearsay
