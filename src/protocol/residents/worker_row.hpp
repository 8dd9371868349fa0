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
  // Returns the cells that rose, which stay valid until the next call.
  const Raised& merge(const Row& other);
  // A row that was merged lately, and that need not be again. It starts with no name.
  RowName merged;
  bool was_sent = false;  // Some change of it has left since the last tick.

  // What arrives after an incarnation has ended is for its successor, and nobody may be told that
  // the ended one knew it. So from `freeze` until `thaw`, it shows only in `latest`.
  void freeze(Incarnation ended, std::size_t contacts);
  // For a new agent, in case the last had frozen it.
  void stay_frozen(Incarnation ended);
  void thaw();
  [[nodiscard]] bool is_frozen() const { return frozen_.has_value(); }

  [[nodiscard]] const Row& row() const { return frozen_ ? *frozen_ : row_; }
  [[nodiscard]] const Row& latest() const { return row_; }
  // Counts the cells raised. A channel keeps the count at its last send, which is all it takes to
  // tell what changed since. Never 0.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  [[nodiscard]] bool can_list_changes_since(std::uint64_t version) const {
    return version_ - version <= kLogLength;
  }
  // The columns raised since that version, or false if there are too many to list.
  bool changes_since(std::uint64_t version, std::vector<WorkerId>& columns) const;
  [[nodiscard]] CodedRow& coded() { return coded_; }
  void write(DifferenceWriter& writer, bool may_use_base, Buffer& out) {
    may_use_base ? writer.write_row(row(), version_, coded_, out)
                 : writer.write_next_row(row(), out);
  }

 private:
  static constexpr std::size_t kLogLength = 16;

  // A block as the mailbox has it. Finding its live copy there would be one more cache miss.
  struct Published {
    HighsRef highs;
    Lows* lows = nullptr;
  };

  void note_superseded(std::size_t block) const;
  void publish(std::size_t block);

  Context& context_;
  Mailbox mailbox_;
  Row row_;
  std::optional<Row> frozen_;
  Raised raised_;
  std::vector<Published> published_;
  std::uint64_t version_ = kLogLength + 1;
  std::array<StoredWorker, kLogLength> log_{};
  CodedRow coded_;
};

}  // namespace hearsay
