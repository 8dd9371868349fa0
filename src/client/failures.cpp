#include "client/failures.hpp"

#include <algorithm>

#include "client/set_hash.hpp"

namespace hearsay {
namespace {

std::uint64_t range_hash(const Outcome& outcome) {
  const auto& [first, last, fate] = outcome;
  return member_hash({first.incarnation, first.number, last.incarnation, last.number, last.receiver,
                      index_of(last.track)});
}

}  // namespace

Failures::Failures(const Mailbox& mailbox, const Permit& permit, std::size_t columns)
    : log_(mailbox.header->failures), places_(mailbox.failures), incarnation_(permit.incarnation) {
  // The first start on a machine cannot be told from the first after it was wiped. Each word is
  // written before the one that it replaces, in case this process dies in between.
  lost_ = log_.lost.load() != 0 || log_.overflowed.load() != 0 ||
          log_.records_from.load() != permit.first_binding;
  if (lost_) log_.lost.store(incarnation_);
  log_.overflowed.store(0);
  log_.records_from.store(permit.first_binding);

  const std::size_t used = std::min<std::uint64_t>(log_.used.load(), places_.size());
  for (std::size_t index = 0; index < used; ++index) {
    LoggedFailure& place = places_[index];
    const MessageId& last = place.outcome.last;
    // One that its channel has yet to pass was logged just before a crash, and is still there.
    const WorkerId peer = column_of(last.receiver);
    const bool left =
        place.holder.load() != 0 && peer < columns &&
        index_of(last.track) < mailbox.geometry.tracks().size() &&
        Mark{last.incarnation, last.number} <= mailbox.on(last.track).reported(peer).load();
    place.holder.store(left ? incarnation_ : 0);
    if (left) placed_.push_back({place.outcome, index});
  }
}

void Failures::reserve(std::size_t count) {
  if (placed_.capacity() - placed_.size() < count)
    placed_.reserve(placed_.size() + std::max(placed_.size(), count));
  unplaced_.reserve(count);
}

void Failures::add(const Outcome& failure) {
  while (first_free_ < places_.size() && places_[first_free_].holder.load() != 0) ++first_free_;
  if (first_free_ == places_.size()) {
    log_.overflowed.store(incarnation_);
    unplaced_sum_ += range_hash(failure);
    unplaced_.add(failure);
    return;
  }
  placed_.push_back({failure, first_free_});
  LoggedFailure& place = places_[first_free_++];
  if (log_.used.load() < first_free_) log_.used.store(first_free_);
  place.outcome = failure;
  place.holder.store(incarnation_);
}

void Failures::take(std::vector<Outcome>& out) {
  out.reserve(out.size() + untaken());
  for (const Kept& kept : std::span(placed_).subspan(taken_)) out.push_back(kept.outcome);
  taken_ = placed_.size();
  unplaced_.move_to(out);
}

void Failures::dismiss(const Outcome& failure) {
  const std::span taken = std::span(placed_).first(taken_);
  const auto kept = std::ranges::find_if(taken, [&](const Kept& each) {
    return each.outcome.last == failure.last && each.outcome.first == failure.first;
  });
  if (kept == taken.end()) {
    // A wrong range spoils the sum, and so can only leave the successor a needless warning.
    if (unplaced_sum_ == 0) return;
    unplaced_sum_ -= range_hash(failure);
    if (unplaced_sum_ == 0) release(log_.overflowed);
    return;
  }
  release(places_[kept->place].holder);
  first_free_ = std::min(first_free_, kept->place);
  *kept = taken.back();
  placed_.erase(placed_.begin() + static_cast<std::ptrdiff_t>(--taken_));
}

void Failures::release(std::atomic<Incarnation>& holder) const {
  Incarnation own = incarnation_;
  holder.compare_exchange_strong(own, 0);
}

}  // namespace hearsay
