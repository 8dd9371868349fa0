#include "protocol/common/memory_plan.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "knowledge/difference.hpp"
#include "protocol/common/topology.hpp"
#include "protocol/common/wire.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kKiB = 1 << 10;
constexpr std::size_t kMiB = 1 << 20;

// Code, libraries, stacks and the parsed fleet file.
constexpr std::size_t kWorkerProcessBytes = 9 * kMiB;
constexpr std::size_t kAgentProcessBytes = 24 * kMiB;
constexpr std::size_t kBytesPerLink = 512 * kKiB;
// Heap for each worker id: in a worker, in the agent, and in the agent for each of its workers.
constexpr std::size_t kWorkerColumnBytes = 128;
constexpr std::size_t kAgentColumnBytes = 512;
constexpr std::size_t kResidentColumnBytes = 176;
constexpr std::size_t kResidentBlockBytes = 64;

std::uint32_t pages(std::size_t bytes) {
  return static_cast<std::uint32_t>((bytes + 4095) / 4096 * 4096);
}

// `scale` is 1 for the smallest send buffer, and up to 5.
Geometry geometry_for(const Settings& settings, std::size_t scale, std::size_t matrix_bytes) {
  const std::size_t largest = letter_bytes(settings.max_message_bytes);
  const std::size_t blocks = send_blocks_for(settings.max_message_bytes);
  return {.send_blocks = static_cast<std::uint32_t>((blocks * scale + blocks / 4 + 127) / 64 * 64),
          // A letter never wraps, so twice the largest always has room for one.
          .inbox_bytes = pages(2 * largest + 4096),
          .overflow_bytes = pages(largest + largest / 2),
          .matrix_bytes = pages(matrix_bytes),
          .max_message_bytes = static_cast<std::uint32_t>(settings.max_message_bytes)};
}

class Costs {
 public:
  Costs(const Fleet& fleet, MachineId machine)
      : settings_(fleet.settings),
        residents_(std::ranges::count_if(
            fleet.workers,
            [&](const WorkerEntry& entry) { return entry.machine == machine && !entry.retired; })),
        machines_(fleet.machines.size()),
        links_(Topology(fleet, machine).neighbours().size()) {}

  [[nodiscard]] std::size_t worker(const Geometry& geometry, std::size_t columns) const {
    return kWorkerProcessBytes + Mailbox::bytes(geometry, columns) - geometry.overflow_bytes +
           View::bytes(geometry, columns) + columns * kWorkerColumnBytes +
           std::size_t{geometry.send_blocks} * 12;
  }
  // All but the four budgets.
  [[nodiscard]] std::size_t agent(const Geometry& geometry, std::size_t columns) const {
    const std::size_t resident = Mailbox::bytes(geometry, columns) + geometry.overflow_bytes +
                                 columns * kResidentColumnBytes +
                                 geometry.send_blocks * kResidentBlockBytes;
    return kAgentProcessBytes + links_ * kBytesPerLink + View::bytes(geometry, columns) +
           columns * kAgentColumnBytes + residents_ * resident;
  }
  // One row each way for each machine and link. Dropping sessions frees none of the highs that
  // residents, their reports, landmarks and links hold, so there is room for all of those.
  [[nodiscard]] std::size_t least_references(std::size_t columns) const {
    const std::size_t blocks = blocks_for(columns);
    return (2 * machines_ + 2 * links_ + 16) * Reference::bytes_for(blocks) +
           (8 * residents_ + 2 * links_ + 68) * blocks * sizeof(Highs) +
           4 * machines_ * sizeof(Highs);
  }
  // Of each of the three buffer budgets. A buffer may hold twice the memory that it uses.
  [[nodiscard]] std::size_t least_buffer(std::size_t columns) const {
    return 2 * (settings_.max_message_bytes + max_row_bytes(columns)) + 256 * kKiB;
  }
  [[nodiscard]] std::size_t least_agent(const Geometry& geometry, std::size_t columns) const {
    return agent(geometry, columns) + least_references(columns) + 6 * least_buffer(columns);
  }
  [[nodiscard]] bool fits(const Geometry& geometry, std::size_t columns) const {
    return worker(geometry, columns) <= settings_.worker_memory &&
           least_agent(geometry, columns) <= settings_.agent_memory;
  }
  [[nodiscard]] std::size_t residents() const { return residents_; }

 private:
  const Settings& settings_;
  std::size_t residents_;
  std::size_t machines_;
  std::size_t links_;
};

std::size_t growth_of(std::size_t columns) { return columns / 8 + 256; }

