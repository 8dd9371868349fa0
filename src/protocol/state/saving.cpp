#include "protocol/state/saving.hpp"

namespace hearsay {

Saving::Term* Saving::follow_term(WorkerId subject) {
  if (!placement_.is_writer(subject)) {
    terms_.erase(subject);
    return nullptr;
  }
  Term& term = terms_[subject];
  if (const CopySet set = placement_.set_of(subject); set != term.set) term = {set};
  return &term;
}

Saving::Transfer* Saving::find(Store::Key key, MachineId machine) {
  const auto term = terms_.find(key.first);
  if (term == terms_.end()) return nullptr;
  const auto transfers = term->second.transfers.find(key.second);
  const std::span members = term->second.set.members();
  const auto member = std::ranges::find(members, machine);
  if (transfers == term->second.transfers.end() || member == members.end()) return nullptr;
  return &transfers->second[static_cast<std::size_t>(member - members.begin())];
}

Saving::Send Saving::next_for(const Transfer& transfer) const {
  const Time since_sent = context_.now - transfer.sent_at;
  if (transfer.is_awaited) return since_sent < tuning_.resend_after ? Send::nothing : Send::offer;
  if (transfer.is_refused) return since_sent < tuning_.disk_retry_gap ? Send::nothing : Send::offer;
  return transfer.is_known ? Send::copy : Send::offer;
}

// Returns the incarnation's latest version that every member has synced.
Stamp Saving::send_what_is_due(Store::Key key, Term& term) {
  const Store::Version& version = store_.versions().at(key);
  Stamp saved = version.stamp;
  for (std::size_t place = 0; place < term.set.size; ++place) {
    const MachineId member = term.set.places[place];
    Transfer& transfer = term.transfers[key.second][place];
    if (member == context_.self && store_.is_open() && placement_.is_safely_recorded(term.set) &&
        store_.marks().vouch(key.first, term.set.term)) {
      transfer.held = version.synced();
    }
    saved = std::min(saved, transfer.held);
    if (transfer.held >= version.stamp || member == context_.self || term.is_over) continue;
    // An absence says nothing of speed.
    if (transfer.lacks_since == kEndOfTime || !placement_.has_route(member))
      transfer.lacks_since = context_.now;
    transfer.lacks_since = std::max(transfer.lacks_since, placement_.pulling_at(member, key.first));
    note_wait(member, transfer, false);
    const Send next = std::max(transfer.queued, next_for(transfer));
    if (next == Send::nothing) continue;
    if (std::exchange(transfer.queued, next) == Send::nothing) queues_[member].push_back(key);
    sessions_.wake(member, context_.now);
  }
  return saved;
}

void Saving::tell_publisher(WorkerId subject, const CopySet& set, Stamp saved) {
  Resident* publisher = residents_.find(subject);
  if (publisher == nullptr || saved.incarnation != publisher->permit().incarnation) return;
  // The record may lack a move or a growth that the fleet file has.
  const std::size_t listed = std::min(kSetSize, context_.fleet.machines_in_service());
  if (publisher->permit().stay != set.moves ||
      (set.size < kSetSize && set.size < std::max(placement_.wanted(), listed))) {
    return;
  }
  Latch<Stamp>& shown = publisher->mailbox.header->state.copied;
  if (saved <= shown.live()) return;
  shown.store(saved);
  publisher->wake_for(kWakeCopies);
}

void Saving::review(WorkerId subject) {
  waiting_.erase(subject);
  Term* term = follow_term(subject);
  if (term != nullptr || store_.find(subject, 0) == nullptr) {
    unsaved_.erase(subject);
  } else if (placement_.home_of(subject) == context_.self) {
    unsaved_.insert(subject);
  }
  if (term == nullptr || store_.withholds(subject)) return;
  std::erase_if(term->transfers, [&](const auto& entry) {
    const Store::Version* version = store_.find(subject, entry.first);
    return version == nullptr || version->is_missing();
  });
  // The oldest first, since letting one go may erase earlier ones.
  for (const Store::Key& key : store_.keys_of(subject)) {
    const Store::Version* version = store_.find(key.first, key.second);
    if (version == nullptr || version->is_missing()) continue;
    const Stamp saved = send_what_is_due(key, *term);
    tell_publisher(subject, term->set, saved);
    if (saved < version->stamp) {
      waiting_.insert(subject);
      unsaved_.insert(subject);
    } else if (version->is_pending() && store_.is_failing() &&
               !placement_.record().includes(term->set, context_.self)) {
      // This disk will not take it soon, and later versions need its room. A member keeps it, since
      // its own copy is one of the three.
      store_.let_go(key);
    }
  }
}

void Saving::on_published(Store::Key key) {
  if (Term* term = follow_term(key.first)) {
    for (Transfer& transfer : term->transfers[key.second]) transfer.is_known = true;
  } else {
    unsaved_.insert(key.first);
    on_trouble_(key.first);
  }
  review(key.first);
}

Sightings Saving::available(WorkerId subject) const {
  Sightings all;
  for (const auto& [key, version] : store_.versions_of(subject)) {
    if (store_.may_be_available(version)) all.add({version.stamp});
  }
  return all;
}

void Saving::on_handed_over(WorkerId subject, const Sightings& goals) {
  if (goals.cover(available(subject))) unsaved_.erase(subject);
}

void Saving::on_set_made(WorkerId subject, const Sightings& goals) {
  on_handed_over(subject, goals);
  const Store::Version* newest = store_.find(subject, 0);
  if (newest == nullptr || placement_.set_of(subject).has_writer) return;
  Sightings own;
  own.add({newest->stamp});
  if (goals.cover(own)) carried_[subject] = {newest->stamp, placement_.record().lineage};
}

void Saving::prune_carried() {
  const FleetRecord& record = placement_.record();
  std::erase_if(carried_, [&](const auto& one) {
    const RecordedWorker* worker = record.workers.find(one.first);
    return worker == nullptr || worker->machine != context_.self || worker->set.has_writer ||
           residents_.find(one.first) == nullptr || one.second.lineage != record.lineage;
  });
}

// The disk of a machine that is written off counts as empty.
bool Saving::is_left_behind(WorkerId subject) const {
  if (!unsaved_.contains(subject)) return false;
  const RecordedWorker* worker = placement_.record().workers.find(subject);
  const RecordedMachine* self = placement_.record().machines.find(context_.self);
  return worker != nullptr && !worker->retired && self != nullptr &&
         (worker->machine != context_.self || self->retired) && !self->written_off &&
         available(subject).count != 0;
}

// Only a copy that has been confirmed shows that a machine is quick.
void Saving::note_wait(MachineId machine, const Transfer& transfer, bool ends_copy) {
  if (transfer.lacks_since > context_.now) return;
  const Time wait = context_.now - std::max(transfer.lacks_since, context_.awake_since);
  const auto known = paces_.find(machine);
  const bool is_news =
      known == paces_.end()
          ? ends_copy || wait > tuning_.slow_after / kMuchSlower
          : wait >= known->second.wait || (ends_copy && context_.now > known->second.stands_until);
  if (is_news) paces_[machine] = {wait, context_.now + kMuchSlower * wait};
}

Time Saving::pace(WorkerId subject) const {
  Time least = kEndOfTime;
  const CopySet set = placement_.set_of(subject);
  for (const MachineId member : set.members()) {
    if (const auto found = paces_.find(member); found != paces_.end())
      least = std::min(least, found->second.wait);
  }
  return least != kEndOfTime ? least : 0;
}

void Saving::pass_over_late_members(WorkerId subject, Time patience) {
  if (!is_waiting(subject) || is_term_over(subject)) return;
  const Term& term = terms_.at(subject);
  const Time due = context_.now - patience;
  for (const auto& [incarnation, transfers] : term.transfers) {
    for (std::size_t place = 0; place < term.set.size; ++place) {
      const MachineId member = term.set.places[place];
      if (transfers[place].lacks_since <= due && !transfers[place].is_refused)
        placement_.pass_over(member, subject, Placement::Fault::is_slow);
    }
  }
}

bool Saving::is_overdue(WorkerId subject) const {
  if (!is_waiting(subject)) return false;
  const auto is_late = [&](const Transfer& one) {
    return one.is_refused || one.lacks_since < context_.now - tuning_.slow_after;
  };
  return std::ranges::any_of(terms_.at(subject).transfers, [&](const auto& entry) {
    return std::ranges::any_of(entry.second, is_late);
  });
}

bool Saving::is_any_under_way() const {
  for (const WorkerId subject : waiting_) {
    const Term& term = terms_.at(subject);
    for (const auto& [incarnation, transfers] : term.transfers) {
      for (std::size_t place = 0; place < term.set.size && !term.is_over; ++place) {
        if (transfers[place].lacks_since != kEndOfTime && !transfers[place].is_refused &&
            placement_.has_route(term.set.places[place]))
          return true;
      }
    }
  }
  return false;
}

void Saving::tick() {
  prune_carried();
  for (const WorkerId subject : std::exchange(waiting_, {})) {
    review(subject);
    if (!is_waiting(subject)) continue;
    // If even the quickest was just late, this machine's link may be choked, and shares unevenly.
    // If a slow machine's stand-in was slow too, the next will hardly be quicker.
    if (are_all_late(subject)) choked_until_ = context_.now + kMuchSlower * patience(subject);
    const bool is_futile = context_.now < choked_until_ || placement_.count_lately_slow() > 1;
    pass_over_late_members(subject, (is_futile ? kMuchSlower : 1) * patience(subject));
    on_trouble_(subject);
  }
}

// False if it must wait, for room or for the disk.
bool Saving::put_queued(Session& session, Store::Key key, Transfer& transfer) {
  const bool is_copy = transfer.queued == Send::copy;
  // An offer that overtook a copy would be told that it is lacking, and it would be sent again.
  Lane& lane = is_copy || transfer.follows_copy ? session.bulk() : session.small();
  if (!session.has_room(lane)) return false;
  const std::optional<Bytes> bytes = is_copy ? store_.read(key) : Bytes();
  if (!bytes) return false;
  transfer.queued = Send::nothing;
  if (!std::exchange(transfer.is_awaited, true)) transfer.awaited_since = context_.now;
  transfer.follows_copy |= is_copy;
  transfer.sent_at = context_.now;
  put_record(lane.out, is_copy ? Record::copy : Record::offer, [&] {
    const Store::Version& version = store_.versions().at(key);
    Offer{key.first, terms_.at(key.first).set.term, version.stamp, context_.now}.put(lane.out);
    if (!is_copy) return;
    VersionKind kind = version.kind();
    kind.is_live = kind.is_head && version.is_live;
    lane.out.byte(kind.bits());
    lane.out.append(*bytes);
  });
  context_.metrics.copies_sent += is_copy ? 1 : 0;
  return true;
}

bool Saving::fill(Session& session) {
  const auto queue = queues_.find(session.peer);
  if (queue == queues_.end()) return false;
  std::erase_if(queue->second, [&](Store::Key key) {
    Transfer* transfer = find(key, session.peer);
    if (transfer == nullptr) return true;
    if (!store_.versions().contains(key)) transfer->queued = Send::nothing;
    return transfer->queued == Send::nothing || put_queued(session, key, *transfer);
  });
  if (!queue->second.empty())
    return !session.has_room(session.small()) || !session.has_room(session.bulk());
  queues_.erase(queue);
  return false;
}

void Saving::on_receipt(MachineId machine, Reader& in) {
  const Receipt receipt = Receipt::take(in);
  const auto& [subject, given_in, stamp, asked_at] = receipt.offer;
  Transfer* transfer = in.ok() ? find({subject, stamp.incarnation}, machine) : nullptr;
  if (transfer == nullptr || terms_.at(subject).set.term != given_in) return;
  Term& term = terms_.at(subject);
  const bool ends_copy = transfer->follows_copy;
  if (asked_at >= transfer->awaited_since) transfer->is_awaited = transfer->follows_copy = false;
  transfer->is_refused = receipt.compliance == Compliance::unable;
  if (transfer->is_refused) {
    placement_.pass_over(machine, subject, Placement::Fault::refuses);
  } else if (receipt.compliance == Compliance::outdated ||
             !placement_.record().is_named(term.set, machine, receipt.life)) {
    term.is_over = true;
  } else {
    transfer->is_known = true;
    if (receipt.has_any && stamp > transfer->held) {
      transfer->held = stamp;
      note_wait(machine, *transfer, ends_copy);
      transfer->lacks_since = kEndOfTime;
    }
  }
  if (transfer->is_refused || term.is_over) on_trouble_(subject);
  review(subject);
}

void Saving::on_reset(MachineId machine) {
  for (const WorkerId subject : waiting_) {
    for (const auto& [incarnation, transfers] : terms_.at(subject).transfers) {
      Transfer* transfer = find({subject, incarnation}, machine);
      if (transfer != nullptr && std::exchange(transfer->is_awaited, false))
        transfer->is_known = transfer->follows_copy = false;
    }
  }
}

}  // namespace hearsay
