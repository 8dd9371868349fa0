// The machine's one copy of the other workers' rows, in the view's arena. Workers with equal rows
// share one. When the arena is full, a worker gets a lower row than it reported, never a higher.
#pragma once

#include <unordered_map>

#include "protocol/answers/roster.hpp"

namespace hearsay {

struct RowOwner {
  WorkerId worker = 0;
  Incarnation incarnation = 0;
  std::uint64_t own_event = 0;  // Stands in for the row's cell for this worker.
};

class Matrix {
 public:
  Matrix(Context& context, const Roster& roster) : context_(context), roster_(roster) {}
  // Lays the arena out for the present number of columns, which empties it. False if it already
  // was.
  bool grow();

  // Each owner knew at least this row.
  void store(std::span<const RowOwner> owners, const Row& row);
  // The same, with no look at the cells if the row of that name is already here.
  void store_landmark(std::span<const RowOwner> owners, std::uint64_t name, const Row& row);
  // The same, but only for owners of whose stored row it has all.
  void store_floor(std::span<const RowOwner> owners, std::uint64_t name, const Row& row);
  // The owner's incarnation is 0 if there is no row.
  RowOwner load(WorkerId worker, Row& row) const;
  void forget(WorkerId worker) { assign({worker}, kNoSlot); }

  // Counts changes.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  [[nodiscard]] std::uint64_t version_of(WorkerId worker) const { return entries_[worker].version; }

 private:
  static constexpr std::uint32_t kNoSlot = 0xffffffff;

  struct Entry {
    RowOwner owner;
    std::uint64_t version = 0;
    std::uint32_t slot = kNoSlot;
  };
  // Equal places, and how many users each has.
  struct Pool {
    void reset(std::size_t count);
    std::uint32_t take();
    bool drop(std::uint32_t slot);

    std::vector<std::uint32_t> users;
    std::vector<std::uint32_t> free;
  };
  // What is known about the row in a slot.
  struct Contents {
    std::uint64_t hash = 0;
    std::uint64_t name = 0;        // If it is a landmark.
    std::uint64_t covered_by = 0;  // The name of one that is known to cover it.
  };
  // The highs last seen in one block of a row, as they stand in the arena. It counts as a user.
  struct Translation {
    HighsRef source;
    std::uint64_t known = 0;
    std::uint32_t slot = kNoSlot;
  };

  [[nodiscard]] std::span<MatrixBlock> blocks_of(std::uint32_t slot) const;
  [[nodiscard]] Highs& highs_at(std::uint32_t slot) const;
  [[nodiscard]] Stamp cell_of(const MatrixBlock& block, std::size_t cell) const;
  [[nodiscard]] bool covers(std::span<const MatrixBlock> high,
                            std::span<const MatrixBlock> low) const;
  void load_slot(std::uint32_t slot, Row& row) const;
  bool stage(const Row& row);
  bool translate(Translation& seen, std::size_t index, const HighsRef& source);
  [[nodiscard]] std::uint32_t find_highs(std::size_t index, const Highs& highs) const;
  void drop_highs(std::size_t index, std::uint32_t slot);
  void drop_row(std::uint32_t slot);
  void assign(RowOwner owner, std::uint32_t slot);
  [[nodiscard]] bool is_wanted(const RowOwner& owner) const;
  [[nodiscard]] std::uint32_t slot_of(const RowOwner& owner) const;
  [[nodiscard]] std::uint32_t find_lower(std::span<const MatrixBlock> row,
                                         std::size_t before) const;
  void evict_one();
  std::uint32_t settle_staged(std::size_t spare);
  void place(std::span<const RowOwner> owners);
  bool raise_to(const RowOwner& owner, std::uint32_t slot);
  std::uint32_t hold_landmark(std::uint64_t name, const Row& row);

  Context& context_;
  const Roster& roster_;
  std::size_t blocks_ = 0;
  std::vector<Entry> entries_;
  Pool rows_;
  std::vector<Contents> contents_;
  std::vector<std::uint32_t> by_age_;  // The slots in use, the oldest first.
  std::unordered_map<std::uint64_t, std::uint32_t> rows_by_key_;  // By hash, and by name.
  Pool highs_;
  // For each block, its highs, the oldest first.
  std::vector<std::vector<std::uint32_t>> variants_;
  std::vector<Translation> translations_;
  std::uint64_t version_ = 0;
  std::vector<RowOwner> takers_;
  std::vector<RowOwner> crossed_;
  std::vector<MatrixBlock> staged_;
  Row merged_{context_.highs};
};

}  // namespace hearsay
