#include "protocol/common/memory_plan.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/error.hpp"
#include "ipc/reserves.hpp"
#include "knowledge/difference.hpp"
#include "protocol/common/state_plan.hpp"
#include "protocol/common/topology.hpp"
#include "protocol/common/wire.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kKiB = 1 << 10;
constexpr std::size_t kMiB = 1 << 20;

// Code, libraries and stacks, and in the agent the parsed fleet file.
constexpr std::size_t kWorkerProcessBytes = 6 * kMiB;
// A worker parses that file as it opens, before it maps anything.
constexpr std::size_t kParsedEntryBytes = 256;
constexpr std::size_t kAgentProcessBytes = 19 * kMiB;
constexpr std::size_t kBytesPerLink = 512 * kKiB;
// Heap for each worker id: in a worker, in the agent, and in the agent for each of its workers.
constexpr std::size_t kWorkerColumnBytes = 112;
constexpr std::size_t kAgentColumnBytes = 512;
constexpr std::size_t kResidentColumnBytes = 16;
// The agent's heap for each of a worker's contacts and send blocks, and the worker's for a block.
constexpr std::size_t kResidentContactBytes = 160;
constexpr std::size_t kResidentBlockBytes = 72;
constexpr std::size_t kWorkerBlockBytes = 12;
// A block, with its ticket, its place in the ring and its link.
constexpr std::size_t kSharedBlockBytes = kSendBlockBytes + 16;
// A worker's queries touch at least this much of the view before it unmaps what it has seen.
constexpr std::size_t kLeastGroupsLimit = kMiB;
// The rest of a mailbox must fit in `kMappingReserve` beside it.
constexpr std::size_t kMostSpareBytes = 128 * kMiB;
// The contacts lie in three arrays, whose ends are in pages that they do not fill. That counts
// in an agent, which has many mailboxes.
constexpr std::size_t kContactEdgeBytes = 12 * kKiB;
// Of each of a compact mailbox's two logs.
constexpr std::uint16_t kCompactLogPlaces = 16;

// What a mailbox cannot give back, however the fleet grows.
struct Sizing {
  // `fixed` is of shared memory that already exists, or null.
  Sizing(const Settings& settings, Mailboxes kind, const Geometry* fixed = nullptr)
      : max_message_bytes(settings.max_message_bytes), compact(kind != Mailboxes::full) {
    // All of a worker's senders together get a ringful in each round trip.
    if (!compact) least_ring = std::min<std::size_t>(settings.agent_memory / 4096, 256 * kKiB);
    if (fixed != nullptr) least_ring = fixed->inbox_bytes;
  }

  std::size_t max_message_bytes;
  bool compact;
  std::size_t least_ring = 8 * kKiB;
};

std::uint32_t pages(std::size_t bytes) {
  return static_cast<std::uint32_t>((bytes + 4095) / 4096 * 4096);
}

std::size_t least_matrix_bytes(std::size_t columns) {
  return 64 * kKiB + 2 * blocks_for(columns) * sizeof(Highs);
}

// `scale` is 1 for the smallest send buffer, and up to 5.
Geometry geometry_for(const Sizing& sizing, std::size_t columns, std::size_t scale,
                      std::size_t matrix_bytes) {
  // Even a letter with the largest payload has room to name third parties, or in a compact
  // mailbox to say that they were left out.
  const std::size_t news_bytes =
      sizing.compact ? sizeof(std::uint32_t)
                     : std::min(columns * kNewsEntryBytes, sizing.max_message_bytes / 10);
  const std::size_t largest = letter_bytes(sizing.max_message_bytes + news_bytes);
  const std::size_t blocks = send_blocks_for(sizing.max_message_bytes);
  const std::size_t margin = scale == 1 ? blocks * 3 / 16 : blocks / 4;
  return {
      .send_blocks = static_cast<std::uint32_t>((blocks * scale + margin + 127) / 64 * 64),
      // A letter never wraps, so twice the largest always has room for one.
      .inbox_bytes = pages(std::max(2 * largest + (sizing.compact ? 0 : 4096), sizing.least_ring)),
      .overflow_bytes = pages(largest + (sizing.compact ? largest / 3 + 8 : largest / 2)),
      .matrix_bytes = pages(matrix_bytes),
      .max_message_bytes = static_cast<std::uint32_t>(sizing.max_message_bytes),
      .failure_places = sizing.compact ? kCompactLogPlaces : FailureLog::kCapacity,
      .gap_places = sizing.compact ? kCompactLogPlaces : GapLog::kCapacity};
}

