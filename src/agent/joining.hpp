// How an agent comes by a fleet file when it is given only the key and a member's address.
//
// It keeps the file in its state folder, so a restart needs no member.
#pragma once

#include <hearsay/agent.hpp>

#include "fleet/loaded_fleet.hpp"

namespace hearsay::agent {

struct Papers {
  LoadedFleet loaded;
  std::string record = {};  // As `NodeOptions::given_record`.
};

// Reads the fleet file, or joins. It blocks, and fails as `Agent::start` does.
Result<Papers> get_papers(const AgentOptions& options);

}  // namespace hearsay::agent
