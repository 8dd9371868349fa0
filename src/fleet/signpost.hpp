// The little of a fleet file that a client needs: where the agents are, and whose they must be.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

struct Signpost {
  std::uint64_t fleet_id = 0;
  std::filesystem::path run_dir;  // Absolute.
  Access access;
};

// Parses only the top-level keys and [access], and passes over keys that it does not know. So the
// rest of the file may be of any size, or have a mistake. Fails as `load_fleet` does.
Result<Signpost> read_signpost(const std::filesystem::path& file);

}  // namespace hearsay