// The roomiest geometry that fits, with room for the fleet to grow if that can be had.
Geometry choose_geometry(const Settings& settings, const Costs& costs, std::size_t columns) {
  const std::size_t least_matrix = 64 * kKiB + 2 * blocks_for(columns) * sizeof(Highs);
  const std::size_t ample_matrix =
      std::clamp(columns * 3 * kKiB,
                 std::min<std::size_t>(4 * settings.max_message_bytes, 2 * kMiB), 16 * kMiB) +
      least_matrix;
  for (const std::size_t growth : {growth_of(columns), std::size_t{0}}) {
    for (std::size_t step = 20; step > 0; --step) {
      const auto with_matrix = [&](std::size_t hundredths) {
        return geometry_for(settings, std::min<std::size_t>(5, (step + 1) / 2),
                            std::max(least_matrix, ample_matrix * hundredths / 100));
      };
      if (!costs.fits(with_matrix(5 * step), columns + growth)) continue;
      // An agent pays for a send buffer for each worker, but for the matrix only once.
      std::size_t hundredths = 100;
      while (!costs.fits(with_matrix(hundredths), columns + growth)) --hundredths;
      return with_matrix(hundredths);
    }
  }
  return geometry_for(settings, 1, least_matrix);
}

// A send buffer keeps a block for each idle channel. Where those would take over a quarter of it,
// it grows into whatever memory is spare.
Geometry with_room_for_idle_channels(Geometry geometry, const Settings& settings,
                                     const Costs& costs, std::size_t columns) {
  const std::size_t grown = columns + growth_of(columns);
  const std::size_t planned = costs.fits(geometry, grown) ? grown : columns;
  const std::size_t wanted =
      planned + std::max<std::size_t>(geometry.send_blocks / 4 * 3,
                                      ample_send_blocks(settings.max_message_bytes));
  for (Geometry larger = geometry; geometry.send_blocks < wanted; geometry = larger) {
    larger.send_blocks += 64;
    if (!costs.fits(larger, planned)) break;
  }
  return geometry;
}

tl::unexpected<Error> too_small(std::string_view setting, std::size_t bound, std::size_t least) {
  return fail(Errc::bad_config, std::string(setting) + " is " + std::to_string(bound / kMiB) +
                                    " MiB, which is too small for this fleet: the least is " +
                                    std::to_string((least + kMiB - 1) / kMiB) + " MiB");
}

}  // namespace

Result<MemoryPlan> plan_memory(const Fleet& fleet, MachineId machine, const Geometry* fixed) {
  const Settings& settings = fleet.settings;
  const Costs costs(fleet, machine);
  const std::size_t columns = columns_of(fleet);
  if (costs.residents() > kMaxResidents) {
    return fail(Errc::bad_config,
                "a machine may have at most " + std::to_string(kMaxResidents) + " workers");
  }
  MemoryPlan plan;
  plan.geometry = fixed != nullptr
                      ? *fixed
                      : with_room_for_idle_channels(choose_geometry(settings, costs, columns),
                                                    settings, costs, columns);
  if (const std::size_t least = costs.worker(plan.geometry, columns);
      least > settings.worker_memory) {
    return too_small("worker_memory", settings.worker_memory, least);
  }
  if (const std::size_t least = costs.least_agent(plan.geometry, columns);
      least > settings.agent_memory) {
    return too_small("agent_memory", settings.agent_memory, least);
  }

  // Half of what is spare lets the fleet grow before this machine's file says so, and the other
  // half goes to the budgets.
  const std::size_t spare = settings.agent_memory - costs.least_agent(plan.geometry, columns);
  plan.max_columns = std::max<std::size_t>(blocks_for(columns), 1) * kBlockCells;
  for (std::size_t next = plan.max_columns + kBlockCells;
       next <= kMaxWorkers && costs.fits(plan.geometry, next) &&
       costs.least_agent(plan.geometry, next) <= settings.agent_memory - spare / 2;
       next += kBlockCells) {
    plan.max_columns = next;
  }
  const std::size_t extra =
      settings.agent_memory -
      std::min<std::size_t>(settings.agent_memory,
                            costs.least_agent(plan.geometry, plan.max_columns));
  plan.reference_bytes = costs.least_references(plan.max_columns) + extra * 5 / 8;
  plan.stream_bytes = costs.least_buffer(plan.max_columns) + extra / 12;
  plan.reassembly_bytes = costs.least_buffer(plan.max_columns) + extra / 24;
  plan.link_bytes = costs.least_buffer(plan.max_columns) + extra / 16;
  return plan;
}

}  // namespace hearsay
