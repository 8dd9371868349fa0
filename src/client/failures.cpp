#include "client/failures.hpp"

#include <algorithm>
#include <utility>

namespace hearsay {
namespace {

// Makes room for `count` more, in growing steps.
template <class Item>
void reserve_more(std::vector<Item>& items, std::size_t count) {
  if (items.capacity() - items.size() < count)
    items.reserve(items.size() + std::max(items.size(), count));
}

}  // namespace

Failures::Failures(const Mailbox& mailbox, const Permit& permit, Heir heir, std::size_t columns)
    : log_(mailbox.header->failures),
      places_(mailbox.failures),
      incarnation_(permit.incarnation),
      heir_(heir) {
  const std::uint64_t collected_by = log_.collected_by.load();
  const auto is_left = [&](Incarnation holder) {
    return holder != 0 && (holder ^ heir.process) != collected_by;
  };
  // The first start on a machine cannot be told from the first after it was wiped. Each word is
  // written before the one that it replaces, in case this process dies in between.
  lost_ = log_.lost.load() != 0 || is_left(log_.overflowed.load()) ||
          log_.records_from.load() != permit.first_binding;
  if (lost_) log_.lost.store(incarnation_);
  log_.overflowed.store(0);
  log_.records_from.store(permit.first_binding);

  const std::size_t used = std::min<std::uint64_t>(log_.used.load(), places_.size());
  for (LoggedFailure& place : places_.first(used)) {
    const MessageId& last = place.outcome.last;
    // One that its channel has yet to pass was logged just before a crash, and is still there.
    const bool left = is_left(place.holder.load()) && last.receiver < columns &&
                      Mark{last.incarnation, last.number} <= mailbox.reported(last.receiver).load();
    place.holder.store(left ? incarnation_ : 0);
    if (!left) continue;
    untaken_.push_back({place.outcome, heir.inherit == Inherit::take ? &place.holder : nullptr});
  }
}

std::atomic<Incarnation>* Failures::find_place(const Outcome& failure) {
  while (first_free_ < places_.size() && places_[first_free_].holder.load() != 0) {
    ++first_free_;
  }
  if (first_free_ == places_.size()) return nullptr;
  LoggedFailure& place = places_[first_free_++];
  if (log_.used.load() < first_free_) log_.used.store(first_free_);
  place.outcome = failure;
  place.holder.store(incarnation_);
  return &place.holder;
}

void Failures::reserve(std::size_t count) {
  reserve_more(untaken_, count);
  unplaced_.reserve(count);
}

void Failures::add(const Outcome& failure) {
  const bool stays = heir_.inherit == Inherit::leave && failure.last.incarnation != incarnation_;
  if (std::atomic<Incarnation>* holder = find_place(failure)) {
    untaken_.push_back({failure, stays ? nullptr : holder});
    return;
  }
  (stays ? log_.lost : log_.overflowed).store(incarnation_);
  overflow_is_untaken_ |= !stays;
  unplaced_.add(failure);
}

void Failures::note_taken(const Taken& taken) {
  if (taken.holder == &log_.overflowed) {
    if (std::find(taken_.rbegin(), taken_.rend(), taken) != taken_.rend()) return;
    overflow_stays_ |= taken_.size() >= 2 * places_.size();
    if (overflow_stays_) return;
  }
  taken_.push_back(taken);
}

void Failures::take(Caller caller, std::vector<Outcome>& out) {
  out.reserve(out.size() + untaken());
  reserve_more(taken_, untaken_.size() + 1);
  for (const Kept& kept : untaken_) {
    out.push_back(kept.outcome);
    if (kept.holder != nullptr) note_taken({kept.holder, caller, closed_});
  }
  untaken_.clear();
  unplaced_.move_to(out);
  if (std::exchange(overflow_is_untaken_, false)) note_taken({&log_.overflowed, caller, closed_});
  if (closed_ && heir_.inherit == Inherit::take)
    log_.collected_by.store(incarnation_ ^ heir_.process);
}

bool Failures::take_lost(Caller caller) {
  if (heir_.inherit == Inherit::take && lost_taker_ == kNobody) {
    lost_taker_ = caller;
    lost_asked_after_close_ = closed_;
  }
  return lost_;
}

void Failures::release(std::atomic<Incarnation>& holder) const {
  for (Incarnation own : {incarnation_, unanswered(incarnation_)})
    holder.compare_exchange_strong(own, 0);
}

template <class Done>
void Failures::forget(Done done) {
  const std::size_t forgotten = std::erase_if(taken_, [&](const Taken& taken) {
    if (!done(taken)) return false;
    if (taken.holder != &log_.overflowed) release(*taken.holder);
    return true;
  });
  if (forgotten == 0) return;
  first_free_ = 0;
  if (!overflow_stays_ && !overflow_is_untaken_ &&
      std::ranges::count(taken_, &log_.overflowed, &Taken::holder) == 0) {
    release(log_.overflowed);
  }
}

void Failures::dismiss(const Outcome& failure) {
  for (LoggedFailure& place : places_.first(std::min(log_.used.load(), places_.size()))) {
    if (place.outcome.first == failure.first && place.outcome.last == failure.last)
      forget([&](const Taken& taken) { return taken.holder == &place.holder; });
  }
}

void Failures::came_back(Caller caller) {
  forget([&](const Taken& taken) { return taken.taker == caller; });
  if (lost_ && lost_taker_ == caller && std::exchange(lost_is_taken_, true)) release(log_.lost);
}

void Failures::closing(Caller caller) {
  if (lost_taker_ == caller) lost_is_taken_ = true;
  came_back(caller);
}

void Failures::close() {
  closed_ = true;
  leave_taken();
}

void Failures::leave_taken() {
  const auto set_apart = [&](std::atomic<Incarnation>& holder) {
    Incarnation own = incarnation_;
    holder.compare_exchange_strong(own, unanswered(incarnation_));
  };
  for (const Taken& taken : taken_) set_apart(*taken.holder);
  if (overflow_stays_) set_apart(log_.overflowed);
}

void Failures::forget_taken() {
  forget([](const Taken& taken) { return taken.after_close; });
  if (lost_asked_after_close_) release(log_.lost);
}

}  // namespace hearsay
