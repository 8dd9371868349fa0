// The most moves that each worker is known to have made, and which of them are not yet complete.
//
// A worker's stay is its time on one machine, and `moves` numbers the stays. That is a fencing
// token: whoever knows of a later stay lets an earlier one neither start nor save, whatever its own
// record says. Word comes from peers' records, their notices and receipts, and the workers' own
// starts.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "fleet/fleet.hpp"
#include "protocol/common/listed_moves.hpp"
#include "protocol/common/wire.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay {

class Stays {
 public:
  [[nodiscard]] Moves moves_of(WorkerId worker) const {
    return worker < moves_.size() ? moves_[worker] : 0;
  }
  // Whether the worker has moved since it drew that number.
  [[nodiscard]] bool is_over(WorkerId worker, Incarnation incarnation) const {
    return incarnation < first_incarnation_of(moves_of(worker));
  }
  // Whether the worker has moved by a later file than the one with this entry.
  [[nodiscard]] bool is_outdated(const WorkerEntry& entry) const {
    return entry.moves < moves_of(entry.id);
  }
  // Rises with every change.
  [[nodiscard]] std::uint64_t version() const { return version_ + listed.version(); }

  void note(WorkerId worker, Moves moves) {
    if (moves <= moves_of(worker) || moves >= kMovesLimit) return;
    if (worker >= moves_.size()) moves_.resize(worker + std::size_t{1});
    moves_[worker] = moves;
    ++version_;
  }

  // Its id has gone to another.
  void forget(WorkerId worker) {
    if (worker < moves_.size()) moves_[worker] = 0;
    ++version_;
  }

  // The machine on which a worker that has come here may still be open. This machine
  // stands for one that is not known, for lack of a record.
  [[nodiscard]] std::optional<MachineId> holder_of(WorkerId worker) const {
    const auto found = holders_.find(worker);
    return found != holders_.end() ? std::optional(found->second) : std::nullopt;
  }
  void set_holder(WorkerId worker, std::optional<MachineId> holder) {
    if (holder == holder_of(worker)) return;
    holders_.erase(worker);
    if (holder) holders_[worker] = *holder;
    ++version_;
  }

  // Appends those that the file lacks.
  void put_beyond(const Fleet& fleet, Buffer& out) const {
    for (std::size_t index = 0; index < moves_.size(); ++index) {
      if (moves_[index] == 0) continue;
      const WorkerEntry* entry = fleet.worker(static_cast<WorkerId>(index));
      if (moves_[index] <= (entry != nullptr ? entry->moves : 0)) continue;
      out.varint(index);
      out.varint(moves_[index]);
    }
  }
  void merge(Reader& in) {
    while (!in.empty()) {
      const WorkerId worker = take_worker(in);
      if (const Moves moves = in.below(kMovesLimit); in.ok()) note(worker, moves);
    }
  }

  ListedMoves listed;
  // The fleet has a record that is not yet in force here, so no worker may start.
  bool awaits_record = false;
  // They have yet to start here, and a power loss could still undo their arrival.
  std::set<WorkerId> too_new;

  [[nodiscard]] bool may_start(WorkerId worker) const {
    return !awaits_record && !too_new.contains(worker);
  }

  // The eras that the record has given to the late stay of each of this machine's workers.
  struct Grant {
    Moves stay = 0;
    std::uint64_t last_era = 0;
  };
  std::map<WorkerId, Grant> grants;

  // Whether that number is known to belong to that stay, and so to no other.
  [[nodiscard]] bool includes(WorkerId worker, Moves stay, Incarnation number) const {
    if (!is_late(stay)) return least_moves_of(number) == stay;
    const auto grant = grants.find(worker);
    return grant != grants.end() && grant->second.stay == stay &&
           number >= first_incarnation_of(stay) && era_of(number) <= grant->second.last_era;
  }
  // Whether the last version of a worker that has moved away is still on its way to its set.
  std::function<bool(WorkerId)> is_handing_over_state;

 private:
  std::map<WorkerId, MachineId> holders_;
  std::vector<Moves> moves_;  // By worker, up to the last that has moved.
  std::uint64_t version_ = 0;
};

}  // namespace hearsay
