// The names of a fleet, as text that is cheap to read. An agent leaves the listing of its fleet
// file in its run folder. Running workers then need not parse the file, which takes far more
// memory.
//
// Each line is "<kind> <id> <machine id> <name>". Machines come first, and each kind is in order of
// id. Retired workers are left out.
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

struct ListedName {
  enum class Kind : char { machine = 'm', worker = 'w' };

  Kind kind = Kind::machine;
  std::uint16_t id = 0;
  MachineId machine = 0;
  std::string_view name;
};

std::string format_listing(const Fleet& fleet);

// Takes the first line off `listing`. Nothing at its end, or if the line is malformed.
std::optional<ListedName> take_listed_name(std::string_view& listing);

}  // namespace hearsay