Geometry least_geometry(const Sizing& sizing, std::size_t columns) {
  return geometry_for(sizing, columns, 1, least_matrix_bytes(columns));
}

// One stuck channel then leaves room for the largest message. This comes before a larger matrix.
Geometry modest_geometry(const Sizing& sizing, std::size_t columns) {
  Geometry geometry = least_geometry(sizing, columns);
  geometry.send_blocks =
      std::max(geometry.send_blocks,
               static_cast<std::uint32_t>(
                   (ample_send_blocks(sizing.max_message_bytes) * 4 / 3 + 63) / 64 * 64));
  return geometry;
}

std::size_t workers_of(const Fleet& fleet, MachineId machine) {
  return std::ranges::count_if(fleet.workers, [&](const WorkerEntry& entry) {
    return entry.machine == machine && !entry.retired;
  });
}

// What a machine needs at most, if its shared memory has a given geometry.
class Costs {
 public:
  Costs(const Fleet& fleet, MachineId machine, std::size_t residents, Mailboxes kind,
        const Geometry* fixed = nullptr)
      : settings_(fleet.settings),
        sizing_(fleet.settings, kind, fixed),
        residents_(residents),
        state_(fleet, residents, kind != Mailboxes::bare,
               fixed != nullptr ? &fixed->state : nullptr),
        entries_(fleet.workers.size() + fleet.machines.size()),
        retired_(retired_workers(fleet)),
        machines_(fleet.machines.size()),
        links_(Topology(fleet, machine).neighbours().size()) {}

  // From now on, buffers must have room for rows of this many columns, however few there are yet.
  void allow_rows_of(std::size_t columns) { row_columns_ = columns; }
  void limit_groups(std::size_t bytes) { groups_limit_ = bytes; }
  bool drop_desk() { return state_.drop_desk(); }
  void commit(const Commitments& commitments) {
    residents_ += commitments.departed;
    extents_ = commitments.send_extents;
    contacts_ = commitments.contacts;
  }

  [[nodiscard]] std::size_t worker(const Geometry& geometry, std::size_t columns) const {
    // It unmaps the blocks that it owes, but keeps their bookkeeping.
    const std::size_t most_blocks = std::max<std::size_t>(
        geometry.send_blocks, extents_.empty() ? 0 : std::ranges::max(extents_));
    const std::size_t running =
        state_.worker_bytes() + mailbox(geometry, columns) - geometry.overflow_bytes +
        View::worker_bytes(geometry, columns, groups_limit_) + columns * kWorkerColumnBytes +
        most_blocks * kWorkerBlockBytes +
        (most_blocks - geometry.send_blocks) * (kSharedBlockBytes - kSendBlockBytes);
    return kWorkerProcessBytes + std::max(running, entries_ * kParsedEntryBytes);
  }
  // With each of the four budgets at its least.
  [[nodiscard]] std::size_t agent(const Geometry& geometry, std::size_t columns) const {
    const std::size_t resident =
        mailbox(geometry, columns) + geometry.read_window_bytes() +
        (geometry.is_compact() ? 0 : kContactEdgeBytes) + columns * kResidentColumnBytes +
        contacts(columns) * kResidentContactBytes + geometry.send_blocks * kResidentBlockBytes;
    std::size_t blocks_owed = 0;
    for (const std::uint32_t extent : extents_) {
      blocks_owed += extent - std::min(extent, geometry.send_blocks);
    }
    return kAgentProcessBytes + state_.agent_bytes(columns) + links_ * kBytesPerLink +
           View::bytes(geometry, columns) + columns * kAgentColumnBytes + residents_ * resident +
           blocks_owed * (kSharedBlockBytes + kResidentBlockBytes) + least_references(columns) +
           6 * least_buffer(columns);
  }
  // One row each way for each machine and link. Dropping sessions frees none of the highs that
  // residents, their reports, landmarks and links hold, so there is room for all of those.
  [[nodiscard]] std::size_t least_references(std::size_t columns) const {
    const std::size_t blocks = blocks_for(columns);
    return (2 * machines_ + 2 * links_ + 16 + Bases::kKept) * Reference::bytes_for(blocks) +
           (8 * residents_ + 2 * links_ + 68) * blocks * sizeof(Highs) +
           4 * machines_ * sizeof(Highs);
  }
  // Of each of the three buffer budgets. A buffer may hold twice the memory that it uses.
  [[nodiscard]] std::size_t least_buffer(std::size_t columns) const {
    return 2 * (settings_.max_message_bytes + max_row_bytes(std::max(columns, row_columns_))) +
           256 * kKiB;
  }
  [[nodiscard]] bool fits(const Geometry& geometry, std::size_t columns) const {
    return worker(geometry, columns) <= settings_.worker_memory &&
           agent(geometry, columns) <= settings_.agent_memory;
  }
  [[nodiscard]] std::size_t contacts(std::size_t columns) const {
    return std::max(contacts_, planned_contacts(retired_, columns));
  }
  // All that a worker has to spare, if the agent can give that to each with half of its own.
  [[nodiscard]] std::uint32_t spare_blocks(const Geometry& geometry, std::size_t columns) const {
    const auto left = [](std::size_t bound, std::size_t cost) {
      return bound - std::min(bound, cost);
    };
    const std::size_t blocks = std::min(
        {left(settings_.worker_memory, worker(geometry, columns)) /
             (kSharedBlockBytes + kWorkerBlockBytes),
         left(settings_.agent_memory, agent(geometry, columns)) / 2 /
             std::max<std::size_t>(residents_, 1) / (kSharedBlockBytes + kResidentBlockBytes),
         left(kMostSpareBytes / kSendBlockBytes, geometry.send_blocks)});
    return static_cast<std::uint32_t>(blocks / 64 * 64);
  }
  [[nodiscard]] const StatePlan& state() const { return state_; }
  [[nodiscard]] const Sizing& sizing() const { return sizing_; }

