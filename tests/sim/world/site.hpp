// A fleet's computers on their network.
#pragma once

#include <deque>

#include "sim/world/computer.hpp"

namespace hearsay::sim {

// Worker `i` has the id `i * id_stride`, and is on machine `i % machines`.
Fleet make_fleet(std::size_t machines, std::size_t workers, std::size_t id_stride = 1);
MachineEntry make_machine(std::size_t id);
WorkerEntry make_worker(std::size_t id, std::size_t machine);

// Bounds that keep buffers small and runs quick.
Settings small_settings();

struct Site {
  Site(std::uint64_t seed, NetworkShape shape) : timeline(seed), network(timeline, shape) {}

  Computer& add_computer(MachineId machine, const Fleet& fleet);

  Timeline timeline;
  Network network;
  std::deque<Computer> computers;
};

}  // namespace hearsay::sim
