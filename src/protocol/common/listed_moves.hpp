// The moves that machines' fleet files list, and that the fleet record has yet to make or refuse.
//
// A machine cannot tell such a move from one that was made long ago: its record may be behind a
// cut, or from an old disk, and so may that of every machine that it hears. So the worker does not
// start under a lower count meanwhile. It is not evicted, since the record may refuse the move.
#pragma once

#include <map>

#include "fleet/fleet.hpp"

namespace hearsay {

class ListedMoves {
 public:
  struct Move {
    WorkerId worker = 0;
    Moves moves = 0;
    bool operator==(const Move&) const = default;
  };
  using List = std::vector<Move>;  // By rising worker.

  // Replaces all that was known of that machine's file.
  void set(MachineId machine, List moves) {
    if (std::ranges::equal(moves, of(machine))) return;
    files_.erase(machine);
    if (!moves.empty()) files_[machine] = {std::move(moves)};
    ++version_;
  }
  void add(MachineId machine, Move move) {
    List& moves = files_[machine].moves;
    const auto place = std::ranges::lower_bound(moves, move.worker, {}, &Move::worker);
    if (place == moves.end() || place->worker != move.worker) moves.insert(place, move);
    ++version_;
  }

  [[nodiscard]] std::span<const Move> of(MachineId machine) const {
    const auto found = files_.find(machine);
    return found != files_.end() ? found->second.moves : std::span<const Move>();
  }
  // A machine whose file has more moves than that entry. It is `self` only if there is no other.
  [[nodiscard]] std::optional<MachineId> lister_of(const WorkerEntry& entry, MachineId self) const {
    std::optional<MachineId> lister;
    for (const auto& [machine, file] : files_) {
      const auto move = std::ranges::lower_bound(file.moves, entry.id, {}, &Move::worker);
      if (move != file.moves.end() && move->worker == entry.id && move->moves > entry.moves &&
          lister.value_or(self) == self)
        lister = machine;
    }
    return lister;
  }
  [[nodiscard]] bool has_others(MachineId self) const { return files_.size() > files_.count(self); }
  // Rises with every change.
  [[nodiscard]] std::uint64_t version() const { return version_; }

  // Another machine may be gone, or no neighbour, and so never say that its file was refused or
  // taken back. Its moves are dropped once the record has been confirmed as the latest in so many
  // rounds on end that it would have made them.
  void note_round(bool is_confirmed, MachineId self) {
    for (auto& [machine, file] : files_)
      file.rounds = is_confirmed && machine != self ? file.rounds + 1 : 0;
    version_ += std::erase_if(files_, [](const auto& one) { return one.second.rounds == kRounds; });
  }

 private:
  static constexpr unsigned kRounds = 5;

  struct File {
    List moves;
    unsigned rounds = 0;
  };

  std::map<MachineId, File> files_;
  std::uint64_t version_ = 0;
};

}  // namespace hearsay