 private:
  [[nodiscard]] std::size_t mailbox(Geometry geometry, std::size_t columns) const {
    geometry.state = {};
    return Mailbox::memory(geometry, columns, contacts(columns)) + state_.mailbox_bytes();
  }

  const Settings& settings_;
  Sizing sizing_;
  std::size_t residents_;
  StatePlan state_;
  std::size_t entries_;
  std::size_t retired_;
  std::size_t contacts_ = 0;
  std::size_t machines_;
  std::size_t links_;
  std::size_t row_columns_ = 0;
  std::size_t groups_limit_ = kLeastGroupsLimit;
  std::span<const std::uint32_t> extents_;
};

// A worker gives send blocks back only once their messages have gone. With room for this many
// columns, ordinary growth never has to wait for that.
std::size_t with_headroom(std::size_t columns) { return columns + columns / 8 + 256; }

// The roomiest geometry that fits, with headroom if that can be had.
Geometry choose_geometry(const Settings& settings, const Costs& costs, std::size_t columns) {
  constexpr std::uint32_t kFewBlocks = 256;
  // As near to a modest send buffer as fits.
  const std::uint32_t fewest_blocks = least_geometry(costs.sizing(), columns).send_blocks;
  Geometry least = modest_geometry(costs.sizing(), columns);
  while (least.send_blocks > fewest_blocks && !costs.fits(least, columns)) least.send_blocks -= 64;
  const std::size_t least_matrix = least_matrix_bytes(columns);
  const std::size_t ample_matrix =
      std::clamp(columns * 3 * kKiB,
                 std::min<std::size_t>(4 * settings.max_message_bytes, 2 * kMiB), 16 * kMiB) +
      least_matrix;
  HEARSAY_ASSERT(ample_matrix <= kMostMatrixBytes);
  for (const std::size_t planned : {with_headroom(columns), columns}) {
    for (std::size_t step = 20; step > 0; --step) {
      const auto with_matrix = [&](std::size_t hundredths) {
        Geometry geometry =
            geometry_for(costs.sizing(), columns, std::min<std::size_t>(5, (step + 1) / 2),
                         std::max(least_matrix, ample_matrix * hundredths / 100));
        geometry.send_blocks = std::max({geometry.send_blocks, least.send_blocks, kFewBlocks});
        return geometry;
      };
      if (!costs.fits(with_matrix(5 * step), planned)) continue;
      // An agent pays for a send buffer for each worker, but for the matrix only once.
      std::size_t hundredths = 100;
      while (!costs.fits(with_matrix(hundredths), planned)) --hundredths;
      return with_matrix(hundredths);
    }
  }
  return least;
}

