// An agent's record, and the last entries that led to it.
#pragma once

#include <deque>

#include "protocol/record/encoding.hpp"

namespace hearsay::consensus {

class History {
 public:
  History(FleetRecord record, std::size_t tail_bytes)
      : record_(std::move(record)), most_bytes_(tail_bytes) {}

  [[nodiscard]] const FleetRecord& record() const { return record_; }

  // The entry must be the next, and `bytes` its encoding.
  AppliedEntry advance(const RecordEntry& entry, Bytes bytes);
  // Returns the one that it had.
  FleetRecord replace(FleetRecord record);

  // Whether it has every entry after that one.
  [[nodiscard]] bool reaches_back_to(EntryNumber entry) const {
    return entry + tail_.size() >= record_.entry;
  }
  // The first of those, until they reach so many bytes.
  [[nodiscard]] Entries entries_after(EntryNumber entry, std::size_t bytes) const;
  // Whether that is the mark of the record, or of one that it reaches back to.
  [[nodiscard]] bool has_had(std::uint64_t mark) const;
  // False only if no entry after that one has the proposal.
  [[nodiscard]] bool may_have(std::uint64_t tag, EntryNumber after) const;

 private:
  struct Kept {
    Blob bytes;
    std::vector<std::uint64_t> tags;  // Sorted.
    std::uint64_t follows = 0;

    [[nodiscard]] std::size_t memory() const;
  };

  FleetRecord record_;
  std::deque<Kept> tail_;  // It ends with the record's entry.
  std::size_t bytes_ = 0;
  std::size_t most_bytes_;
};

inline bool is_next(const FleetRecord& record, EntryNumber entry, std::uint64_t follows) {
  return entry == record.entry + 1 && follows == record.mark;
}

}  // namespace hearsay::consensus
