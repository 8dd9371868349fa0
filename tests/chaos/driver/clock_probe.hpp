// Measures how far this host's wall clock is from that of the fleet's first machine.
//
// The machines form a tree, so that none has more than a few dozen to answer. Twice a second each
// asks its parent what the first machine's clock reads. The answer was given between the asking and
// its arrival, so a late or lost packet can widen the bounds but never make them wrong. It goes by
// UDP to the number of the agent's TCP port, and uses nothing of the library but the fleet file.
#pragma once

#include <filesystem>
#include <memory>

#include "fleet/fleet.hpp"

namespace hearsay::chaos {

// Asks, answers and writes `Offset` entries to a journal in `record`, on a thread of its own.
class ClockProbe {
 public:
  // Throws `std::system_error` if the port is taken.
  ClockProbe(const Fleet& fleet, const MachineEntry& machine, const std::filesystem::path& record,
             std::size_t children_each);
  ~ClockProbe();

 private:
  class Exchange;
  std::unique_ptr<Exchange> exchange_;
};

}  // namespace hearsay::chaos