// A send buffer keeps a block for each idle channel. Where those would take over a quarter of it,
// it grows into whatever memory is spare.
Geometry with_room_for_idle_channels(Geometry geometry, const Settings& settings,
                                     const Costs& costs, std::size_t columns) {
  const std::size_t planned =
      costs.fits(geometry, with_headroom(columns)) ? with_headroom(columns) : columns;
  const std::size_t wanted = costs.contacts(planned) +
                             std::max<std::size_t>(geometry.send_blocks / 4 * 3,
                                                   ample_send_blocks(settings.max_message_bytes));
  for (Geometry larger = geometry; geometry.send_blocks < wanted; geometry = larger) {
    larger.send_blocks += 64;
    if (!costs.fits(larger, planned)) break;
  }
  return geometry;
}

// A whole number of blocks, which holds `columns` at least.
std::size_t most_columns(const Costs& costs, std::size_t columns, std::size_t limit) {
  std::size_t most = std::max<std::size_t>(blocks_for(columns), 1) * kBlockCells;
  // A peer's file passes the check if it has just one id in the next block.
  while (most < limit && costs.fits(least_geometry(costs.sizing(), most + 1), most + 1)) {
    most += kBlockCells;
  }
  return most;
}

// Unmapping the view as it goes slows a worker's queries, so that is the last resort. Leaves the
// limit in force in `costs`.
std::uint32_t choose_groups_limit(const Settings& settings, Costs& costs, std::size_t columns) {
  const Geometry least = least_geometry(costs.sizing(), columns);
  costs.limit_groups(0);
  if (costs.worker(least, columns) <= settings.worker_memory) return 0;
  // It gets what is left beside a send buffer in which a stuck channel holds up no other.
  costs.limit_groups(kLeastGroupsLimit);
  const std::size_t taken = costs.worker(modest_geometry(costs.sizing(), columns), columns);
  const std::size_t limit = kLeastGroupsLimit + settings.worker_memory -
                            std::min<std::size_t>(settings.worker_memory, taken);
  costs.limit_groups(limit);
  return static_cast<std::uint32_t>(limit);
}

void share_out_heap(MemoryPlan& plan, const Settings& settings, const Costs& costs,
                    const Geometry& used, std::size_t columns) {
  std::size_t extra = settings.agent_memory -
                      std::min<std::size_t>(settings.agent_memory, costs.agent(used, columns));
  const std::size_t cache = std::min<std::size_t>(extra / 8, settings.agent_memory / 32);
  plan.store_bytes = costs.state().store_bytes() + cache;
  extra -= cache * 5 / 4;
  plan.reference_bytes = costs.least_references(columns) + extra * 5 / 8;
  plan.stream_bytes = costs.least_buffer(columns) + extra / 12;
  plan.reassembly_bytes = costs.least_buffer(columns) + extra / 24;
  plan.link_bytes = costs.least_buffer(columns) + extra / 16;
}

tl::unexpected<Error> too_small(std::string_view setting, std::size_t bound, std::size_t least) {
  return fail(Errc::bad_config, std::string(setting) + " is " + std::to_string(bound / kMiB) +
                                    " MiB, which is too small for this fleet: the least is " +
                                    std::to_string((least + kMiB - 1) / kMiB) + " MiB");
}

Mailboxes kind_of(const Geometry& geometry) {
  if (!geometry.state.has_buffers) return Mailboxes::bare;
  return geometry.gap_places == kCompactLogPlaces ? Mailboxes::compact : Mailboxes::full;
}

}  // namespace

Result<> check_memory(const Fleet& fleet, MachineId machine, std::size_t workers, Mailboxes kind,
                      const Geometry* fixed) {
  if (workers > kMaxResidents) {
    return fail(Errc::bad_config,
                "a machine may have at most " + std::to_string(kMaxResidents) + " workers");
  }
  const Settings& settings = fleet.settings;
  const Costs costs(fleet, machine, workers, kind, fixed);
  const std::size_t columns = columns_of(fleet);
  const Geometry geometry = least_geometry(costs.sizing(), columns);
  if (const std::size_t least = costs.worker(geometry, columns); least > settings.worker_memory) {
    return too_small("worker_memory", settings.worker_memory, least);
  }
  // A higher bound may bring larger rings, which it must cover too.
  Settings enough = settings;
  for (std::size_t least = costs.agent(geometry, columns); least > enough.agent_memory;) {
    enough.agent_memory = (least + kMiB - 1) / kMiB * kMiB;
    least = costs.agent(least_geometry({enough, kind, fixed}, columns), columns);
  }
  if (enough.agent_memory == settings.agent_memory) return {};
  return too_small("agent_memory", settings.agent_memory, enough.agent_memory);
}

