#include "protocol/state/membership.hpp"

#include <xxhash.h>

namespace hearsay {

void Membership::follow_fleet() {
  Buffer members;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!machine.retired) members.varint(2U * machine.id + (machine.witness ? 1 : 0));
  }
  digest_ = XXH3_64bits(members.data(), members.size()) | 1;
  if (floors_.settled() == 0) settle();
}

bool Membership::is_in_doubt() const {
  return is_changing() ||
         !std::ranges::includes(floors_.accounted_for(), floors_.strangers_to(context_.fleet));
}

}  // namespace hearsay
