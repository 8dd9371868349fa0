#include "sim/world/site.hpp"

namespace hearsay::sim {

MachineEntry make_machine(std::size_t id) {
  const std::string address = fmt::format("m{}.invalid:7000", id);
  return {.id = static_cast<MachineId>(id),
          .name = fmt::format("m{}", id),
          .address = address,
          .listen = address};
}

WorkerEntry make_worker(std::size_t id, std::size_t machine) {
  return {.id = static_cast<WorkerId>(id),
          .name = fmt::format("w{}", id),
          .machine = static_cast<MachineId>(machine)};
}

Computer& Site::add_computer(MachineId machine, const Fleet& fleet) {
  Computer& computer = computers.emplace_back(timeline, network, machine, fleet);
  if (!keeps_all_as_logs()) return computer;
  computer.states_by_head =
      computers.size() == 1 ? std::make_shared<StatesByHead>() : computers.front().states_by_head;
  return computer;
}

Settings small_settings() {
  return {.max_message_bytes = 16 << 10,
          .worker_memory = 16 << 20,
          .agent_memory = 128 << 20,
          .spill_quota = 1 << 20};
}

Fleet make_fleet(std::size_t machines, std::size_t workers, std::size_t id_stride) {
  Fleet fleet{.id = 0x5eed, .settings = small_settings()};
  for (std::size_t id = 0; id < machines; ++id) fleet.machines.push_back(make_machine(id));
  for (std::size_t index = 0; index < workers && machines != 0; ++index) {
    fleet.workers.push_back(make_worker(index * id_stride, index % machines));
  }
  choose_witnesses(fleet.machines);
  return fleet;
}

}  // namespace hearsay::sim
