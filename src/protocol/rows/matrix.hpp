// The machine's one copy of the other workers' rows: which row of the arena each has. Workers with
// equal rows share one. When the arena is full, a worker gets a lower row than it reported, never a
// higher.
#pragma once

#include "protocol/liveness/roster.hpp"
#include "protocol/rows/row_arena.hpp"

namespace hearsay {

struct RowOwner {
  WorkerId worker = 0;
  Incarnation incarnation = 0;
  std::uint64_t own_event = 0;  // Stands in for the row's cell for this worker.
  // Rises with each change of the row, also across restarts of its agent. 0 if it is not known.
  std::uint64_t version = 0;
  Time as_of = kLongAgo;  // The row has all that the worker knew then.
};

class Matrix {
 public:
  Matrix(Context& context, const Roster& roster) : context_(context), roster_(roster) {}
  // Lays the arena out for the present number of columns, which empties it unless it already was.
  void grow();

  // Each owner knew at least this row. Workers that know only of themselves have none.
  void store(std::span<const RowOwner> owners, const Row* row);
  // The same, with no look at the cells if that base is already here.
  void store_base(std::span<const RowOwner> owners, const Base& base);
  // If the row here is of that version or later, notes how recent it is. Returns whether it is.
  bool renew(const RowOwner& owner);
  // False for a worker that is retired, and for an incarnation before the one that is here.
  [[nodiscard]] bool is_wanted(const RowOwner& owner) const;
  // Other rows give way to one that is pinned. If more are pinned than fit, they take turns.
  void pin(WorkerId worker, bool pinned) { entries_[worker].is_pinned = pinned; }
  // Whether a row has lately been stored lower than it was reported.
  [[nodiscard]] bool is_full() const { return context_.now < full_until_; }
  [[nodiscard]] std::size_t capacity() const { return arena_.slots().size(); }

  [[nodiscard]] const RowOwner& owner(WorkerId worker) const { return entries_[worker].owner; }
  // The owner's incarnation is 0 if there is no row.
  RowOwner load(WorkerId worker, Row& row) const;
  void forget(WorkerId worker) { assign({worker}, kNoSlot); }

  // Counts changes.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  [[nodiscard]] std::uint64_t version_of(WorkerId worker) const { return entries_[worker].version; }

 private:
  struct Entry {
    RowOwner owner;
    std::uint64_t version = 0;
    Slot slot = kNoSlot;
    bool is_pinned = false;
  };

  void assign(RowOwner owner, Slot slot);
  [[nodiscard]] Slot slot_of(const RowOwner& owner) const;
  void publish(const RowOwner& owner, Slot slot);
  void note_coarsened(std::size_t count);
  bool evict_one();
  bool stage(const Row& row, bool is_pinned);
  [[nodiscard]] bool has_pinned(std::span<const RowOwner> owners) const;
  void place(std::span<const RowOwner> owners);
  bool raise_to(const RowOwner& owner, Slot base);
  Slot hold_base(std::uint64_t name, const Row& row);

  Context& context_;
  const Roster& roster_;
  RowArena arena_{context_};
  std::vector<Entry> entries_;
  std::uint64_t version_ = 0;
  Time full_until_ = 0;
  std::vector<RowOwner> ahead_;  // Of a base, in some cell.
  std::vector<RowOwner> takers_;
  std::vector<RowOwner> crossed_;
  std::vector<bool> is_slot_pinned_;
  Row merged_{context_.highs};
  Raised raised_;
};

}  // namespace hearsay
