// The exit codes of this project's programs.
#pragma once

#include <cstdint>

namespace hearsay {

enum class Exit : std::uint8_t {
  ok = 0,
  no = 1,  // The command worked, and the answer is no.
  usage = 2,
  bad_config = 3,
  no_view = 4,  // No agent is running, or its view of the fleet is not reliable.
  timed_out = 5,
  in_use = 6,
  system = 7,
  replaced = 8,  // Starting again would not help.
};

}  // namespace hearsay
