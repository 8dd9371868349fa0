#include "client/retired_senders.hpp"

namespace hearsay {

std::vector<UnsettledRange> RetiredSenders::inherited() const {
  std::vector<UnsettledRange> ranges(allocated());
  for (std::size_t place = 0; place < ranges.size(); ++place) ranges[place] = at(place).live();
  return ranges;
}

void RetiredSenders::add(UnsettledRange range) {
  if (const auto own = places_.find(range.sender); own != places_.end()) {
    range.after = at(own->second).live().after;
    return at(own->second).store(range);
  }
  // This reader has received something, so what earlier ones left is of no more use.
  std::size_t place = 0;
  while (place < allocated() && at(place).live().reader == range.reader) ++place;
  if (place == allocated()) {
    if (place == table_.size() || !allocate_ ||
        !allocate_(std::as_writable_bytes(table_.subspan(place, 1))))
      return;
    port_.unsettled_places = static_cast<std::uint32_t>(place + 1);
  }
  places_.emplace(range.sender, place);
  at(place).store(range);
}

void RetiredSenders::settle(WorkerId sender, std::optional<Mark> through) {
  const auto own = places_.find(sender);
  if (own == places_.end()) return;
  UnsettledRange range = at(own->second).live();
  range.after = std::max(range.after, through.value_or(range.last));
  if (range.after < range.last) return at(own->second).store(range);
  at(own->second).store({});
  places_.erase(own);
}

}  // namespace hearsay
