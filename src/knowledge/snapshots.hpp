// References that many streams share.
//
// A snapshot is a reference that never changes, and equal ones are the same pointer. So an agent's
// streams to hundreds of machines need a few between them, which stay in the cache, and the bytes
// that lead from one snapshot to the next are coded once and decoded once.
#pragma once

#include <deque>

#include "knowledge/difference_reference.hpp"

namespace hearsay {

using Snapshot = std::shared_ptr<const Reference>;

// Whether `name` was made from this snapshot, or both are null.
inline bool names(const std::weak_ptr<const Reference>& name, const Snapshot& snapshot) {
  return !name.owner_before(snapshot) && !snapshot.owner_before(name);
}

// The reference at one end of a stream: a snapshot, or else one of its own.
class StreamReference {
 public:
  explicit StreamReference(HighsPool& pool) : pool_(&pool), own_(pool) {}

  [[nodiscard]] const Snapshot& snapshot() const { return snapshot_; }
  [[nodiscard]] const Reference& get() const { return snapshot_ ? *snapshot_ : own_; }
  // Trades a snapshot for a copy that can change.
  Reference& own() {
    if (snapshot_) own_ = *std::exchange(snapshot_, nullptr);
    return own_;
  }
  void share(Snapshot snapshot) {
    if (!std::exchange(snapshot_, std::move(snapshot))) own_ = Reference(*pool_);
  }
  // Cells are stored only in a stream's own reference.
  CellList cell_list() { return {get(), snapshot_ ? nullptr : &own_}; }
  // Whether `snapshot` tells all about it: null then stands for the empty reference.
  [[nodiscard]] bool is_common() const { return snapshot_ || own_.blocks() == 0; }
  [[nodiscard]] std::size_t own_bytes() const { return Reference::bytes_for(own_.blocks()); }

 private:
  Snapshot snapshot_;
  HighsPool* pool_;
  Reference own_;
};

// One for each agent. It must outlive its streams. For one thread.
class Snapshots {
 public:
  explicit Snapshots(HighsPool& pool) : pool_(pool), spare_(pool) {}

  // What writers code their rows against. While it is null, each follows its own last row.
  [[nodiscard]] const Snapshot& current() const { return current_; }
  void set_current(const Reference& reference);
  void clear_current() { current_ = nullptr; }

  // Each moves one end of a stream on to the writer's current snapshot.
  void write_move(StreamReference& stream, Buffer& out);
  void read_move(Reader& in, std::size_t max_blocks, StreamReference& stream, Row& scratch);

  // The memory of the snapshots, if none is longer than this.
  [[nodiscard]] std::size_t bytes(std::size_t blocks) const {
    return interned_.size() * Reference::bytes_for(blocks);
  }
  [[nodiscard]] HighsPool& pool() const { return pool_; }
  // Working memory that stays in the cache.
  [[nodiscard]] Reference& spare() { return spare_; }

 private:
  struct Move {
    std::weak_ptr<const Reference> from;
    std::weak_ptr<const Reference> to;
    std::vector<std::byte> bytes;
  };
  using Moves = std::deque<Move>;  // The last few, newest first.

  Snapshot intern_spare(ConstMasks still);
  static void remember(Moves& moves, const StreamReference& from, const Snapshot& to, Bytes bytes);

  HighsPool& pool_;
  Interned<Reference> interned_;
  Snapshot current_;
  Moves written_;
  Moves read_;
  Reference spare_;
  std::vector<std::uint64_t> cells_;
};

}  // namespace hearsay
