#include "client/unconfirmed.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "client/set_hash.hpp"

namespace hearsay {
namespace {

std::uint64_t hash_of(Mark mark) { return member_hash({mark.incarnation, mark.number}); }

}  // namespace

std::uint64_t Unconfirmed::first_unconfirmed(const Span& span) {
  if (const List* list = std::get_if<List>(&span.left)) return list->front();
  if (std::holds_alternative<Sum>(span.left)) return 0;
  std::uint64_t offset = 0;
  for (const std::uint64_t word : std::get<Bits>(span.left).words) {
    offset += std::countr_one(word);
    if (~word != 0) break;
  }
  return offset;
}

// Calls `visit(mark)` in order for as long as that returns true. The span must not be a sum.
template <class Visit>
bool Unconfirmed::all_unconfirmed(const Spans::value_type& entry, Visit visit) {
  const Mark first = entry.first.second;
  const Span& span = entry.second;
  const auto visit_at = [&](std::uint64_t offset) {
    return visit(Mark{first.incarnation, first.number + offset});
  };
  if (const List* list = std::get_if<List>(&span.left)) return std::ranges::all_of(*list, visit_at);
  const Bits& bits = std::get<Bits>(span.left);
  for (std::uint64_t offset = first_unconfirmed(span); first.number + offset <= span.last.number;
       ++offset) {
    if (!bits.has(offset) && !visit_at(offset)) return false;
  }
  return true;
}

std::optional<Unconfirmed::List> Unconfirmed::list_of(const Spans::value_type& first,
                                                      const Spans::value_type& next) {
  const Mark start = first.first.second;
  const Mark last = next.second.last;
  if (next.first.first != first.first.first || last.incarnation != start.incarnation ||
      last.number - start.number > UINT32_MAX)
    return std::nullopt;
  List list;
  const auto add = [&](Mark mark) {
    if (list.size() == List::static_capacity) return false;
    list.push_back(static_cast<std::uint32_t>(mark.number - start.number));
    return true;
  };
  for (const Spans::value_type* entry : {&first, &next}) {
    if (std::holds_alternative<Sum>(entry->second.left) || !all_unconfirmed(*entry, add))
      return std::nullopt;
  }
  return list;
}

void Unconfirmed::add_to_sum(Sum& sum, const Spans::value_type& entry) {
  if (const Sum* other = std::get_if<Sum>(&entry.second.left)) {
    sum = {sum.hashes + other->hashes, sum.count + other->count};
    return;
  }
  all_unconfirmed(entry, [&](Mark mark) {
    sum = {sum.hashes + hash_of(mark), sum.count + 1};
    return true;
  });
}

Unconfirmed::Spans::iterator Unconfirmed::span_with(WorkerId sender, Mark mark) {
  auto span = spans_.upper_bound({sender, mark});
  if (span == spans_.begin()) return spans_.end();
  --span;
  return span->first.first == sender && mark <= span->second.last ? span : spans_.end();
}

void Unconfirmed::add(WorkerId sender, Mark previous, Mark mark) {
  if (newest_) add_to_spans(*newest_);
  newest_ = Received{sender, previous, mark};
}

// Messages in between were dropped or are settled. If each such hole began a span, a few thousand
// messages in hand would fill the table.
bool Unconfirmed::extend(Spans::value_type& entry, const Received& message) {
  const auto [sender, first] = entry.first;
  Span& span = entry.second;
  const Mark mark = message.mark;
  Bits* bits = std::get_if<Bits>(&span.left);
  if (sender != message.sender || first.incarnation != mark.incarnation || bits == nullptr)
    return false;
  std::uint64_t hole = span.last.number + 1 - first.number;
  const std::uint64_t offset = mark.number - first.number;
  if (hole != offset && offset >= kWindow) return false;
  for (; hole < offset; ++hole) bits->set(hole);
  span.last = mark;
  return true;
}

void Unconfirmed::add_to_spans(const Received& message) {
  const auto& [sender, previous, mark] = message;
  const auto next = spans_.upper_bound({sender, mark});
  if (next != spans_.begin() && extend(*std::prev(next), message)) return;
  spans_.emplace(Key{sender, mark}, Span{.previous = previous, .last = mark});
  merge_if_full();
}

bool Unconfirmed::remove(WorkerId sender, Mark mark) {
  if (newest_ && newest_->sender == sender && newest_->mark == mark) {
    newest_.reset();
    return true;
  }
  const auto span = span_with(sender, mark);
  if (span == spans_.end()) return false;
  if (Sum* sum = std::get_if<Sum>(&span->second.left)) {
    *sum = {sum->hashes - hash_of(mark), sum->count - 1};
    if (sum->hashes == 0) {
      spans_.erase(span);
    } else if (sum->count == 0) {
      spoiled_ = span->first;
    }
    return true;
  }
  List* list = std::get_if<List>(&span->second.left);
  if (list == nullptr) return remove_from_bits(span, mark);
  const auto found = std::ranges::find(*list, mark.number - span->first.second.number);
  if (found == list->end()) return false;
  list->erase(found);
  if (list->empty()) spans_.erase(span);
  return true;
}

bool Unconfirmed::remove_from_bits(Spans::iterator span, Mark mark) {
  auto [sender, first] = Key(span->first);
  if (mark.number - first.number >= kWindow) {
    first.number += (mark.number - first.number) / kWindow * kWindow;
    const Mark previous{first.incarnation, first.number - 1};
    const Mark last = std::exchange(span->second.last, previous);
    if (span->first.second.number + first_unconfirmed(span->second) > previous.number)
      spans_.erase(span);
    span = spans_.emplace(Key{sender, first}, Span{.previous = previous, .last = last}).first;
  }
  const std::uint64_t offset = mark.number - first.number;
  Bits& bits = std::get<Bits>(span->second.left);
  if (bits.has(offset)) return false;
  bits.set(offset);
  if (first.number + first_unconfirmed(span->second) > span->second.last.number) spans_.erase(span);
  merge_if_full();
  return true;
}

void Unconfirmed::remove_through(WorkerId sender, Mark mark) {
  // That leaves the message within the window of its span, if it is still in one with bits.
  remove(sender, mark);
  if (newest_ && newest_->sender == sender && newest_->mark < mark) newest_.reset();
  auto entry = spans_.lower_bound({sender, {}});
  for (; entry != spans_.end() && entry->first <= Key{sender, mark}; entry = spans_.erase(entry)) {
    Span& span = entry->second;
    if (span.last <= mark) continue;
    if (std::holds_alternative<Sum>(span.left)) {
      span.previous = std::max(span.previous, mark);
      return;
    }
    const std::uint64_t first = entry->first.second.number;
    const std::uint64_t offset = mark.number - first;
    if (List* list = std::get_if<List>(&span.left)) {
      list->erase(list->begin(), std::upper_bound(list->begin(), list->end(), offset));
      if (!list->empty()) return;
      continue;
    }
    auto& words = std::get<Bits>(span.left).words;
    std::fill_n(words.begin(), offset / 64, ~std::uint64_t{0});
    words[offset / 64] |= (std::uint64_t{1} << offset % 64) - 1;
    if (first + first_unconfirmed(span) <= span.last.number) return;
  }
}

std::optional<Unconfirmed::Run> Unconfirmed::take_oldest_run() {
  if (empty()) return std::nullopt;
  if (spans_.empty()) {
    const auto [sender, previous, mark] = *std::exchange(newest_, std::nullopt);
    return Run{sender, {mark.incarnation, mark.number - 1}, mark};
  }
  const auto& [key, span] = *spans_.begin();
  const auto [sender, first] = key;
  std::uint64_t offset = first_unconfirmed(span);
  Run run{sender, {first.incarnation, first.number + offset - 1}, span.last};
  if (const Bits* bits = std::get_if<Bits>(&span.left)) {
    while (offset < kWindow && !bits->has(offset)) ++offset;
    if (offset < kWindow) run.last.number = first.number + offset - 1;
  } else if (std::holds_alternative<List>(span.left)) {
    run.last.number = first.number + offset;
  }
  remove_through(sender, run.last);
  return run;
}

std::optional<Unconfirmed::Run> Unconfirmed::take_spoiled_sum() {
  if (!spoiled_) return std::nullopt;
  const auto node = spans_.extract(*std::exchange(spoiled_, std::nullopt));
  if (node.empty()) return std::nullopt;
  const auto [sender, first] = node.key();
  return Run{sender, {first.incarnation, first.number - 1}, node.mapped().last};
}

// Afterwards two neighbours have over 16 messages between them, so 25,000 in all need no sum.
void Unconfirmed::merge_into_lists() {
  for (auto span = spans_.begin(); std::next(span) != spans_.end();) {
    const auto next = std::next(span);
    if (const std::optional<List> list = list_of(*span, *next)) {
      span->second = {span->second.previous, next->second.last, *list};
      spans_.erase(next);
    } else {
      span = next;
    }
  }
}

// Merges each sender's spans in pairs, so the oldest become the coarsest. A sum takes no later
// messages, and so ends once the program has caught up with it.
void Unconfirmed::merge_if_full() {
  if (spans_.size() <= merge_at_) return;
  std::size_t senders = 0;
  for (auto span = spans_.begin(); span != spans_.end(); ++span) {
    const WorkerId sender = span->first.first;
    if (span == spans_.begin() || std::prev(span)->first.first != sender) ++senders;
  }
  merge_at_ = kMostSpans + senders;
  if (spans_.size() <= merge_at_ - kMostSpans / 2) return;
  merge_into_lists();
  if (spans_.size() <= merge_at_ - kMostSpans / 4) return;
  for (auto span = spans_.begin(); span != spans_.end(); ++span) {
    const auto next = std::next(span);
    if (next == spans_.end() || next->first.first != span->first.first) continue;
    Sum sum{};
    add_to_sum(sum, *span);
    add_to_sum(sum, *next);
    span->second = {span->second.previous, next->second.last, sum};
    spans_.erase(next);
  }
}

std::optional<Mark> Unconfirmed::before_oldest(WorkerId sender) const {
  const auto oldest = spans_.lower_bound({sender, {}});
  if (oldest == spans_.end() || oldest->first.first != sender)
    return newest_ && newest_->sender == sender ? std::optional(newest_->previous) : std::nullopt;
  const auto& [key, span] = *oldest;
  const std::uint64_t offset = first_unconfirmed(span);
  return offset == 0 ? span.previous : Mark{key.second.incarnation, key.second.number + offset - 1};
}

}  // namespace hearsay
