// An agent's names may be of any age. A command that says "these are all" or "there is none" has
// them confirmed first.
#pragma once

#include "cli/view.hpp"

namespace hearsay::cli {

struct Confirmation {
  // Why the names may lack something that was decided before the question. Empty if they cannot.
  std::string doubt = {};
  // New whenever the fleet is founded or recovered. 0 if it is not known.
  std::uint64_t lineage = 0;
  bool lacks_only_room = false;  // The doubt is about workers alone.
};

// Asks the witnesses once, and then reloads the names.
Confirmation confirm(Names& names, Deadline deadline);
// Goes on asking while there is a doubt, since an agent that has just started hears no witness.
Confirmation confirm_by(Names& names, Deadline deadline);

// The question is a fetch. Whoever may only observe cannot put it, and has the agent's view alone.
bool may_confirm(const Names& names);

}  // namespace hearsay::cli
