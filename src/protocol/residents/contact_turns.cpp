#include "protocol/residents/contact_turns.hpp"

namespace hearsay {
namespace {

// A review finds an outgoing channel that was served, and it then waits for its session.
constexpr Time kOfferLasts = kSecond;

std::size_t floor_of(const Contacts& contacts) {
  return std::max<std::size_t>(contacts.planned() / 8, 1);
}

}  // namespace

ContactTurns::ContactTurns(Context& context, Contacts& contacts)
    : context_(context), contacts_(contacts), pool_({}, kLease) {
  grow();
}

void ContactTurns::grow() {
  for (std::vector<bool>& bits : is_in_line_) bits.resize(context_.columns);
}

void ContactTurns::follow_contacts() {
  const std::size_t floor = floor_of(contacts_);
  for (const Way way : {kIncoming, kOutgoing}) pool_.set_floor(way, floor);
  pool_.set_capacity(contacts_.capacity());
  contacts_.keep(pool_.spoken_for());
}

// False if there is no place for its contact yet.
bool ContactTurns::hold(Way way, WorkerId peer) {
  if (contacts_.slot(peer) == 0 && !contacts_.add(peer)) return false;
  if (contacts_.slot(peer) >= holdings_.size()) cover_slots(holdings_, contacts_);
  holding(way, peer) = {.is_held = true};
  return true;
}

bool ContactTurns::take_or_wait(Way way, WorkerId peer, MachineId machine) {
  if (is_in_line_[way][peer]) return false;
  const auto take_unit = [&] {
    follow_contacts();
    return pool_.take(way, 1);
  };
  if (!holding(way, peer).is_held &&
      (take_unit() || (!has_waiters() && contacts_.extend() && take_unit()))) {
    if (hold(way, peer)) return true;
    pool_.give_back(way, 1);
  }
  wait(way, peer, machine);
  return false;
}

void ContactTurns::wait(Way way, WorkerId peer, MachineId machine) {
  if (!contacts_.folds() || is_in_line_[way][peer]) return;
  is_in_line_[way][peer] = true;
  pool_.wait(way, {static_cast<StoredWorker>(peer), machine}, context_.now);
  contacts_.note_awaited();
}

bool ContactTurns::review(Way way, WorkerId peer, bool is_needed) {
  // The last agent had let it in, or a plan with a contact for all.
  if (is_needed && contacts_.folds() && !holding(way, peer).is_held && hold(way, peer)) {
    pool_.note_held(way, 1);
    note_used(way, peer);
  }
  Holding& own = holding(way, peer);
  if (!is_needed && own.looks_offered == 0) give_back(way, peer);
  if (own.is_held && !contacts_.is_look_early()) {
    own.looks_offered -= own.looks_offered != 0 ? 1 : 0;
    own.recall.note(own.is_used && pool_.recalls(way, context_.now));
  }
  return is_needed || own.is_held;
}

void ContactTurns::offer_for(Way way, WorkerId peer, Time span) {
  const Time looks = span / std::max<Time>(context_.tuning.residents.contacts_look_gap, kTick);
  holding(way, peer).looks_offered = static_cast<std::uint8_t>(std::min<Time>(looks + 2, 255));
}

void ContactTurns::serve(const std::function<bool(Way, WorkerId)>& wants) {
  using Grant = decltype(pool_)::Grant;
  if (holdings_.size() == 1 && !has_waiters()) return;
  follow_contacts();
  if (!has_waiters()) return;
  contacts_.note_awaited();
  const std::size_t wanted = pool_.spoken_for() + line(kIncoming).size() + line(kOutgoing).size();
  while (contacts_.capacity() < wanted && contacts_.extend()) {
  }
  // A plan that has since made room for all has no turns.
  pool_.set_capacity(contacts_.folds() ? contacts_.capacity() : SIZE_MAX);
  pool_.serve(context_.now, [&](std::size_t kind, const Waiter& waiter) {
    const auto way = static_cast<Way>(kind);
    const bool is_wanted = wants(way, waiter.peer);
    // One that was recalled and has yet to drain only starts a new turn.
    const bool is_new = is_wanted && !holding(way, waiter.peer).is_held;
    if (is_wanted) {
      if (!hold(way, waiter.peer)) return Grant::not_yet;
      offer_for(way, waiter.peer, kOfferLasts);
      if (way == kIncoming) untold_.push_back(waiter);
    }
    is_in_line_[way][waiter.peer] = false;
    return is_new ? Grant::taken : Grant::declined;
  });
  follow_contacts();
}

}  // namespace hearsay
