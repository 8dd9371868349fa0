// Which worker a column's incarnations belong to.
//
// A reuse counts as a move, so each owner of a column has its own span of numbers. The agent's
// tables go on as after any move, and only what a program is told must pass through this.
#pragma once

#include <atomic>

#include "base/worker_ids.hpp"
#include "ipc/incarnation.hpp"

namespace hearsay {

struct ColumnOwner {
  // For an owner before the last two. No worker has it.
  static constexpr std::uint16_t kForgotten = 0xffff;

  std::uint16_t reuses = 0;
  // Not 0 once the owner has retired: any later stay is its successor's. There can be only one,
  // since an agent hears nothing of a second before it has the first one's retirement.
  Incarnation successors_first = 0;
  Incarnation first = 0;
  Incarnation predecessors_first = 0;

  // 0 counts as the owner's.
  [[nodiscard]] constexpr std::uint16_t reuses_at(Incarnation incarnation) const {
    if (successors_first != 0 && incarnation >= successors_first) return reuses + 1;
    if (incarnation >= first || incarnation == 0) return reuses;
    return incarnation >= predecessors_first ? reuses - 1 : kForgotten;
  }

  // Later is greater.
  friend constexpr auto operator<=>(const ColumnOwner&, const ColumnOwner&) = default;
};

// One in shared memory. Each word has an owner's first incarnation, with its reuses in the offset,
// so a reader can tell which words belong together, wherever the writer is. While no successor can
// come, the last word has the floor, under the owner's own reuses.
struct SharedColumnOwner {
  std::atomic<std::uint64_t> predecessor_word;
  std::atomic<std::uint64_t> own_word;
  std::atomic<std::uint64_t> successor_word;

  // Above all incarnations of those that this run folder has seen retire from the column. It never
  // falls, even if the record loses a retirement.
  [[nodiscard]] Incarnation floor() const {
    return std::max(first_in(successor_word.load()), first_in(own_word.load()));
  }
  void store(const ColumnOwner& owner, Incarnation least_floor) {
    const Incarnation kept = std::max({floor(), least_floor, owner.first, owner.successors_first});
    predecessor_word.store(word(owner.predecessors_first, owner.reuses - 1));
    own_word.store(word(owner.first, owner.reuses));
    successor_word.store(word(kept, owner.reuses + (owner.successors_first != 0 ? 1 : 0)));
  }
  // In the opposite order, so no word is older than the one before.
  [[nodiscard]] ColumnOwner load() const {
    const std::uint64_t successor = successor_word.load();
    const std::uint64_t own = own_word.load();
    const std::uint64_t predecessor = predecessor_word.load();
    return {static_cast<std::uint16_t>(own), follows(successor, own) ? first_in(successor) : 0,
            first_in(own), first_in(follows(own, predecessor) ? predecessor : own)};
  }

 private:
  static std::uint64_t word(Incarnation first, int reuses) {
    return first | static_cast<std::uint16_t>(reuses);
  }
  static Incarnation first_in(std::uint64_t word) { return word >> kEraShift << kEraShift; }
  static bool follows(std::uint64_t word, std::uint64_t before) {
    return static_cast<std::uint16_t>(word - before) == 1;
  }
};

}  // namespace hearsay
