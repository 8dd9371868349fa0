// The fleet record as plain data: who is in the fleet, and where each worker's state is saved.
// README.md in this folder has its invariants.
#pragma once

#include <array>
#include <set>

#include "base/levels.hpp"
#include "protocol/common/machine_list.hpp"
#include "protocol/record/roll.hpp"

namespace hearsay {

// Entries count from 1. A recovery goes on from the next multiple of `kLineageSpan`, so its entries
// and terms are above all of the lineage before, even those that nobody in reach had.
using EntryNumber = std::uint64_t;
inline constexpr EntryNumber kLineageSpan = 1'000'000'000'000;
inline constexpr EntryNumber kEntryLimit = EntryNumber{1} << 62;

// A time in which a machine forgets nothing. It outlasts agents, and ends with the run folder, or
// when the disk is found to lack something. A later life is greater. The default value is none.
struct MachineLife {
  std::uint64_t epoch = 0;  // These two are the run folder's, as in `Identity`.
  std::uint64_t copy = 0;
  std::uint64_t renewals = 0;  // The lives that this run folder had before.

  friend constexpr auto operator<=>(const MachineLife&, const MachineLife&) = default;
};

// Its `witness` is only the operator's wish. `FleetRecord::witnesses` has those that vote.
struct RecordedMachine : MachineEntry {
  EntryNumber revision = 0;  // The entry that last changed the fields of `MachineEntry`.
  MachineLife life = {};
  EntryNumber admitted = 0;      // The entry that admitted that life, or 0.
  std::uint64_t disk = 0;        // Random. Tells the disk which that life had from an empty one.
  bool may_keep_strays = false;  // It is a member of every scattered set.
  std::uint16_t workers = 0;     // How many it has that are not retired.
  Level newest_level = 0;        // That its agent has, if it has said so. Otherwise the fleet's.

  // That life began because its disk had long failed or hung, and ends once it works.
  [[nodiscard]] bool lacks_disk() const { return admitted != 0 && disk == 0; }
  [[nodiscard]] const MachineEntry& as_listed() const { return *this; }
  friend bool operator==(const RecordedMachine&, const RecordedMachine&) = default;
};

inline constexpr std::size_t kSetSize = 3;

// The machines that keep one worker's saved state.
struct CopySet {
  EntryNumber term = 0;  // The entry that made it. 0 if the worker has none, and so no state.
  std::array<MachineId, kSetSize> places = {};
  std::uint8_t size = 0;
  bool has_writer = false;
  MachineId writer = 0;     // It was the worker's machine when the term began.
  std::uint32_t moves = 0;  // The worker's, then.

  [[nodiscard]] std::span<const MachineId> members() const { return {places.data(), size}; }
  // After an upgrade or a recovery, copies may be on any machine that `may_keep_strays`.
  [[nodiscard]] bool is_scattered() const { return term != 0 && size == 0; }

  friend bool operator==(const CopySet&, const CopySet&) = default;
};

struct RecordedWorker : WorkerEntry {
  EntryNumber revision = 0;  // The entry that last changed the fields of `WorkerEntry`.
  CopySet set = {};
  std::optional<MachineId> held_by = {};  // It moved from there, and may still be open there.
  // Its `moves` when it was given its id, and those of the worker before it. A reuse counts as a
  // move, so these tell whose an incarnation is.
  std::uint16_t first_moves = 0;
  std::uint16_t predecessors_first_moves = 0;

  // Whether its id can go to another, once it has rested. Each gets half of the moves at least.
  [[nodiscard]] bool has_spare_id() const { return joined && retired && moves < kMaxMoves / 2; }
  [[nodiscard]] const WorkerEntry& as_listed() const { return *this; }
  friend bool operator==(const RecordedWorker&, const RecordedWorker&) = default;
};

struct FleetRecord {
  EntryNumber entry = 0;      // The last that was applied. At 0 the record is empty.
  std::uint64_t mark = 0;     // That entry's.
  std::uint64_t lineage = 0;  // Random, from the first entry or the last recovery.
  Level level = kFirstLevel;
  MachineList witnesses;   // They decide the next entry.
  EntryNumber seated = 0;  // The entry that last changed them.
  Roll<RecordedMachine> machines;
  Roll<RecordedWorker> workers;
  // Ids that were given up by this entry may be reused. An agent that lacks it is talked to about
  // nothing but the record, so it never takes the next owner of an id for the last.
  EntryNumber rested = 0;
  std::size_t machines_in_service = 0;                   // Those that are not retired.
  std::set<std::pair<EntryNumber, WorkerId>> spare_ids;  // By `revision`.

  // Whether an answer from that life comes from a machine that has forgotten nothing.
  [[nodiscard]] bool is_named(MachineId machine, const MachineLife& life) const;
  // The same for a member of a set, whose life must be older than the term.
  [[nodiscard]] bool is_named(const CopySet& set, MachineId machine, const MachineLife& life) const;
  // These two take a scattered set too.
  [[nodiscard]] bool includes(const CopySet& set, MachineId machine) const;
  [[nodiscard]] std::vector<MachineId> members_of(const CopySet& set) const;
  [[nodiscard]] bool is_in_any_set(MachineId machine) const;
  // The id that a newcomer gets: the one that has rested longest, or else the lowest that is new.
  // It may be past the limit.
  [[nodiscard]] std::size_t next_worker_id(const WorkerEntry& worker,
                                           std::span<const WorkerId> avoided) const;
  // An id changes its zone only if no other is left, since that rewires the grid.
  [[nodiscard]] std::size_t next_machine_id(std::string_view zone) const;
  // Whether the worker must wait for `held_by` before it opens.
  [[nodiscard]] bool is_held(const RecordedWorker& worker) const;
  // Whether it was recovered, and a machine that may have had a later one is yet to follow it.
  [[nodiscard]] bool awaits_lost_changes() const;

  friend bool operator==(const FleetRecord&, const FleetRecord&) = default;
};

void put_machine_life(Buffer& out, const MachineLife& life);
MachineLife take_machine_life(Reader& in);

}  // namespace hearsay
