// The most moves that any fleet file is known to give each worker.
//
// A worker's stay is its time on one machine, and `moves` numbers the stays. That is a fencing
// token: whoever knows of a later stay lets an earlier one neither start nor save, whatever its own
// file says. Word comes from peers' files, their notices and receipts, and the workers' own starts.
#pragma once

#include "fleet/fleet.hpp"
#include "protocol/common/wire.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay {

class Stays {
 public:
  static constexpr std::uint64_t kMovesLimit = std::uint64_t{1} << (64 - kMovesShift);

  [[nodiscard]] std::uint16_t moves_of(WorkerId worker) const {
    return worker < moves_.size() ? moves_[worker] : 0;
  }
  // Whether the worker has moved since it drew that number.
  [[nodiscard]] bool is_over(WorkerId worker, Incarnation incarnation) const {
    return incarnation >> kMovesShift < moves_of(worker);
  }
  // Whether the worker has moved by a later file than the one with this entry.
  [[nodiscard]] bool is_outdated(const WorkerEntry& entry) const {
    return entry.moves < moves_of(entry.id);
  }
  // Rises with every change.
  [[nodiscard]] std::uint64_t version() const { return version_; }

  void note(WorkerId worker, std::uint64_t moves) {
    if (moves <= moves_of(worker) || moves >= kMovesLimit) return;
    if (worker >= moves_.size()) moves_.resize(worker + std::size_t{1});
    moves_[worker] = static_cast<std::uint16_t>(moves);
    ++version_;
  }

  // Appends those that the file lacks.
  void put_beyond(const Fleet& fleet, Buffer& out) const {
    for (std::size_t index = 0; index < moves_.size(); ++index) {
      const WorkerEntry* entry = fleet.worker(static_cast<WorkerId>(index));
      if (moves_[index] <= (entry != nullptr ? entry->moves : 0)) continue;
      out.varint(index);
      out.varint(moves_[index]);
    }
  }
  void merge(Reader& in) {
    while (!in.empty()) {
      const WorkerId worker = take_worker(in);
      if (const std::uint64_t moves = in.below(kMovesLimit); in.ok()) note(worker, moves);
    }
  }

 private:
  std::vector<std::uint16_t> moves_;  // By worker, up to the last that has moved.
  std::uint64_t version_ = 0;
};

}  // namespace hearsay