Mailboxes mailboxes_for(const Fleet& fleet, MachineId machine, std::size_t workers) {
  for (const Mailboxes kind : {Mailboxes::full, Mailboxes::compact}) {
    if (check_memory(fleet, machine, workers, kind)) return kind;
  }
  return Mailboxes::bare;
}

// A machine may have made its mailboxes under any earlier file. These two rules keep what a file
// would make at least as large as that, so that the file alone shows what the machine needs.
Result<> check_memory_after(const Fleet& before, const Fleet& fleet, MachineId machine) {
  const std::size_t workers = workers_of(fleet, machine);
  const Mailboxes kind = mailboxes_for(before, machine, workers_of(before, machine));
  if (Result<> fits = check_memory(fleet, machine, workers, kind); !fits) return fits;
  const auto ring = [&](const Fleet& file) {
    return least_geometry({file.settings, kind}, columns_of(fleet)).inbox_bytes;
  };
  if (ring(fleet) >= ring(before)) return {};
  return fail(Errc::bad_config,
              "its inboxes were sized for the higher agent_memory: to lower that, stop the "
              "machine's workers and remove its run folder");
}

Result<MemoryPlan> plan_memory(const Fleet& fleet, MachineId machine, const Geometry* fixed,
                               const Commitments& commitments) {
  const std::size_t workers = workers_of(fleet, machine);
  const Mailboxes kind =
      fixed != nullptr ? kind_of(*fixed) : mailboxes_for(fleet, machine, workers);
  if (const Result<> fits = check_memory(fleet, machine, workers, kind, fixed); !fits)
    return fail(fits.error());
  const Settings& settings = fleet.settings;
  // The tables are rounded up to whole blocks, which the costs already allow for.
  const bool outgrown = blocks_for(commitments.columns) > blocks_for(columns_of(fleet));
  const std::size_t columns = outgrown ? commitments.columns : columns_of(fleet);
  Costs costs(fleet, machine, workers, kind, fixed);
  MemoryPlan plan;
  // Only the speed of fetches depends on the desks, so they give way to room in the send buffers.
  do {
    costs.allow_rows_of(0);
    plan.max_columns = most_columns(costs, columns, commitments.max_columns);
    costs.allow_rows_of(plan.max_columns);
  } while (fixed == nullptr && !costs.fits(modest_geometry(costs.sizing(), columns), columns) &&
           costs.drop_desk());
  plan.groups_limit = choose_groups_limit(settings, costs, columns);

  Geometry used = with_room_for_idle_channels(choose_geometry(settings, costs, columns), settings,
                                              costs, columns);
  plan.contacts = costs.contacts(columns);
  used.state = costs.state().geometry();
  plan.geometry = fixed != nullptr ? *fixed : used;
  used.inbox_bytes = plan.geometry.inbox_bytes;
  used.overflow_bytes = plan.geometry.overflow_bytes;
  used.matrix_bytes = std::min(used.matrix_bytes, plan.geometry.matrix_bytes);
  const std::uint32_t reserved = used.send_blocks;
  // New memory leaves headroom, so that ordinary growth takes no blocks away.
  used.send_blocks += costs.spare_blocks(used, fixed != nullptr ? columns : with_headroom(columns));
  if (fixed == nullptr) plan.geometry.send_blocks = used.send_blocks;
  used.send_blocks = std::min(used.send_blocks, plan.geometry.send_blocks);

  const std::size_t without_commitments = costs.agent(used, columns);
  const std::size_t workers_bound =
      std::max<std::size_t>(settings.worker_memory, costs.worker(used, columns));
  costs.commit(commitments);
  const auto has_room = [&] {
    return costs.agent(used, columns) <=
           std::max<std::size_t>(settings.agent_memory, without_commitments);
  };
  const std::uint32_t least_blocks = least_geometry(costs.sizing(), columns).send_blocks;
  const auto fits_worker = [&] { return costs.worker(used, columns) <= workers_bound; };
  while (!(has_room() && fits_worker()) && used.send_blocks > least_blocks) used.send_blocks -= 64;
  plan.has_room = has_room();
  plan.send_blocks = used.send_blocks;
  plan.reserved_send_blocks = std::min(reserved, used.send_blocks);
  plan.matrix_bytes = used.matrix_bytes;
  share_out_heap(plan, settings, costs, used, columns);
  return plan;
}

}  // namespace hearsay
