// A fleet's level says which formats its agents write. An agent reads every level from the oldest
// to the newest, so the fleet can take a new release one machine at a time, and go back until the
// level is raised. A level has the number of its wire version.
#pragma once

#include <hearsay/types.hpp>

namespace hearsay {

using Level = std::uint16_t;

// That of any record that has not been raised. To come from a lower one, the whole fleet stops.
inline constexpr Level kFirstLevel = 7;
// Whatever an agent of level 7 could not read is written only from this one on.
inline constexpr Level kLevel8 = 8;
// Likewise for an agent of level 8.
inline constexpr Level kLevel9 = 9;

// What an agent can read and write. Only tests have others than these.
struct Levels {
  Level oldest = 7;
  Level newest = 9;
  Level founding = newest;  // Of a fleet that this agent founds.

  // Whether `who`, which has these, can run in a fleet at that level. Fails with `incompatible`.
  [[nodiscard]] Result<> check(Level level, std::string_view who) const;
  // Whether this agent and a peer can each read the level that the other writes. Likewise.
  [[nodiscard]] Result<> check_peer(Level own, Level peers, Level peers_newest) const;
};

}  // namespace hearsay
