// What the rest of an agent asks of the fleet record.
#pragma once

#include <functional>

#include "base/time.hpp"
#include "protocol/record/changes.hpp"

namespace hearsay {

struct ChangeOutcome {
  enum class Kind : std::uint8_t {
    made,
    refused,
    unknown,  // It may have been made, or may yet be. The record will show.
  };
  Kind kind = Kind::unknown;
  ChangeRefusal refusal = {};
};

// The incarnations that a worker may have had after moves that a recovery lacked.
struct LostStays {
  WorkerId worker = 0;
  Incarnation first = 0;
  Incarnation end = 0;
};

// What shows which history a disk's copies are from, if they name none.
enum class Provenance : std::uint8_t {
  record,  // The one that the disk has kept with them.
  word,    // The operator's, for this start.
  none,
};

// Callbacks come only at the start of a turn, never from inside one of these calls, and may make
// any of them. The record changes only then too, which ends every pointer into it.
class RecordService {
 public:
  using Listener = std::function<void(const RecordNews&)>;
  using Done = std::function<void(const ChangeOutcome&)>;
  using Question = std::uint64_t;  // Never 0.

  virtual ~RecordService() = default;

  // All of it is decided, but later entries may be. Its `entry` is 0 until the fleet has a record.
  [[nodiscard]] virtual const FleetRecord& current() const = 0;
  // The last entry of `current` that a power loss and any two lost disks cannot take away.
  [[nodiscard]] virtual EntryNumber safe_entry() const = 0;
  // Whether an earlier agent of this run folder had a later entry, which had not reached the disk.
  [[nodiscard]] virtual bool has_regressed() const = 0;
  // Whether it lacks an entry that a neighbour had when they met. With no record, also for a while
  // after one had any. It ends however busy the record is.
  [[nodiscard]] virtual bool is_catching_up() const = 0;
  // Whether this disk has a record from before a recovery that is not yet absorbed.
  [[nodiscard]] virtual bool has_superseded() const = 0;
  // That, or copies that are not yet vetted. Its copies may then be of workers and stays that
  // `current` lacks, so it must not answer for a scattered set.
  [[nodiscard]] virtual bool has_past() const = 0;
  // Those of that past whose workers have saved since the recovery. Stamps rank by moves, so this
  // disk's copies from them could pass for the later ones.
  [[nodiscard]] virtual std::span<const LostStays> overtaken_stays() const = 0;
  // Call while no such copy is on the disk. Until then it keeps its past.
  virtual void note_overtaken_gone() = 0;
  [[nodiscard]] virtual Provenance provenance() const = 0;
  // Whether no copy on the disk could outrank a later save. Once so, the record stands for them.
  virtual void note_copies_vetted(bool are_all) = 0;
  // Takes that back, also for later agents. Ask again until it says that the disk knows.
  virtual bool doubt_copies() = 0;
  // Call once every copy on the disk is known, with the ids of those that have no owner.
  virtual void note_ownerless(std::vector<WorkerId> ids) = 0;
  // Until there is a record: whether most witnesses began with that worker on this machine.
  [[nodiscard]] virtual bool is_drafted(const WorkerEntry& worker) const = 0;
  // Calls it after each change of `current`, and before the `Done` of any proposal in that. Also,
  // with no news, when `is_drafted` may have changed.
  virtual void listen(Listener listener) = 0;

  // Keeps asking the witnesses until the change is in an entry, or the deadline has passed. Unless
  // the outcome is unknown, `current` has that entry by then. One agent's changes go in order.
  virtual void propose(RecordChange change, Time deadline, Done done) = 0;

  // Asks whether the record is the latest, until the deadline. Questions share their round trips.
  virtual Question ask_if_latest(Time deadline) = 0;
  // Once true, `current` has every entry that was decided before the question was asked.
  [[nodiscard]] virtual bool is_confirmed(Question question) const = 0;

  // This machine's, which the service gets admitted by itself. Its epoch is 0 until the agent is
  // ready.
  [[nodiscard]] virtual MachineLife life() const = 0;
  [[nodiscard]] virtual bool is_named() const = 0;

  // Whether this machine is the one to propose entries, as far as its routes show.
  [[nodiscard]] virtual bool is_leader() const = 0;
  // Whether routes lead to enough witnesses to decide an entry. It is a forecast, and no proof.
  [[nodiscard]] virtual bool hears_enough_witnesses() const = 0;
  // The same, if this machine stopped, and those could not vote.
  [[nodiscard]] virtual bool hears_enough_other_witnesses(const MachineList& unfit) const = 0;
  // Those that have no route, or are heard in a life that is not yet admitted. Also any
  // machine of the file that must be heard first.
  [[nodiscard]] virtual MachineList witnesses_in_doubt() const = 0;
  // Of those, the ones to tell an operator of: if any is absent, none that runs.
  [[nodiscard]] virtual MachineList witnesses_in_the_way() const = 0;

  // Whether it has met a record of another founding, which a recovery here would overrule.
  [[nodiscard]] virtual bool has_met_another_founding() const = 0;
  // This machine's folder is as `init` left it, so the fleet has never had a record.
  virtual void note_novelty() = 0;
  // The operator's statement that the witnesses out of reach are off for good. Starts a new lineage
  // from this agent's record, at the next turn, with witnesses that are in reach. An agent that
  // waits for witnesses has only itself. With no record and fewer than three founders, it states
  // that the fleet is new. Otherwise it fails with `no_agent` while it has no record or is catching
  // up, and with `invalid_argument` on a machine that is not in service.
  virtual Result<> recover() = 0;
};

}  // namespace hearsay
