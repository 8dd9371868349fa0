// The names that agents before version 0.5 left in their run folders, for an upgrade to read.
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

// Takes the first line off `listing`. Nothing at its end, or if the line is malformed.
std::optional<ListedName> take_listed_name(std::string_view& listing);

}  // namespace hearsay
