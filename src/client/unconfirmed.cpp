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
  std::uint64_t offset = 0;
  for (const std::uint64_t word : span.confirmed) {
    offset += std::countr_one(word);
    if (~word != 0) break;
  }
  return offset;
}

bool Unconfirmed::is_confirmed(const Span& span, std::uint64_t offset) {
  return offset < kWindow && (span.confirmed[offset / 64] >> offset % 64 & 1) != 0;
}

std::uint64_t Unconfirmed::sum_of(const Spans::value_type& entry) {
  const auto& [key, span] = entry;
  if (span.is_sum) return span.sum;
  std::uint64_t sum = 0;
  for (Mark mark = key.second; mark <= span.last; ++mark.number) {
    if (!is_confirmed(span, mark.number - key.second.number)) sum += hash_of(mark);
  }
  return sum;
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
  if (sender != message.sender || first.incarnation != mark.incarnation || span.is_sum)
    return false;
  std::uint64_t hole = span.last.number + 1 - first.number;
  const std::uint64_t offset = mark.number - first.number;
  if (hole != offset && offset >= kWindow) return false;
  for (; hole < offset; ++hole) span.confirmed[hole / 64] |= std::uint64_t{1} << hole % 64;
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
  auto span = span_with(sender, mark);
  if (span == spans_.end()) return false;
  if (span->second.is_sum) {
    span->second.sum -= hash_of(mark);
    if (span->second.sum == 0) spans_.erase(span);
    return true;
  }
  Mark first = span->first.second;
  if (mark.number - first.number >= kWindow) {
    first.number += (mark.number - first.number) / kWindow * kWindow;
    const Mark previous{first.incarnation, first.number - 1};
    const Mark last = std::exchange(span->second.last, previous);
    if (span->first.second.number + first_unconfirmed(span->second) > previous.number)
      spans_.erase(span);
    span = spans_.emplace(Key{sender, first}, Span{.previous = previous, .last = last}).first;
  }
  const std::uint64_t offset = mark.number - first.number;
  if (is_confirmed(span->second, offset)) return false;
  span->second.confirmed[offset / 64] |= std::uint64_t{1} << offset % 64;
  if (first.number + first_unconfirmed(span->second) > span->second.last.number) spans_.erase(span);
  merge_if_full();
  return true;
}

void Unconfirmed::remove_through(WorkerId sender, Mark mark) {
  // That leaves the message within the window of its span, if it is still in one.
  remove(sender, mark);
  if (newest_ && newest_->sender == sender && newest_->mark < mark) newest_.reset();
  auto entry = spans_.lower_bound({sender, {}});
  for (; entry != spans_.end() && entry->first <= Key{sender, mark}; entry = spans_.erase(entry)) {
    Span& span = entry->second;
    if (span.last <= mark) continue;
    if (span.is_sum) {
      span.previous = std::max(span.previous, mark);
      return;
    }
    const std::uint64_t first = entry->first.second.number;
    const std::uint64_t offset = mark.number - first;
    std::fill_n(span.confirmed.begin(), offset / 64, ~std::uint64_t{0});
    span.confirmed[offset / 64] |= (std::uint64_t{1} << offset % 64) - 1;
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
  while (offset < kWindow && !is_confirmed(span, offset)) ++offset;
  if (offset < kWindow) run.last.number = first.number + offset - 1;
  remove_through(sender, run.last);
  return run;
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
  for (auto span = spans_.begin(); span != spans_.end(); ++span) {
    const auto next = std::next(span);
    if (next == spans_.end() || next->first.first != span->first.first) continue;
    span->second = {.previous = span->second.previous,
                    .last = next->second.last,
                    .is_sum = true,
                    .sum = sum_of(*span) + sum_of(*next)};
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
