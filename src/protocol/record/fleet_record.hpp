// The fleet record as plain data: who is in the fleet, and where each worker's state is saved.
// README.md in this folder has its invariants.
#pragma once

#include <array>
#include <set>

#include "base/levels.hpp"
#include "protocol/common/machine_list.hpp"
#include "protocol/common/seams.hpp"
#include "protocol/record/owner.hpp"
#include "protocol/record/roll.hpp"

namespace hearsay {

// Every snapshot, entry and petition starts with it. A later format may add fields and changes, and
// its readers then walk those only where the bytes have that format.
inline constexpr std::uint32_t kRecordFormat = 2;

// Entries count from 1. A recovery goes on from the next multiple of `kLineageSpan`, so its entries
// and terms are above all of the lineage before, even those that nobody in reach had.
using EntryNumber = std::uint64_t;
inline constexpr EntryNumber kLineageSpan = 1'000'000'000'000;
inline constexpr EntryNumber kEntryLimit = EntryNumber{1} << 62;

// As `RecordedWorker::written_after` counts the recoveries before that entry.
constexpr std::uint16_t short_count_of_recoveries(EntryNumber entry) {
  return static_cast<std::uint16_t>(std::min<EntryNumber>(entry / kLineageSpan, UINT16_MAX));
}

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
  bool owes_level = false;       // It has not said so since `FleetRecord::levels_asked`.
  bool may_stay_away = false;    // Its agent said so as it stopped, having failed to leave.
  bool is_dismissed = false;     // An operator retired it.
  bool is_disk_failing = false;  // Or hung, and has long been.
  // These two last until it says otherwise, by `Settle`. Its disk may have a record from before a
  // recovery, or copies from before the first entry, with workers that this record lacks.
  bool may_have_past = false;
  bool may_have_ownerless = false;
  bool keeps_ownerless = false;  // It has told of one of `FleetRecord::ownerless_ids`.
  // It lost one of three seats, which two disks can decide, and may not have synced that. Its disk
  // and two old ones would then pass for the whole fleet.
  bool may_claim_seat = false;
  // It was added where most machines were unheard. Those may be behind a cut, and count the fleet
  // without it. So it counts towards no majority until it has heard one.
  bool is_uncounted = false;
  EntryNumber emptied = 0;  // The last entry that found it with another disk. From level 9.

  [[nodiscard]] bool lacks_disk() const { return admitted != 0 && (disk == 0 || is_disk_failing); }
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
  MachineId writer = 0;  // It was the worker's machine when the term began.
  Moves moves = 0;       // The worker's, then.

  [[nodiscard]] std::span<const MachineId> members() const { return {places.data(), size}; }
  // After an upgrade or a recovery, copies may be on any machine that `may_keep_strays`.
  [[nodiscard]] bool is_scattered() const { return term != 0 && size == 0; }

  friend bool operator==(const CopySet&, const CopySet&) = default;
};

struct RecordedWorker : WorkerEntry {
  EntryNumber revision = 0;  // The entry that last changed the fields of `WorkerEntry`.
  CopySet set = {};
  std::optional<MachineId> held_by = {};  // It moved from there, and may still be open there.
  // With named members and, after a recovery, a writer. Otherwise it has saved nothing in this
  // history.
  bool has_had_set = false;
  bool is_restored = false;  // A recovery had lost it.
  // A process has applied for this stay, and is not known to have gone without starting it.
  bool is_awaited = false;
  // The recoveries before the last version that its sets were let save. After one, a set gets no
  // writer until it publishes.
  std::uint16_t written_after = 0;
  Owner owner = kAnyOwner;  // That only if it lost its name in format 1.
  EntryNumber added = 0;    // The entry that gave it its id, or 0 if that had format 1.
  EntryNumber born = 0;     // The one that first did, in whatever lineage.
  // Its `moves` when it was given its id, and those of the worker before it. A reuse counts as a
  // move, so these tell whose an incarnation is.
  Moves first_moves = 0;
  Moves predecessors_first_moves = 0;
  std::uint64_t last_era = 0;  // The highest that a late stay of it may have drawn from.

