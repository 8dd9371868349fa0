#include "base/levels.hpp"

#include "base/error.hpp"

namespace hearsay {

Result<> Levels::check(Level level, std::string_view who) const {
  if (level >= oldest && level <= newest) return {};
  const std::string start =
      "the fleet is at level " + std::to_string(level) + ", and " + std::string(who);
  if (level > newest)
    return fail(Errc::incompatible,
                start + " ends at level " + std::to_string(newest) + ": upgrade it");
  const char* const cure =
      level < kFirstLevel
          ? ": stop the whole fleet, and upgrade every machine"
          : ": first upgrade to the release before, and run `hearsay fleet finalize`";
  return fail(Errc::incompatible, start + " begins at level " + std::to_string(oldest) + cure);
}

Result<> Levels::check_peer(Level own, Level peers, Level peers_newest) const {
  return Levels{0, peers_newest}.check(own, "its agent").and_then([&] {
    return check(peers, "this agent");
  });
}

}  // namespace hearsay
