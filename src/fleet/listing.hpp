// The names of a fleet, as text that is cheap to read. An agent leaves the listing of its fleet
// file in its run folder. Running workers then need not parse the file, which takes far more
// memory.
//
// Each line is "<kind> <id> <machine id> <name>". Machines come first, then workers, each in order
// of id. A retired worker's line has no name. One that has moved ends in " <moves>".
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

struct ListedName {
  enum class Kind : char { machine = 'm', worker = 'w', retired = 'r' };

  Kind kind = Kind::machine;
  std::uint16_t id = 0;
  MachineId machine = 0;
  std::string_view name;
  std::uint16_t moves = 0;
};

std::string format_listing(const Fleet& fleet);

// `listing` without its retired workers, and with each line of `file` whose id it has not heard of.
std::string merge_listings(std::string_view listing, std::string_view file);

// Takes the first line off `listing`. Nothing at its end, or if the line is malformed.
std::optional<ListedName> take_listed_name(std::string_view& listing);

}  // namespace hearsay
