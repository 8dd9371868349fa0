// The agent's copy of one worker's own row, written through to the worker's mailbox.
#pragma once

#include "knowledge/difference.hpp"
#include "protocol/common/context.hpp"

namespace hearsay {

class WorkerRow {
 public:
  // Takes in the row that the mailbox already holds.
  WorkerRow(Context& context, const Mailbox& mailbox, bool fresh);

  void grow();
  // The worker can read the result before either returns.
  bool raise(WorkerId column, Stamp stamp);
  // Returns the cells that rose, which stay valid until any worker's next merge.
  const Raised& merge(const CodedRow& other);
  const Raised& merge_machine_row();
  // Hints for a merge. The second follows what the first has loaded.
  void expect_merge() const;
  void expect_publishing() const;
  bool was_sent = false;  // Some change of it has left since the last tick.

  // What arrives after an incarnation has ended is for its successor, and nobody may be told that
  // the ended one knew it. So from `freeze` until `thaw`, it shows only in `latest`.
  void freeze(Incarnation ended, std::size_t contacts);
  // For a new agent, in case the last had frozen it.
  void stay_frozen(Incarnation ended);
  void thaw();
  [[nodiscard]] bool is_frozen() const { return frozen_ != nullptr; }

  [[nodiscard]] const Row& row() const { return (frozen_ ? *frozen_ : row_).row(); }
  [[nodiscard]] const Row& latest() const { return row_.row(); }
  // Counts the cells raised. A channel keeps the count at its last send, which is all it takes to
  // tell what changed since. Never 0.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  [[nodiscard]] bool can_list_changes_since(std::uint64_t version) const {
    return version_ - version <= kLogLength;
  }
  // The columns raised since that version, or false if there are too many to list.
  bool changes_since(std::uint64_t version, std::vector<WorkerId>& columns) const;
  [[nodiscard]] TrackedRow& tracked() { return frozen_ ? *frozen_ : row_; }
  void write(DifferenceWriter& writer, bool may_use_base, Buffer& out) {
    may_use_base ? writer.write_row(tracked(), out) : writer.write_next_row(row(), out);
  }

 private:
  static constexpr std::size_t kLogLength = 16;

  // A block as the mailbox has it. Finding its live copy there would be one more cache miss.
  struct Published {
    HighsRef highs;
    Lows* lows = nullptr;
  };

  [[nodiscard]] std::span<const std::uint16_t> likely_blocks() const;
  void note_superseded(std::size_t block) const;
  void publish(std::size_t block);
  const Raised& publish_raised();

  Context& context_;
  Mailbox mailbox_;
  TrackedRow row_;
  std::unique_ptr<TrackedRow> frozen_;
  std::uint64_t machine_row_merged_ = 0;  // Its version.
  std::vector<Published> published_;
  std::uint64_t version_ = kLogLength + 1;
  std::array<StoredWorker, kLogLength> log_{};
};

}  // namespace hearsay
