#include "protocol/record/history.hpp"

namespace hearsay::consensus {

std::size_t History::Kept::memory() const {
  constexpr std::size_t kAllocatorBytes = 32;
  return sizeof(Kept) + kAllocatorBytes + bytes.size() + tags.size() * sizeof(tags[0]);
}

AppliedEntry History::advance(const RecordEntry& entry, Bytes bytes) {
  // The first has the whole fleet, and so travels as a snapshot does.
  if (entry.number != 1) {
    while (bytes_ > most_bytes_) {
      bytes_ -= tail_.front().memory();
      tail_.pop_front();
    }
    Kept kept{blob_of(bytes), std::vector<std::uint64_t>(entry.proposals.size()), entry.follows};
    std::ranges::transform(entry.proposals, kept.tags.begin(), &Proposal::tag);
    std::ranges::sort(kept.tags);
    bytes_ += kept.memory();
    tail_.push_back(std::move(kept));
  }
  return apply_entry(record_, entry);
}

FleetRecord History::replace(FleetRecord record) {
  HEARSAY_ASSERT(record.entry > record_.entry);
  tail_.clear();
  bytes_ = 0;
  return std::exchange(record_, std::move(record));
}

Entries History::entries_after(EntryNumber entry, std::size_t bytes) const {
  HEARSAY_ASSERT(reaches_back_to(entry));
  Entries piece;
  for (std::size_t taken = 0; entry < record_.entry && taken < bytes; ++entry) {
    piece.entries.push_back({tail_[tail_.size() - (record_.entry - entry)].bytes});
    taken += piece.entries.back().bytes.size();
  }
  return piece;
}

bool History::has_had(std::uint64_t mark) const {
  return mark == record_.mark || std::any_of(tail_.rbegin(), tail_.rend(), [&](const Kept& kept) {
           return kept.follows == mark;
         });
}

bool History::may_have(std::uint64_t tag, EntryNumber after) const {
  if (!reaches_back_to(after)) return true;
  const auto count = static_cast<std::ptrdiff_t>(record_.entry - std::min(after, record_.entry));
  return std::any_of(tail_.end() - count, tail_.end(),
                     [&](const Kept& kept) { return std::ranges::binary_search(kept.tags, tag); });
}

}  // namespace hearsay::consensus
