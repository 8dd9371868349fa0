// In a large fleet, not every machine takes every claim about a busy subject.
//
// Each nominated claim goes at once, as a preview, to the machines where someone is asking. Only a
// few a second, and the last before a pause, also go into the feed and so into the tables.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

// What the subject's agent says with a nomination, and the claim then repeats. It is on the wire.
enum class Cue : std::uint8_t {
  none,     // The claim was not nominated.
  last,     // For the tables. The next will be too.
  more,     // For the tables. Previews follow, so a table that stands still lacks nothing.
  preview,  // Not for the tables.
};
inline constexpr std::size_t kCues = 4;

// Whether a period of this length has begun since `last`. Each `id` has its own phase, so that the
// whole fleet does not speak at once.
inline bool is_new_period(Time last, Time now, Time period, std::size_t id) {
  constexpr Time kPhases = 61;  // A prime, since ids often have a stride.
  const Time phase = static_cast<Time>(id) % kPhases * period / kPhases;
  return now >= next_multiple(last, period, phase);
}

inline void put_cued(Buffer& out, WorkerId worker, Cue cue) {
  out.varint(worker * kCues + static_cast<std::size_t>(cue));
}
inline std::pair<WorkerId, Cue> take_cued(Reader& in) {
  const std::size_t both = in.below(kMaxWorkers * kCues);
  return {static_cast<WorkerId>(both / kCues), static_cast<Cue>(both % kCues)};
}

}  // namespace hearsay
