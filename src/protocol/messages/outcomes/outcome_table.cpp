#include "protocol/messages/outcomes/outcome_table.hpp"

#include "base/assert.hpp"

namespace hearsay {

OutcomeTable::OutcomeTable(Context& context, const Mailbox& mailbox, OutcomePages pages)
    : context_(context), shared_(pages) {
  if (shared_.used.load() != 0) take_over(mailbox);
}

// The worker may have changed any of it, which must harm only its own outcomes.
void OutcomeTable::take_over(const Mailbox& mailbox) {
  if (!grow_to(std::min<std::size_t>(shared_.used.load(), shared_.most))) return;
  std::vector<Kept> found;
  for (const std::uint16_t place : std::exchange(free_, {})) {
    const StoredRange& stored = shared_.place(place);
    found.push_back({stored.load().value_or(FateRange{}), place});
  }
  std::ranges::sort(found, [](const Kept& a, const Kept& b) {
    return std::tie(a.peer, a.after, b.through) < std::tie(b.peer, b.after, a.through);
  });
  for (const Kept& range : found) {
    if (range.after < range.through && range.peer < context_.columns &&
        mailbox.slot(range.peer) != 0 && size() + 1 < found.size() &&
        (count(range.peer) == 0 || range.after >= of(range.peer).back().through)) {
      index(range, range.place);
    } else {
      shared_.place(range.place).clear();
      free_.push_back(range.place);
    }
  }
}

std::size_t OutcomeTable::capacity() const {
  const std::size_t of_others = context_.outcome_pages - pages_;
  const std::size_t left = std::max(context_.plan.outcome_pages, of_others) - of_others;
  return std::min(OutcomePages::places_in(std::min((left + 1) / 2, shared_.most)),
                  context_.tuning.residents.most_ranges);
}

bool OutcomeTable::grow_to(std::size_t pages) {
  if (!context_.host.allocate(shared_.pages(pages_, pages))) return false;
  for (std::size_t place = OutcomePages::places_in(pages);
       place-- > OutcomePages::places_in(pages_);) {
    free_.push_back(static_cast<std::uint16_t>(place));
  }
  context_.outcome_pages += pages - std::exchange(pages_, pages);
  shared_.used.store(static_cast<std::uint32_t>(pages));
  return true;
}

bool OutcomeTable::has_room() {
  const std::size_t most = capacity();
  if (size() + 1 < most) return free_.size() > 1 || grow_to(pages_ + 1);
  if (most < context_.tuning.residents.most_ranges) refused_at_ = context_.now;
  return false;
}

void OutcomeTable::share_out(std::span<OutcomeTable* const> tables) {
  std::size_t neediest = OutcomePages::kMost;
  for (const OutcomeTable* table : tables) {
    if (table->refused_at_ > table->context_.now - kSecond)
      neediest = std::min(neediest, table->pages_);
  }
  for (OutcomeTable* table : tables) {
    const bool is_wanted = table->pages_ > 2 * neediest + 1;
    if (is_wanted) table->shed();
    table->trim(is_wanted);
  }
}

// Up to a page at a time, from the peers that have an equal share or more.
void OutcomeTable::shed() {
  if (size() == 0 || context_.now - taken_from_at_ < context_.tuning.residents.time_to_learn)
    return;
  const std::vector<WorkerId> all = peers();
  const std::size_t goal = size() - std::min(size(), OutcomePages::places_in(1));
  const std::size_t share = std::max<std::size_t>(goal / all.size(), 1);
  for (const WorkerId peer : all) {
    while (size() > goal && count(peer) > share) merge_oldest(peer);
  }
}

void OutcomeTable::trim(bool is_wanted) {
  if (size() == 0) taken_from_at_ = context_.now;
  const std::size_t needed = size() == 0 ? 0 : size() / OutcomePages::places_in(1) + 1;
  if ((is_wanted ? 1 : 2) * needed >= pages_) return;
  const auto is_beyond = [&](std::size_t place) {
    return place >= OutcomePages::places_in(needed);
  };
  std::erase_if(free_, is_beyond);
  for (auto next = index_.begin(); next != index_.end();) {
    const Kept range = *next++;
    if (!is_beyond(range.place)) continue;
    cover(range);
    free_.pop_back();
  }
  free_.shrink_to_fit();
  if (needed == 0) counts_ = std::vector<std::uint16_t>();
  shared_.used.store(static_cast<std::uint32_t>(needed));
  context_.host.release(shared_.pages(needed, shared_.most));
  context_.outcome_pages -= std::exchange(pages_, needed) - needed;
}

OutcomeTable::Index::const_iterator OutcomeTable::first_after(WorkerId peer, Mark mark) const {
  return index_.upper_bound(FateRange{.through = mark, .peer = peer});
}

OutcomeTable::Ranges OutcomeTable::of(WorkerId peer) const {
  return {first_after(peer, {}), first_after(peer, kLastMark)};
}

std::vector<WorkerId> OutcomeTable::peers() const {
  std::vector<WorkerId> found;
  for (auto next = index_.begin(); next != index_.end(); next = first_after(next->peer, kLastMark))
    found.push_back(next->peer);
  return found;
}

void OutcomeTable::index(const FateRange& range, std::uint16_t place) {
  index_.insert({range, place});
  counts_.resize(context_.columns);
  ++counts_[range.peer];
}

void OutcomeTable::erase(Index::const_iterator first, Index::const_iterator end) {
  for (; first != end; first = index_.erase(first)) {
    shared_.place(first->place).clear();
    free_.push_back(first->place);
    --counts_[first->peer];
  }
}

// Puts the range in place of those that it holds.
void OutcomeTable::cover(const FateRange& range) {
  HEARSAY_ASSERT(!free_.empty() && range.after < range.through);
  const std::uint16_t place = free_.back();
  free_.pop_back();
  shared_.place(place).store(range);
  erase(first_after(range.peer, range.after), first_after(range.peer, range.through));
  index(range, place);
}

bool OutcomeTable::add(FateRange range) {
  while (range.after < range.through) {
    const auto next = first_after(range.peer, range.after);
    const bool has_next = next != index_.end() && next->peer == range.peer;
    if (has_next && next->after <= range.after) {
      range.after = next->through;
      continue;
    }
    FateRange hole = range;
    if (has_next) hole.through = std::min(hole.through, next->after);
    FateRange joined = hole;
    if (has_next && hole.leads_into(*next)) joined.through = next->through;
    if (next != index_.begin() && std::prev(next)->leads_into(hole))
      joined.after = std::prev(next)->after;
    if (joined == hole && !has_room()) return false;
    cover(joined);
    range.after = joined.through;
  }
  return true;
}

void OutcomeTable::blur(WorkerId peer, Mark after, Mark through) {
  cover({after, through, peer, Fate::unknown});
  HEARSAY_ASSERT(!free_.empty());
}

void OutcomeTable::merge_oldest(WorkerId peer) {
  ++context_.metrics.outcomes_merged;
  const auto oldest = first_after(peer, {});
  blur(peer, oldest->after, std::next(oldest)->through);
}

void OutcomeTable::remove_through(WorkerId peer, Mark last) {
  // Those of a peer with few do not speak for the rest.
  if (count(peer) >= OutcomePages::places_in(1)) taken_from_at_ = context_.now;
  erase(first_after(peer, {}), first_after(peer, last));
}

}  // namespace hearsay
