// The changes that the fleet record takes. Each states what it expects to find, and is refused
// otherwise, so a late or repeated one does no harm. Applying them is pure, and gives the same
// result on every machine.
#pragma once

#include <map>
#include <variant>

#include "protocol/record/fleet_record.hpp"

namespace hearsay {

struct HeldWorker {
  WorkerId id = 0;
  MachineId by = 0;
};

// Expects an empty record.
struct FoundFleet {
  std::uint64_t lineage = 0;
  std::vector<MachineEntry> machines;
  std::vector<WorkerEntry> workers;
  // Those that may have copies from before the record. If there are any, every set is scattered.
  MachineList stray_keepers = {};
  MachineList witnesses = {};         // Besides those that are marked.
  std::vector<HeldWorker> held = {};  // They may have opened elsewhere before this entry.
};

// These two expect the name to be new, and the id too, unless any will do. In that case the name
// may also be that of one which had joined by itself and is gone. A machine then gets its id back.
struct AddMachine {
  MachineEntry machine;
  bool takes_any_id = false;
  bool is_lost = false;       // A recovery lacked it, and it may keep copies.
  bool is_uncounted = false;  // As in `RecordedMachine`. From level 8.
};
struct AddWorker {
  WorkerEntry worker;
  bool takes_any_id = false;
  std::vector<WorkerId> avoided = {};  // Its machine still has their last owners' mailboxes.
  // These are only for one that a recovery lacked. It may be on a retired machine that it outlasts.
  Owner owner = kAnyOwner;
  EntryNumber born = 0;
  bool has_had_set = false;
};

// These two expect that revision, and replace every field. A name never changes, a retirement or a
// write-off is for good, and `moves` must rise if the worker's machine changes. If it rises, it
// becomes at least `next_moves`.
struct EditMachine {
  EntryNumber revision = 0;
  MachineEntry machine;
  bool dismisses = false;  // If it is retired, that is an operator's wish.
  // From level 9, a write-off that may take a worker's last copy is refused without this.
  bool loses_state = false;
};
struct EditWorker {
  EntryNumber revision = 0;
  WorkerEntry worker;
  bool takes_over = false;  // The caller states that the machine which holds the worker is off.
  bool is_awaited = false;  // As in `RecordedWorker`, if this begins a stay. From level 9.
};

inline EditMachine retirement_of(const RecordedMachine& machine) {
  EditMachine edit{machine.revision, machine.as_listed()};
  edit.machine.retired = true;
  edit.machine.witness = false;
  return edit;
}

// A machine, in the life that this entry admitted.
struct AdmittedMachine {
  MachineId id = 0;
  EntryNumber admitted = 0;
};

// The machine that holds a moved worker no longer has it open, and will not open it again.
struct ReleaseWorker {
  WorkerId worker = 0;
  Moves moves = 0;
  AdmittedMachine holder;
};

// Clears `RecordedWorker::is_awaited`. Expects the worker to have those moves. From level 9.
struct AbandonStay {
  WorkerId worker = 0;
  Moves moves = 0;
};

// Lets a late stay draw from eras up to that one. Expects the worker to have those moves.
struct ExtendStay {
  WorkerId worker = 0;
  Moves moves = 0;
  std::uint64_t era = 0;
};

// Expects the recorded life to be an earlier one.
struct AdmitLife {
  MachineId machine = 0;
  MachineLife life;
  std::uint64_t disk = 0;
};

// The machine's disk works, or if that is 0, has long failed or hung. Its life goes on, since it
// has forgotten nothing.
struct ReportDisk {
  AdmittedMachine machine;
  std::uint64_t disk = 0;
};

// All that an ancestor's record had at that entry has been restored.
struct Absorb {
  std::uint64_t lineage = 0;
  EntryNumber through = 0;
};

// The record has all that it can take of the earlier records on the machine's disk.
struct Settle {
  AdmittedMachine machine;
  std::vector<WorkerId> ownerless = {};  // The ids of copies that the record overlooks.
  bool has_told_all = false;             // Of those.
};

// Expects the set to have that term, each machine to be in that life, and any writer to be the
// worker's machine after that many moves.
struct ReplaceSet {
  WorkerId worker = 0;
  EntryNumber term = 0;
  std::vector<AdmittedMachine> members;  // `kSetSize` in service, or all of a smaller fleet.
  std::optional<AdmittedMachine> writer = {};
  Moves moves = 0;
  // With no writer: the members have a version that was published after so many recoveries.
  std::uint16_t published_after = 0;
};

// Scatters a set that was named after a recovery without asking that machine, which has copies from
// before. Expects the set to have that term, and no writer.
struct RereadSet {
  WorkerId worker = 0;
  EntryNumber term = 0;
  MachineId keeper = 0;
};

// Seats one witness or unseats one, since the majorities that reserve eras must overlap. Expects
// `FleetRecord::seated`.
struct ChangeWitness {
  EntryNumber seated = 0;
  MachineId machine = 0;
  bool sits = false;
};

// The machine has synced the entry that set its `may_claim_seat`.
struct YieldSeat {
  AdmittedMachine machine;
};

// Sets `FleetRecord::sidelined`, until the witnesses change. Expects the machine to be one.
struct Sideline {
  MachineId machine = 0;
};

// Expects that revision, and that the set has that term, if one is given. Its state goes with it.
struct RetireWorker {
  WorkerId worker = 0;
  EntryNumber revision = 0;
  std::optional<EntryNumber> term = 0;
};

// Expects that revision, and the machine to be retired, in no set, and without a seat or a claim to
// one.
struct RemoveMachine {
  MachineId machine = 0;
  EntryNumber revision = 0;
  bool is_own_word = false;  // It has evicted its workers, so it is written off too.
};

// Moves a worker to a machine that is written off, as if that had left with it, so that it takes no
// machine's room. Expects that revision, and the worker to be one that outlasts the machine.
struct HandBackWorker {
  WorkerId worker = 0;
  EntryNumber revision = 0;
  MachineId machine = 0;
};

inline EditWorker move_of(const FleetRecord& record, const HandBackWorker& change) {
  EditWorker move{change.revision, record.workers.find(change.worker)->as_listed()};
  move.worker.machine = change.machine;
  ++move.worker.moves;
  return move;
}

// Sets `RecordedMachine::may_stay_away`.
struct ExpectAbsence {
  AdmittedMachine machine;
  bool may_stay_away = false;
};

// Clears `RecordedMachine::is_uncounted`.
struct CountMachine {
  AdmittedMachine machine;
};

// Raises `FleetRecord::rested`.
struct RestIds {
  EntryNumber through = 0;
};

// Has every machine declare its level afresh, since its agent may have gone back a release.
struct AskLevels {};

// An agent repeats it until the record is right about it. Expects `FleetRecord::levels_asked`.
struct DeclareLevel {
  MachineId machine = 0;
  Level newest = 0;
  EntryNumber asked = 0;
};

// Expects the level before, and every machine that the fleet counts on to have declared this one.
// None that is in service may owe its level.
struct RaiseLevel {
  Level level = 0;
};

// Makes its entry a seam. The leader adds it if too few of its voters are named. From level 9.
struct MarkSeam {};

// Changes nothing. An entry of it settles a vote that was left open.
struct NoChange {};

// The order is part of the format. Add at the end.
using RecordChange =
    std::variant<NoChange, FoundFleet, AddMachine, AddWorker, EditMachine, EditWorker,
                 ReleaseWorker, AdmitLife, ReplaceSet, ChangeWitness, RetireWorker, RemoveMachine,
                 RestIds, DeclareLevel, RaiseLevel, ExtendStay, AskLevels, ReportDisk, Settle,
                 Sideline, Absorb, YieldSeat, HandBackWorker, ExpectAbsence, RereadSet,
                 CountMachine, AbandonStay, MarkSeam>;

struct ChangeRefusal {
  enum class Cause : std::uint8_t {
    outdated,  // The record is not as the change expects. Look at it again.
    unknown,   // It names a machine or a worker that the record lacks.
    retired,
    taken,  // A name, an id or an address.
    full,   // No id is free, or the machine has all the workers that it may.
    invalid,
    out_of_reach,  // It needs more witnesses than other changes do. Try again later.
  };
  Cause cause = Cause::invalid;
  std::string reason;  // For a person.
};

struct Proposal {
  std::uint64_t tag = 0;  // Random. By it, the agent that asked finds the result.
  RecordChange change;
};

struct RecordEntry {
  EntryNumber number = 0;
  std::uint64_t follows = 0;  // The mark of the entry before.
  std::uint64_t mark = 0;     // Random, so that two histories cannot pass for one.
  std::vector<Proposal> proposals;
  std::uint32_t format = kRecordFormat;  // Its changes keep the meaning that they had in that.
};

// What differs from the record before. An id may come twice.
struct RecordNews {
  bool is_all_new = false;  // Anything may differ, and the lists say nothing.
  bool has_new_witnesses = false;
  std::vector<MachineId> machines = {};  // Added or edited.
  std::vector<MachineId> lives = {};
  std::vector<WorkerId> workers = {};  // Added, edited, released or given an era.
  std::vector<WorkerId> sets = {};
};

struct AppliedEntry {
  RecordNews news;
  std::vector<std::optional<ChangeRefusal>> refusals;  // One for each proposal.
};

// Why the next entry would refuse the change, if it came first there.
std::optional<ChangeRefusal> refusal_of(const FleetRecord& record, const RecordChange& change);

// The entry must be the record's next. Its cost depends on its changes, not on the record's size.
AppliedEntry apply_entry(FleetRecord& record, const RecordEntry& entry);

// Starts a new lineage, in which those machines are the witnesses, no life is admitted yet, and
// every set is scattered. They must be in the record. It outranks the rivals, each of which is
// given with its highest entry.
using Rivals = std::map<Origin, EntryNumber>;
void begin_lineage(FleetRecord& record, std::uint64_t lineage, const MachineList& witnesses,
                   const Rivals& rivals = {});

}  // namespace hearsay
