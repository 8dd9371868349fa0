#include "protocol/common/census.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "protocol/common/topology.hpp"

namespace hearsay {
namespace {

std::uint64_t digest_of_entry(const auto& entry, std::string_view label,
                              std::array<std::uint64_t, 3> more) {
  const std::array<std::uint64_t, 6> numbers{entry.id, entry.reuses, entry.retired,
                                             more[0],  more[1],      more[2]};
  std::uint64_t hash = XXH3_64bits(numbers.data(), sizeof numbers);
  for (const std::string_view text : {std::string_view(entry.name), label})
    hash = XXH3_64bits_withSeed(text.data(), text.size(), hash);
  return hash;
}

}  // namespace

Census::Census(const Fleet& fleet, MachineId own_id)
    : settings(fleet.settings), machine(own_id), columns(columns_of(fleet)) {
  count_machines(fleet);
  for (const WorkerEntry& worker : fleet.workers) count(worker, 1);
}

void Census::follow(const Fleet& fleet, const Amendment& amendment, const Amendment& replaced) {
  if (!amendment.machines.empty()) count_machines(fleet);
  for (const WorkerEntry& worker : replaced.workers) count(worker, -1);
  for (const WorkerEntry& worker : amendment.workers) count(worker, 1);
  columns = columns_of(fleet);
}

void Census::count_machines(const Fleet& fleet) {
  machines = fleet.machines.size();
  machines_in_service = fleet.machines_in_service();
  machine_ids = fleet.machines.empty() ? 0 : fleet.machines.back().id + std::size_t{1};
  links = Topology(fleet, machine).neighbours().size();
  has_short_lived = std::ranges::any_of(fleet.machines, &MachineEntry::short_lived);
  is_retired = fleet.machine(machine) != nullptr && fleet.machine(machine)->retired;
}

void Census::count(const WorkerEntry& worker, int sign) {
  constexpr std::size_t kAllocatorBytes = 17;
  const auto step = static_cast<std::size_t>(sign);
  workers += step;
  if (worker.retired) retired_workers += step;
  if (!worker.retired && worker.machine == machine) own_workers += step;
  if (worker.name.size() > std::string().capacity())
    long_name_bytes += step * (worker.name.size() + kAllocatorBytes);
  if (!worker.group.empty())
    long_name_bytes +=
        step * (std::max<std::size_t>(worker.group.text().size(), 15) + kAllocatorBytes);
}

std::uint64_t digest_of(const FleetNews& entries) {
  std::uint64_t sum = 0;
  for (const MachineEntry& machine : entries.machines)
    sum += digest_of_entry(machine, machine.zone, {kMaxMachines, machine.removed ? 1U : 0U});
  for (const WorkerEntry& worker : entries.workers)
    sum += digest_of_entry(worker, worker.group.text(),
                           {worker.machine, worker.moves, worker.drainer != 0 ? 1U : 0U});
  return sum;
}

}  // namespace hearsay