  [[nodiscard]] Moves next_moves() const { return moves_after(moves, last_era); }
  // Whether its id can go to another, once it has rested. The last count of reuses means none.
  [[nodiscard]] bool has_spare_id() const {
    return joined && retired && reuses + 1 < UINT16_MAX && next_moves() < kMovesLimit;
  }
  [[nodiscard]] const WorkerEntry& as_listed() const { return *this; }
  friend bool operator==(const RecordedWorker&, const RecordedWorker&) = default;
};

// A lineage that a recovery ended, and the last of its entries that the next took over.
struct Ancestor {
  std::uint64_t lineage = 0;
  EntryNumber last = 0;
  EntryNumber absorbed = 0;  // A later one, all of whose record has been restored since.

  friend bool operator==(const Ancestor&, const Ancestor&) = default;
};

// Which founding a record descends from. A fleet that lost its disks may have had several.
struct Origin {
  std::uint64_t lineage = 0;  // The first entry's, or 0 if that had format 1.

  friend auto operator<=>(const Origin&, const Origin&) = default;
};

// Of ancestors and of overruled origins, a record has only so many of the latest.
inline constexpr std::size_t kMostAncestors = 32;

struct FleetRecord {
  EntryNumber entry = 0;      // The last that was applied. At 0 the record is empty.
  std::uint64_t mark = 0;     // That entry's.
  std::uint64_t lineage = 0;  // Random, from the first entry or the last recovery.
  Origin origin;
  std::vector<Origin> overruled;  // A recovery has put this record in the place of theirs.
  std::vector<Ancestor> ancestors;
  std::vector<Seam> seams;   // From level 9.
  bool is_upgraded = false;  // The fleet ran under a release that had no record.
  // No worker has these, but copies from then do, so they are kept for a file's workers. In order.
  std::vector<WorkerId> ownerless_ids;
  Level level = kFirstLevel;
  EntryNumber levels_asked = 0;  // The entry of the last `AskLevels`.
  MachineList witnesses;         // They decide the next entry.
  EntryNumber seated = 0;        // The entry that last changed them.
  // Of an even number of them, one that was away. The others break a tie of named lives.
  std::optional<MachineId> sidelined;
  Roll<RecordedMachine> machines;
  Roll<RecordedWorker> workers;
  // Ids that were given up by this entry may be reused. An agent that lacks it is talked to about
  // nothing but the record, so it never takes the next owner of an id for the last.
  EntryNumber rested = 0;
  std::size_t machines_in_service = 0;                   // Those that are not retired.
  std::set<std::pair<EntryNumber, WorkerId>> spare_ids;  // By `revision`.
  // The size that the grid is shaped for, or 0 if that is `machines_in_service`. From level 8 it
  // follows that with a quarter's play, so that a passing excess or lack changes no shape.
  std::size_t planned_machines = 0;

  [[nodiscard]] Branch branch() const { return {entry / kLineageSpan, entry, seams}; }
  // Whether most witnesses have booted together, perhaps from backups, since that machine did. It
  // may then have entries that this record lacks.
  [[nodiscard]] bool may_lack_entries_of(const RecordedMachine& machine) const;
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
  // Whether it was recovered, and a machine may yet propose what it lacks.
  [[nodiscard]] bool awaits_lost_changes() const;
  // Whether a file's worker that is given that id may have saved state before the first entry.
  [[nodiscard]] bool may_have_ownerless(WorkerId id) const;
  // Whether no reading would find that machine's ownerless copies for that id.
  [[nodiscard]] bool overlooks(const RecordedMachine& keeper, WorkerId id) const;

  friend bool operator==(const FleetRecord&, const FleetRecord&) = default;
};

void put_machine_life(Buffer& out, const MachineLife& life);
MachineLife take_machine_life(Reader& in);

}  // namespace hearsay
