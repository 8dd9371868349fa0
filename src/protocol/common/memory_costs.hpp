// What a worker and an agent take for a given geometry. The memory plan searches with this.
#pragma once

#include <algorithm>

#include "ipc/log_room.hpp"
#include "ipc/reserves.hpp"
#include "knowledge/difference.hpp"
#include "protocol/common/memory_plan.hpp"
#include "protocol/common/state_plan.hpp"
#include "protocol/common/wire.hpp"

namespace hearsay::memory_costs {

inline constexpr std::size_t kKiB = 1 << 10;
inline constexpr std::size_t kMiB = 1 << 20;

// Code, libraries and stacks, and in the agent the parsed fleet file.
inline constexpr std::size_t kWorkerProcessBytes = 6 * kMiB;
// A worker parses that file as it opens, before it maps anything.
inline constexpr std::size_t kParsedEntryBytes = 256;
inline constexpr std::size_t kAgentProcessBytes = 19 * kMiB;
inline constexpr std::size_t kBytesPerLink = 512 * kKiB;
// Of those, by frames of 192 KiB in place of 480. Only a fleet that may have more links than in
// version 0.2 counts on that. A smaller one keeps it as a margin.
inline constexpr std::size_t kFrugalLinkSaving = 256 * kKiB;
inline constexpr std::size_t kMostMachinesWithOldLinks = 216;
// Sessions whose rows hold more highs than this allows for are dropped.
inline constexpr std::size_t kMostMachinesWithOwnHighs = 512;
// The rows whose highs cannot be given up. A resident has its own and a frozen one. An agent has
// the machine row, the highest base and some for working. Earlier bases pay for their own.
inline constexpr std::size_t kRowsOfAResident = 2;
inline constexpr std::size_t kRowsOfAnAgent = 12;
// In so many blocks, and in all where streams keep rows, there is room for four times as many, so
// that sessions and samples are seldom dropped.
inline constexpr std::size_t kMostBlocksWithMargin = 128;
// Heap for each worker id: in a worker, in the agent, and in the agent for each of its workers.
inline constexpr std::size_t kWorkerColumnBytes = 112;
inline constexpr std::size_t kAgentColumnBytes = 512;
inline constexpr std::size_t kResidentColumnBytes = 14;
// The same, for each side track.
inline constexpr std::size_t kWorkerSideColumnBytes = 48;
inline constexpr std::size_t kResidentSideColumnBytes = 12;
// The agent's tables take this much more for each id, and its sessions, routes and offers this much
// for each machine. The allowance for the process covers that up to the usual size.
inline constexpr std::size_t kFurtherColumnBytes = 512;
inline constexpr std::size_t kFurtherMachineBytes = 5 * kKiB;
inline constexpr std::size_t kUsualColumns = 4096;
inline constexpr std::size_t kUsualMachines = 512;
// The agent's heap for each of a worker's contacts and send blocks, and the worker's for a block.
inline constexpr std::size_t kResidentContactBytes = 160;
inline constexpr std::size_t kResidentBlockBytes = 72;
inline constexpr std::size_t kWorkerBlockBytes = 12;
// Where the bounds have no room for a contact with every worker, a mailbox has this many at least.
// As many channels again may wait for their receivers, and have only their heap.
inline constexpr std::size_t kLeastContactPool = 3072;
inline constexpr std::size_t kWaitingChannelBytes = 136;
// Segments that wait for the agent. With less, the start of a load overflows it.
inline constexpr std::size_t kAmpleBacklogBytes = 4 * kMiB;
// A ring, and a desk at which its worker reads what it goes on from.
inline constexpr std::size_t kLogFloorBytes = 2 * kMostAreaPages * kPageBytes;
// This makes the stretches of logs 32 pages long.
inline constexpr std::size_t kStretchFloorBytes = 1536 * kKiB;
// For the pieces that a stall leaves out of order: from each machine, and in all.
inline constexpr std::size_t kReassemblyFloorForEach = 64 * kKiB;
inline constexpr std::size_t kMostReassemblyFloor = 3 * kMiB;
// A side track is sure of this many. It takes more only while it needs them.
inline constexpr std::size_t kSideContactPool = 384;
// A block, with its ticket, its place in the ring and its link.
inline constexpr std::size_t kSharedBlockBytes = kSendBlockBytes + 16;
// A worker's queries touch at least this much of the view before it unmaps what it has seen.
inline constexpr std::size_t kLeastGroupsLimit = kMiB;
// The rest of a mailbox must fit in `kMappingReserve` beside it.
inline constexpr std::size_t kMostSpareBytes = 128 * kMiB;
// The contacts lie in three arrays, whose ends are in pages that they do not fill. That counts
// in an agent, which has many mailboxes.
inline constexpr std::size_t kContactEdgeBytes = 12 * kKiB;
// A page of a table of outcomes, with the agent's index of it.
inline constexpr std::size_t kOutcomePageBytes =
    OutcomePages::kPageBytes + OutcomePages::places_in(1) * 84;
// Of each of a compact mailbox's two logs.
inline constexpr std::uint16_t kCompactLogPlaces = 16;

// The view's header has arrays with room for every machine id. Most fleets never touch their upper
// halves, so those never become resident. Nor do the last permits, which are taken from the front,
// even with two departed workers for each that is here.
inline std::size_t untouched_in_view(const Census& census) {
  const bool has_few = census.machine_ids <= kMaxMachines / 2;
  const std::size_t permits = census.own_workers <= kMaxResidents / 4 ? kMaxResidents / 4 : 0;
  return (has_few ? ViewHeader::kBytesForEachMachine * kMaxMachines / 2 : 0) +
         permits * sizeof(Latch<Permit>);
}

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

inline std::size_t room_under(std::size_t bound, std::size_t cost) {
  return bound - std::min(bound, cost);
}

inline std::uint32_t pages(std::size_t bytes) {
  return static_cast<std::uint32_t>((bytes + 4095) / 4096 * 4096);
}

inline std::size_t least_matrix_bytes(std::size_t columns) {
  return std::max(64 * kKiB, blocks_for(columns) * sizeof(MatrixBlock)) +
         2 * blocks_for(columns) * sizeof(Highs);
}

// `scale` is 1 for the smallest send buffer, and up to 5.
inline Geometry geometry_for(const Sizing& sizing, std::size_t columns, std::size_t scale,
                             std::size_t matrix_bytes) {
  // Even a letter with the largest payload has room to name third parties, or in a compact
  // mailbox to say that they were left out.
  const std::size_t news_bytes =
      sizing.compact ? sizeof(std::uint32_t)
                     : std::min(columns * kNewsEntryBytes, sizing.max_message_bytes / 10);
  const std::size_t largest =
      letter_bytes(sizing.max_message_bytes + Geometry().label_bytes + news_bytes);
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

inline Geometry least_geometry(const Sizing& sizing, std::size_t columns) {
  return geometry_for(sizing, columns, 1, least_matrix_bytes(columns));
}

inline std::size_t ample_matrix_bytes(const Settings& settings, std::size_t columns) {
  return std::clamp(columns * 3 * kKiB,
                    std::min<std::size_t>(4 * settings.max_message_bytes, 2 * kMiB), 16 * kMiB) +
         least_matrix_bytes(columns);
}

// One stuck channel then leaves room for the largest message. This comes before a larger matrix.
inline Geometry modest_geometry(const Sizing& sizing, std::size_t columns) {
  Geometry geometry = least_geometry(sizing, columns);
  geometry.send_blocks =
      std::max(geometry.send_blocks,
               static_cast<std::uint32_t>(
                   (ample_send_blocks(sizing.max_message_bytes) * 4 / 3 + 63) / 64 * 64));
  return geometry;
}

// The agent's bytes for each id include the fleet record, but no name too long to lie in its
// string. While a whole record comes in, that takes the room of a parsed file, and its names count
// again.
inline constexpr std::size_t kCopiesOfNames = 5;

// The most that an agent takes, by what it is for.
struct AgentParts {
  std::size_t view = 0;
  std::size_t mailboxes = 0;
  std::size_t process = 0;
  std::size_t links = 0;
  std::size_t fleet = 0;      // Tables by worker id and by machine.
  std::size_t residents = 0;  // The heap for their channels and queues.
  std::size_t state = 0;
  std::size_t references = 0;
  std::size_t buffers = 0;

  [[nodiscard]] std::size_t total() const {
    return view + mailboxes + process + links + fleet + residents + state + references + buffers;
  }
};

// What is set aside before any comfort, whether or not it is used.
struct SetAside {
  bool has_log = false;
  // Of that log's floor in a worker. Its send blocks give way for any rest.
  std::size_t worker_log_bytes = 0;
  // And in the agent. The allowance for the process itself covers any rest.
  std::size_t log_bytes = 0;
  std::size_t stretch_bytes = 0;
  std::size_t reassembly_bytes = 0;  // Beyond the least of that budget.
  std::size_t from_references = 0;   // Idle ones, which pay for so much of the two.

  [[nodiscard]] std::size_t heap() const { return stretch_bytes * 5 / 4 + 2 * reassembly_bytes; }
};

// What a machine needs at most, if its shared memory has a given geometry.
class Costs {
 public:
  Costs(const Census& census, std::size_t residents, Mailboxes kind,
        const Geometry* fixed = nullptr)
      : settings_(census.settings),
        sizing_(census.settings, kind, fixed),
        residents_(residents),
        state_(census, residents, kind != Mailboxes::bare,
               fixed != nullptr ? &fixed->state : nullptr),
        entries_(census.workers + census.machines),
        name_bytes_(kind != Mailboxes::bare ? kCopiesOfNames * census.long_name_bytes : 0),
        retired_(census.retired_workers),
        untouched_(untouched_in_view(census)),
        machines_(census.machines),
        links_(census.links),
        has_side_tracks_(fixed != nullptr && fixed->has_side_tracks) {
    if (kind == Mailboxes::lean && fixed == nullptr) keep_desks(kLeastDesks);
  }

  // From now on, buffers must have room for rows of this many columns, however few there are yet.
  void allow_rows_of(std::size_t columns) { row_columns_ = columns; }
  void commit_side_marks(std::size_t ports) { side_marks_ = ports; }
  void add_side_tracks() { has_side_tracks_ = true; }
  [[nodiscard]] bool has_side_tracks() const { return has_side_tracks_; }
  void share_read_window() { shares_read_window_ = true; }
  void limit_groups(std::size_t bytes) { groups_limit_ = bytes; }
  // Each mailbox has a pool of this many contacts, where that takes less than one for every worker.
  void pool_contacts(std::size_t count) { pool_ = std::min(count, kContactSlots); }
  void lend_contacts(std::size_t count) { to_lend_ = count; }
  // Gives up so much of `idle_references`.
  void spend_references(std::size_t bytes) { spent_references_ += bytes; }
  // The arena gets so much more than any geometry says. Workers map no more for it.
  void add_to_arena(std::size_t bytes) { added_to_arena_ = bytes; }
  bool drop_desk() { return state_.drop_desk(kLeastDesks); }
  void keep_desks(std::size_t most) {
    while (state_.drop_desk(most)) {
    }
  }
  [[nodiscard]] SetAside& floors() { return floors_; }
  [[nodiscard]] const SetAside& floors() const { return floors_; }
  void commit(const Commitments& commitments) {
    residents_ += commitments.departed;
    extents_ = commitments.send_extents;
    contacts_ = commitments.contacts;
    side_growth_ = commitments.side_growth;
    most_side_growth_ = commitments.most_side_growth;
    log_bytes_ = commitments.log_bytes;
  }

  [[nodiscard]] std::size_t worker(const Geometry& geometry, std::size_t columns) const {
    // It unmaps the blocks that it owes, but keeps their bookkeeping.
    const std::size_t most_blocks = std::max<std::size_t>(
        geometry.send_blocks, extents_.empty() ? 0 : std::ranges::max(extents_));
    const std::size_t running =
        state_.worker_bytes() + (log_bytes_ != 0 ? kWorkerLogBytes : floors_.worker_log_bytes) +
        mailbox(geometry, columns) - geometry.overflow_bytes + mapped_view(geometry, columns) -
        untouched_ + columns * kWorkerColumnBytes + most_blocks * kWorkerBlockBytes +
        (most_side_growth_ + to_lend_) * kContactBytes +
        side_tracks(columns, kWorkerSideColumnBytes, 0, kWorkerBlockBytes) +
        (most_blocks - geometry.send_blocks) * (kSharedBlockBytes - kSendBlockBytes);
    return kWorkerProcessBytes + std::max(running, entries_ * kParsedEntryBytes);
  }
  // With each of the four budgets at its least.
  [[nodiscard]] AgentParts agent_parts(const Geometry& geometry, std::size_t columns) const {
    const std::size_t side_ports = side_tracks(columns, 0, 0, 0);
    const std::size_t shared =
        mailbox(geometry, columns) + (geometry.is_compact() ? 0 : kContactEdgeBytes) + side_ports;
    const std::size_t heap =
        columns * kResidentColumnBytes + contacts(columns) * kResidentContactBytes +
        (folds_contacts(columns) ? pool_ * kWaitingChannelBytes : 0) +
        geometry.send_blocks * kResidentBlockBytes +
        side_tracks(columns, kResidentSideColumnBytes, kResidentContactBytes + kWaitingChannelBytes,
                    kResidentBlockBytes) -
        side_ports;
    const std::size_t windows = shares_read_window_ ? 1 : residents_;
    std::size_t blocks_owed = 0;
    for (const std::uint32_t extent : extents_) {
      blocks_owed += extent - std::min(extent, geometry.send_blocks);
    }
    return {.view = View::memory(geometry, columns) - untouched_ + added_to_arena_,
            .mailboxes = residents_ * shared + blocks_owed * kSharedBlockBytes +
                         (side_growth_ + to_lend_) * kContactBytes,
            .process = kAgentProcessBytes,
            .links = links_ * kBytesPerLink,
            .fleet = name_bytes_ + columns * kAgentColumnBytes + further_tables(columns),
            .residents = residents_ * heap + windows * geometry.read_window_bytes() +
                         blocks_owed * kResidentBlockBytes +
                         (side_growth_ + to_lend_) * kResidentContactBytes,
            .state = state_.agent_bytes(columns) + log_room(),
            .references = least_references(columns),
            .buffers = 6 * least_buffer(columns) + floors_.heap()};
  }
  [[nodiscard]] std::size_t agent(const Geometry& geometry, std::size_t columns) const {
    return agent_parts(geometry, columns).total();
  }
  // What dropping sessions and samples cannot free, and if possible one row each way for each
  // machine. Streams keep rows only in a smaller fleet, so a large one's tables take that room.
  [[nodiscard]] std::size_t least_references(std::size_t columns) const {
    const std::size_t blocks = blocks_for(columns);
    const std::size_t kept =
        std::min(blocks, (Bases::kMostStreamBlocks + machines_ - 1) / machines_);
    const std::size_t with_margin = std::max(kept, std::min(blocks, kMostBlocksWithMargin));
    const std::size_t needed =
        (kRowsOfAResident * residents_ + kRowsOfAnAgent) * blocks * HighsPool::kBytesForEach;
    // Mailboxes that are lean as well as short of windows have nothing else to give up.
    const std::size_t margin = shares_read_window_ && !has_side_tracks_ ? 1 : 4;
    const std::size_t ample = 2 * machines_ * Reference::bytes_for(kept) +
                              (margin * (2 * residents_ + 9) * with_margin +
                               4 * std::min(machines_, kMostMachinesWithOwnHighs)) *
                                  sizeof(Highs);
    return room_under((16 + Comforts().bases) * Reference::bytes_for(blocks) +
                          2 * links_ * (Reference::bytes_for(kept) + kept * sizeof(Highs)) +
                          std::max(needed, room_under(ample, further_tables(columns))),
                      spent_references_ + floors_.from_references);
  }
  // What no row can take of that, where streams keep none. There is still room for the highs of
  // each resident's rows and of as many samples, even if no two are alike.
  [[nodiscard]] std::size_t idle_references(std::size_t columns) const {
    const std::size_t blocks = blocks_for(columns);
    if (machines_ * blocks <= Bases::kMostStreamBlocks) return 0;
    const std::size_t rows = 2 * kRowsOfAResident * residents_ + kRowsOfAnAgent;
    return room_under(least_references(columns),
                      (16 + Comforts().bases + 2 * links_) * Reference::bytes_for(blocks) +
                          rows * blocks * HighsPool::kBytesForEach);
  }
  // How much less than `least_references` an agent needs with these comforts.
  [[nodiscard]] static std::size_t references_saved(const Comforts& comforts, std::size_t columns) {
    const std::size_t blocks = blocks_for(columns);
    return (Comforts().bases - comforts.bases) * Reference::bytes_for(blocks);
  }
  [[nodiscard]] std::size_t saved_if_frugal(std::size_t columns) const {
    return references_saved(kFrugal, columns) +
           (machines_ > kMostMachinesWithOldLinks ? links_ * kFrugalLinkSaving : 0);
  }
  // In a worker.
  [[nodiscard]] std::size_t mapped_view(const Geometry& geometry, std::size_t columns) const {
    return View::worker_bytes(geometry, columns,
                              groups_limit_ == 0 ? 0 : groups_limit_ + geometry.matrix_bytes);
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
  // What the view and the mailboxes take for so many more columns, which nobody uses yet.
  [[nodiscard]] std::size_t file_bytes_for(std::size_t more) const {
    return blocks_for(more) * (sizeof(ColumnGroup) + residents_ * group_bytes());
  }
  // In a mailbox.
  [[nodiscard]] std::size_t group_bytes() const {
    return sizeof(IdGroup) + (has_side_tracks_ ? (kTracks.size() - 1) * sizeof(PeerGroup) : 0);
  }
  [[nodiscard]] bool fits_files_for(const Geometry& geometry, std::size_t columns,
                                    std::size_t more) const {
    const std::size_t in_worker = blocks_for(more) * (sizeof(ColumnGroup) + group_bytes());
    return worker(geometry, columns) + in_worker <= settings_.worker_memory &&
           agent(geometry, columns) + file_bytes_for(more) <= settings_.agent_memory;
  }
  [[nodiscard]] std::size_t contacts(std::size_t columns) const {
    return std::max(contacts_, folds_contacts(columns) ? pool_ : peers(columns));
  }
  [[nodiscard]] std::size_t peers(std::size_t columns) const {
    return planned_contacts(retired_, columns);
  }
  // `agent` counts every port's marks, but only one with hundreds of peers allocates them.
  [[nodiscard]] std::size_t unused_side_marks(std::size_t columns) const {
    const std::size_t ports = has_side_tracks_ ? residents_ * (kTracks.size() - 1) : 0;
    return room_under(ports, side_marks_) * columns * sizeof(MarksRegister);
  }
  // They fold once half are in use.
  [[nodiscard]] std::size_t side_contacts(std::size_t columns) const {
    return std::min<std::size_t>(2 * peers(columns), kSideContactPool);
  }
  // What the worker's bound allows each of its side tracks, and what the agent's has left for all.
  [[nodiscard]] std::size_t most_side_contacts(const Geometry& geometry,
                                               std::size_t columns) const {
    const std::size_t room = room_under(settings_.worker_memory, worker(geometry, columns));
    return side_contacts(columns) +
           (most_side_growth_ + room / kContactBytes) / (kTracks.size() - 1);
  }
  [[nodiscard]] std::size_t spare_side_contacts(const Geometry& geometry,
                                                std::size_t columns) const {
    return room_under(settings_.agent_memory, agent(geometry, columns)) /
           (kContactBytes + kResidentContactBytes);
  }
  [[nodiscard]] bool folds_contacts(std::size_t columns) const {
    const std::size_t extra = columns * sizeof(MarksRegister) + pool_ * kWaitingChannelBytes;
    return peers(columns) > std::min(pool_ + extra / kContactBytes, kContactSlots);
  }
  // That every mailbox could have within both bounds.
  [[nodiscard]] std::size_t most_contacts(const Geometry& geometry, std::size_t columns) const {
    return contacts(columns) +
           std::min(room_under(settings_.worker_memory, worker(geometry, columns)) / kContactBytes,
                    room_under(settings_.agent_memory, agent(geometry, columns)) /
                        std::max<std::size_t>(residents_, 1) /
                        (kContactBytes + kResidentContactBytes));
  }
  // All that a worker has to spare, if the agent can give that to each with half of its own.
  [[nodiscard]] std::uint32_t spare_blocks(const Geometry& geometry, std::size_t columns) const {
    const std::size_t blocks = std::min(
        {room_under(settings_.worker_memory, worker(geometry, columns)) /
             (kSharedBlockBytes + kWorkerBlockBytes),
         room_under(settings_.agent_memory, agent(geometry, columns)) / 2 /
             std::max<std::size_t>(residents_, 1) / (kSharedBlockBytes + kResidentBlockBytes),
         room_under(kMostSpareBytes / kSendBlockBytes, geometry.send_blocks)});
    return static_cast<std::uint32_t>(blocks / 64 * 64);
  }
  // The allowance for the process covers 1 MiB of them, and 4 KiB more for each worker.
  [[nodiscard]] std::size_t outcome_pages(std::size_t spare_bytes) const {
    return (kMiB + residents_ * 4 * kKiB + spare_bytes) / kOutcomePageBytes;
  }
  [[nodiscard]] const StatePlan& state() const { return state_; }
  [[nodiscard]] const Sizing& sizing() const { return sizing_; }

 private:
  [[nodiscard]] std::size_t log_room() const {
    if (floors_.has_log) return floors_.log_bytes + room_under(log_bytes_, kLogFloorBytes);
    return log_bytes_ != 0 ? log_bytes_ + LogRoom::kHeaderBytes : 0;
  }
  [[nodiscard]] std::size_t further_tables(std::size_t columns) const {
    return room_under(columns, kUsualColumns) * kFurtherColumnBytes +
           room_under(machines_, kUsualMachines) * kFurtherMachineBytes;
  }
  // Their shared memory, and a process's heap at these rates.
  [[nodiscard]] std::size_t side_tracks(std::size_t columns, std::size_t for_id,
                                        std::size_t for_contact, std::size_t for_block) const {
    constexpr std::size_t kPageEndsAndObjects = 24 * kKiB;
    if (!has_side_tracks_) return 0;
    const Geometry layout{.max_message_bytes =
                              static_cast<std::uint32_t>(sizing_.max_message_bytes)};
    const std::size_t pool = side_contacts(columns);
    return (kTracks.size() - 1) *
           (Mailbox::side_memory(layout, columns, pool) + columns * for_id + pool * for_contact +
            layout.side().send_blocks * for_block + kPageEndsAndObjects);
  }
  [[nodiscard]] std::size_t mailbox(Geometry geometry, std::size_t columns) const {
    geometry.state = {};
    return Mailbox::memory(geometry, columns, contacts(columns)) + state_.mailbox_bytes() +
           (folds_contacts(columns) ? columns * sizeof(MarksRegister) : 0);
  }

  Settings settings_;
  Sizing sizing_;
  std::size_t residents_;
  StatePlan state_;
  std::size_t entries_;
  std::size_t name_bytes_;  // Bounds that an earlier release took find it in their margin.
  std::size_t retired_;
  std::size_t contacts_ = 0;
  std::size_t pool_ = kLeastContactPool;
  std::size_t to_lend_ = 0;
  std::size_t spent_references_ = 0;
  std::size_t untouched_;
  std::size_t machines_;
  std::size_t links_;
  bool has_side_tracks_;
  bool shares_read_window_ = false;
  std::size_t side_marks_ = 0;
  std::size_t side_growth_ = 0;
  std::size_t most_side_growth_ = 0;
  std::size_t log_bytes_ = 0;
  SetAside floors_;
  std::size_t row_columns_ = 0;
  std::size_t groups_limit_ = kLeastGroupsLimit;
  std::size_t added_to_arena_ = 0;
  std::span<const std::uint32_t> extents_;
};

}  // namespace hearsay::memory_costs
