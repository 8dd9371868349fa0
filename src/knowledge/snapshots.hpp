// References that many streams share.
//
// A snapshot is a reference that never changes, and equal ones are the same pointer. So an agent's
// streams to hundreds of machines need a few between them, which stay in the cache, and the bytes
// that lead from one snapshot to the next are coded once and decoded once.
#pragma once

#include <deque>

#include "knowledge/difference_reference.hpp"

namespace hearsay {

struct SnapshotContent : Reference {
  using Reference::Reference;
  std::uint64_t serial = 0;  // No other snapshot of this agent ever has it. Never 0.
};
using Snapshot = std::shared_ptr<const SnapshotContent>;

// The reference at one end of a stream: a snapshot, or else one of its own.
class StreamReference {
 public:
  explicit StreamReference(const Snapshot& snapshot) { share(snapshot); }

  [[nodiscard]] const Reference& get() const { return *held_; }
  // Of the snapshot, or 0.
  [[nodiscard]] std::uint64_t serial() const { return serial_; }
  void share(Snapshot snapshot) {
    serial_ = snapshot->serial;
    held_ = std::move(snapshot);
  }
  void prefetch_if_unshared() const {
    if (held_.use_count() == 1) held_->prefetch();
  }
  // Trades a snapshot for a copy that can change.
  Reference& own();
  // Cells are stored in the reference, unless it is a snapshot of some length.
  CellList cell_list();
  [[nodiscard]] std::size_t own_bytes() const {
    return serial_ != 0 ? 0 : Reference::bytes_for(held_->blocks());
  }

 private:
  std::shared_ptr<const Reference> held_;
  std::uint64_t serial_ = 0;
};

// One for each agent. It must outlive its streams. For one thread.
class Snapshots {
 public:
  explicit Snapshots(HighsPool& pool);

  // Where every stream starts.
  [[nodiscard]] const Snapshot& empty() const { return empty_; }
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
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    std::weak_ptr<const SnapshotContent> target;
    std::vector<std::byte> bytes;
  };
  using Moves = std::deque<Move>;  // The last few, newest first.

  Snapshot intern_spare(ConstMasks still);
  static void remember(Moves& moves, const StreamReference& from, const Snapshot& to, Bytes bytes);

  HighsPool& pool_;
  Interned<SnapshotContent> interned_;
  Snapshot empty_;
  Snapshot current_;
  Moves written_;
  Moves read_;
  SnapshotContent spare_;
  std::vector<std::uint64_t> cells_;
};

}  // namespace hearsay
