#include "protocol/state/replication.hpp"

#include "protocol/state/state_wire.hpp"

namespace hearsay {

const Replication::Transfer* Replication::Progress::find(MachineId machine) const {
  const auto transfer = std::ranges::find(transfers, machine, &Transfer::machine);
  return transfer != transfers.end() ? &*transfer : nullptr;
}

Placement::Machines Replication::place(Store::Key key, const Progress& progress,
                                       std::optional<MachineId> assumed) const {
  const Store::Version& version = store_.versions().at(key);
  const bool has_routes = context_.now - context_.awake_since >= kHeardWithin;
  return placement_.of(key.first, [&](MachineId machine) {
    if (machine == assumed) return true;
    if (machine == context_.self)
      return !is_leaving_ && (version.is_synced() || !store_.is_failing());
    const Transfer* transfer = progress.find(machine);
    if (!placement_.is_present(machine) || placement_.is_passed_over(machine) ||
        context_.view.header->dealings.shunned.has(machine)) {
      return false;
    }
    if (transfer != nullptr && transfer->held >= version.stamp) return true;
    // A publisher may be waiting, so it does not wait for a machine that has just gone.
    if (progress.is_published_here && has_routes && !placement_.has_route(machine)) return false;
    return transfer == nullptr || transfer->refused == 0;
  });
}

Replication::Send Replication::next_for(const Store::Version& version, const Progress& progress,
                                        const Transfer& transfer) const {
  const Time since_sent = context_.now - transfer.sent_at;
  const Send awaited = since_sent < tuning_.resend_after ? transfer.awaited : Send::nothing;
  const bool is_behind = transfer.held < version.stamp;
  // From the oldest that it lacks, or a busy publisher would put this off for ever.
  const Time settled_at =
      (transfer.held < progress.goal ? progress.goal_since : version.stored_at) +
      tuning_.copy_hold_down;
  if (awaited == Send::copy) return Send::nothing;
  if (is_behind && (transfer.is_last_refused || version.is_missing())) {
    const bool is_due = awaited == Send::nothing && since_sent >= tuning_.disk_retry_gap;
    return is_due ? Send::offer : Send::nothing;
  }
  const bool is_urgent = progress.is_published_here || is_leaving_;
  if (is_behind && progress.is_published_here &&
      context_.now < version.stored_at + tuning_.copy_hold_down) {
    return Send::copy;
  }
  if (awaited == Send::offer) return Send::nothing;
  if (!is_behind) {
    const bool is_stale = context_.now - transfer.held_as_of >= tuning_.receipt_lifetime ||
                          transfer.held_as_of < std::max(progress.needless_since, recounted_at_);
    return is_stale ? Send::offer : Send::nothing;
  }
  const bool has_said_so = transfer.held_as_of == transfer.sent_at && transfer.sent_at != kLongAgo;
  if (has_said_so && (is_urgent || transfer.sent_at >= settled_at)) return Send::copy;
  // The publisher's agent is most likely sending it.
  const Time gap = transfer.held.known() ? tuning_.copy_hold_down : tuning_.copy_hold_down / 8;
  return is_urgent || context_.now >= settled_at || since_sent >= gap ? Send::offer : Send::nothing;
}

void Replication::send_next(Store::Key key, const Store::Version& version, Progress& progress,
                            MachineId machine) {
  auto transfer = std::ranges::find(progress.transfers, machine, &Transfer::machine);
  if (transfer == progress.transfers.end())
    transfer = progress.transfers.insert(transfer, {.machine = machine, .first = version.stamp});
  const Send next = next_for(version, progress, *transfer);
  if (next <= transfer->queued) return;
  if (std::exchange(transfer->queued, next) == Send::nothing) queues_[machine].push_back(key);
  sessions_.wake(machine, context_.now);
}

void Replication::tell_publisher(WorkerId subject, Stamp copied) {
  Resident* publisher = residents_.find(subject);
  if (publisher == nullptr || copied.incarnation != publisher->permit().incarnation) return;
  if (!context_.view.header->dealings.is_boot_known || withheld_.contains(subject) ||
      context_.stays.is_over(subject, copied.incarnation) || !placement_.is_wanted_enough()) {
    return;
  }
  Latch<Stamp>& shown = publisher->mailbox.header->state.copied;
  if (copied <= shown.live()) return;
  shown.store(copied);
  publisher->wake_for(kWakeCopies);
}

// A machine that is not meant to keep the version drops it without a word, so its receipt is
// forgotten. One that is left out only for its refusal is asked again, ever more rarely while a
// stand-in has its place.
void Replication::review_outsiders(Store::Key key, Progress& progress,
                                   const Placement::Machines& placed) {
  for (Transfer& transfer : progress.transfers) {
    if (std::ranges::count(placed.span(), transfer.machine) != 0) continue;
    if (transfer.refused == 0) {
      if (std::exchange(transfer.held, {}).known()) transfer.held_as_of = kLongAgo;
      continue;
    }
    const Time gap = std::min(transfer.sent_at - transfer.refused_since, tuning_.receipt_lifetime);
    const bool may_rest = transfer.is_last_refused && placed.count == placement_.wanted();
    if ((may_rest && context_.now - transfer.sent_at < gap) ||
        !placement_.is_present(transfer.machine)) {
      continue;
    }
    if (std::ranges::count(place(key, progress, transfer.machine).span(), transfer.machine) != 0)
      send_next(key, store_.versions().at(key), progress, transfer.machine);
  }
}

// Sends what is due, and returns the latest version that is synced wherever it belongs.
Stamp Replication::review(Store::Key key) {
  const Store::Version* version = store_.find(key.first, key.second);
  if (version == nullptr) return {};
  Progress& progress = progress_[key];
  const Placement::Machines machines = place(key, progress);
  review_outsiders(key, progress, machines);
  Stamp copied = machines.count == placement_.wanted() ? version->stamp : Stamp{};
  for (const MachineId machine : machines.span()) {
    if (machine == context_.self) {
      copied = std::min(copied, version->synced());
      continue;
    }
    send_next(key, *version, progress, machine);
    copied = std::min(copied, progress.find(machine)->held);
  }
  tell_publisher(key.first, copied);
  return copied;
}

// The disk will not take it soon, and later versions need its room.
void Replication::let_go_if_saved(Store::Key key, Stamp copied) {
  const Store::Version* version = store_.find(key.first, key.second);
  if (version != nullptr && version->is_pending() && copied >= version->stamp &&
      store_.is_failing()) {
    store_.let_go(key);
  }
}

void Replication::on_published(Store::Key key) {
  if (!store_.versions().contains(key)) return;
  progress_[key].is_published_here = true;
  review(key);
}

void Replication::on_changed(Store::Key key) {
  const auto found = progress_.find(key);
  if (found == progress_.end()) {
    // Until its first review, nothing is known of its other copies.
    context_.metrics.copies_lacking += store_.versions().contains(key) && !is_just_copied(key);
    return;
  }
  if (!store_.versions().contains(key)) {
    progress_.erase(found);
    return;
  }
  for (const Transfer& transfer : found->second.transfers) {
    if (transfer.queued != Send::nothing) sessions_.wake(transfer.machine, context_.now);
  }
  if (found->second.is_published_here) review(key);
}

// A new incarnation's copy, whose other keepers there has been no time to ask. Where workers keep
// starting there is always one. This ends sooner than a keeper's death would be noticed.
bool Replication::is_just_copied(Store::Key key) const {
  const Time since = store_.versions().at(key).first_stored_at;
  return since > marked_at_ && context_.now - since < 3 * tuning_.copy_review_gap &&
         residents_.find(key.first) == nullptr;
}

// A busy publisher's newest version is always on its way, so that alone is no lack.
bool Replication::is_lacking(Store::Key key, Stamp copied) {
  Progress& progress = progress_.at(key);
  const Stamp newest = store_.versions().at(key).stamp;
  if (copied >= progress.goal && newest != progress.goal) {
    progress.goal = newest;
    progress.goal_since = std::min(context_.now, store_.versions().at(key).stored_at);
  }
  const bool is_late = context_.now - progress.goal_since > 3 * tuning_.copy_hold_down;
  const Placement::Machines machines = place(key, progress);
  const bool may_be_unknown = is_just_copied(key) && machines.count == placement_.wanted();
  return (!copied.known() && !may_be_unknown) || (copied < progress.goal && is_late) ||
         !std::ranges::all_of(machines.span(),
                              [&](MachineId machine) { return placement_.has_route(machine); });
}

// A copy goes only on receipts that were asked for after the last one that was given for it. So
// machines that disagree on the placement cannot all count on one another.
void Replication::drop_if_needless(Store::Key key, Stamp copied) {
  Progress& progress = progress_.at(key);
  const Placement::Machines machines = place(key, progress);
  const WorkerEntry* entry = context_.fleet.worker(key.first);
  // A worker's own machine answers for it, so it keeps its copy even on a failing disk.
  if (is_leaving_ || copied < store_.versions().at(key).stamp ||
      std::ranges::count(machines.span(), context_.self) != 0 ||
      (entry != nullptr && entry->machine == context_.self)) {
    progress.needless_since = 0;
    return;
  }
  if (progress.needless_since == 0) progress.needless_since = context_.now;
  if (context_.now - progress.needless_since >= tuning_.drop_hold_down &&
      std::ranges::all_of(machines.span(), [&](MachineId machine) {
        return progress.find(machine)->held_as_of >= progress.needless_since;
      })) {
    store_.drop(key);
    dropped_at_ = context_.now;
  }
}

void Replication::note_relied_on(Store::Key key) {
  if (const auto found = progress_.find(key); found != progress_.end())
    found->second.needless_since = 0;
}

void Replication::tick() {
  if (context_.now < review_at_) return;
  review_at_ = context_.now + tuning_.copy_review_gap;
  std::uint64_t lacking = 0;
  bool has_all = !store_.is_blind();
  for (auto next = store_.versions().begin(); next != store_.versions().end();) {
    const Store::Key key = (next++)->first;
    const WorkerEntry* entry = context_.fleet.worker(key.first);
    if (entry != nullptr && entry->retired) {
      store_.drop(key);
      continue;
    }
    std::erase_if(progress_[key].transfers, [&](const Transfer& transfer) {
      return transfer.queued == Send::nothing &&
             context_.now - transfer.sent_at >
                 2 * (tuning_.receipt_lifetime + tuning_.resend_after);
    });
    const Stamp copied = review(key);
    lacking += is_lacking(key, copied) ? 1 : 0;
    has_all = has_all && (is_just_copied(key) || has_its_copies(key, progress_.at(key)));
    drop_if_needless(key, copied);
    let_go_if_saved(key, copied);
  }
  context_.metrics.copies_lacking = lacking;
  has_all_copies_ = lacking == 0 && has_all;
}

// Only on receipts that were asked for since, as with a copy that is dropped.
bool Replication::hand_over() {
  if (!std::exchange(is_leaving_, true)) recount();
  bool is_done = true;
  for (const auto& [key, version] : store_.versions()) {
    review(key);
    const Progress& progress = progress_.at(key);
    const Placement::Machines machines = place(key, progress);
    for (const MachineId machine : machines.span()) {
      const Transfer& transfer = *progress.find(machine);
      is_done = is_done && transfer.held >= version.stamp && transfer.held_as_of >= recounted_at_;
    }
  }
  return is_done;
}

void Replication::follow_fleet() {
  has_all_copies_ = false;
  mark_newest();
}

void Replication::recount() {
  recounted_at_ = context_.now;
  mark_newest();
}

void Replication::mark_newest() {
  marked_at_ = context_.now;
  for (auto& [key, progress] : progress_) {
    const Store::Version* version = store_.find(key.first, key.second);
    for (Transfer& transfer : progress.transfers)
      transfer.first = version != nullptr ? version->stamp : transfer.first;
  }
}

bool Replication::is_recounted() const {
  return !store_.is_blind() && std::ranges::all_of(store_.versions(), [&](const auto& entry) {
    const auto found = progress_.find(entry.first);
    if (found == progress_.end()) return false;
    // A version that has only just come is still with its sender as well.
    const bool is_new = context_.now - entry.second.stored_at < tuning_.copy_hold_down;
    const auto has_it = [&](MachineId keeper) {
      const Transfer* transfer = found->second.find(keeper);
      return keeper == context_.self ||
             (transfer != nullptr && transfer->held_as_of >= recounted_at_ &&
              transfer->held >= (is_new ? transfer->first : entry.second.stamp));
    };
    const Placement::Machines placed = place(entry.first, found->second);
    return placed.count == kCopies && std::ranges::all_of(placed.span(), has_it);
  });
}

Placement::Machines Replication::holders(Store::Key key, Stamp stamp) const {
  Placement::Machines machines{};
  if (store_.versions().at(key).synced() == stamp) machines.push(context_.self);
  const auto found = progress_.find(key);
  if (found == progress_.end()) return machines;
  // Those of the placement come first, since a stand-in may have dropped its copy.
  const Placement::Machines placed = place(key, found->second);
  for (const MachineId machine : placed.span()) {
    const Transfer* transfer = found->second.find(machine);
    if (transfer != nullptr && transfer->held >= stamp && placement_.has_route(machine))
      machines.push(machine);
  }
  return machines;
}

bool Replication::is_recounting(Store::Key key) const {
  const auto found = progress_.find(key);
  if (found == progress_.end()) return false;
  const Placement::Machines placed = place(key, found->second);
  return std::ranges::any_of(placed.span(), [&](MachineId machine) {
    const auto reset = reset_at_.find(machine);
    const Transfer* transfer = found->second.find(machine);
    return machine != context_.self && reset != reset_at_.end() &&
           context_.now - reset->second < tuning_.recount_timeout &&
           placement_.has_route(machine) &&
           (transfer == nullptr || transfer->held_as_of == kLongAgo);
  });
}

// A busy publisher's newest version is always on its way, so that is not what is asked for.
bool Replication::is_kept_by(MachineId machine, Store::Key key, const Progress& progress) const {
  if (machine == context_.self) return store_.versions().at(key).synced().known();
  const Transfer* transfer = progress.find(machine);
  return transfer != nullptr && transfer->held >= transfer->first;
}

bool Replication::has_its_copies(Store::Key key, const Progress& progress) const {
  const Placement::Machines placed = place(key, progress);
  return placed.count == placement_.wanted() &&
         std::ranges::all_of(placed.span(),
                             [&](MachineId keeper) { return is_kept_by(keeper, key, progress); });
}

void Replication::note_setbacks(MachineId machine, std::uint64_t setbacks) {
  Creditor& creditor = entry_for(creditors_, machine);
  if (creditor.setbacks == setbacks && creditor.asks_since != kEndOfTime) return;
  if (creditor.setbacks != setbacks) forget_receipts(machine);
  creditor = {setbacks, context_.now};
  mark_newest();
}

bool Replication::owes(MachineId machine) const {
  static const Progress kNone;
  // Under this fleet file, versions are saved with fewer copies than that machine would count on.
  if (placement_.wanted() < kCopies && context_.fleet.machine(machine) == nullptr) return true;
  const Time asks_since = machine < creditors_.size() ? creditors_[machine].asks_since : kEndOfTime;
  return std::ranges::any_of(store_.versions(), [&](const auto& entry) {
    const auto& [key, version] = entry;
    const auto found = progress_.find(key);
    const Progress& progress = found != progress_.end() ? found->second : kNone;
    if (is_kept_by(machine, key, progress) || has_its_copies(key, progress)) return false;
    // Wherever it belongs now, that machine may have stood in for a keeper before its loss.
    if (version.first_stored_at < asks_since) return true;
    // It cannot have lost a later one, and where workers keep starting, one is always on its way.
    return version.first_stored_at < context_.now - 3 * tuning_.copy_hold_down &&
           std::ranges::count(place(key, progress, machine).span(), machine) != 0;
  });
}

// False if it must wait, for room or for the disk.
bool Replication::put_queued(Session& session, Store::Key key, Transfer& transfer) {
  if (store_.versions().at(key).is_missing()) transfer.queued = Send::offer;
  const bool is_copy = transfer.queued == Send::copy;
  // An offer that overtook a copy would be told that it is lacking, and it would be sent again.
  const bool follows_copy = transfer.held_as_of < transfer.copy_sent_at;
  Lane& lane = is_copy || follows_copy ? session.bulk() : session.small();
  if (!session.has_room(lane)) return false;
  const std::optional<Bytes> bytes = is_copy ? store_.read(key) : Bytes();
  if (!bytes) return false;
  transfer.awaited = std::exchange(transfer.queued, Send::nothing);
  transfer.sent_at = context_.now;
  if (is_copy) transfer.copy_sent_at = context_.now;
  put_record(lane.out, is_copy ? Record::copy : Record::offer, [&] {
    const Store::Version& version = store_.versions().at(key);
    Offer{key.first, version.stamp, context_.now}.put(lane.out);
    if (!is_copy) return;
    lane.out.byte(version.is_event ? 1 : 0);
    put_age(lane.out, context_.now - version.first_stored_at);
    lane.out.append(*bytes);
  });
  context_.metrics.copies_sent += is_copy ? 1 : 0;
  return true;
}

bool Replication::fill(Session& session) {
  const auto queue = queues_.find(session.peer);
  if (queue == queues_.end()) return false;
  std::erase_if(queue->second, [&](Store::Key key) {
    const auto found = progress_.find(key);
    if (found == progress_.end() || !store_.versions().contains(key)) return true;
    std::vector<Transfer>& transfers = found->second.transfers;
    const auto transfer = std::ranges::find(transfers, session.peer, &Transfer::machine);
    return transfer == transfers.end() || transfer->queued == Send::nothing ||
           put_queued(session, key, *transfer);
  });
  if (!queue->second.empty())
    return !session.has_room(session.small()) || !session.has_room(session.bulk());
  queues_.erase(queue);
  return false;
}

void Replication::on_receipt(MachineId machine, Reader& in) {
  const Receipt receipt = Receipt::take(in);
  const Store::Key key{receipt.subject, receipt.held.incarnation};
  if (!in.ok()) return;
  context_.stays.note(receipt.subject, receipt.moves);
  placement_.note_retired(receipt.retired);
  const auto found = progress_.find(key);
  const Store::Version* version = store_.find(key.first, key.second);
  if (found == progress_.end() || version == nullptr) return;
  std::vector<Transfer>& transfers = found->second.transfers;
  const auto transfer = std::ranges::find(transfers, machine, &Transfer::machine);
  if (transfer == transfers.end() || receipt.asked_at < transfer->held_as_of ||
      receipt.asked_at > transfer->sent_at) {
    return;
  }
  if (receipt.asked_at == transfer->sent_at) transfer->awaited = Send::nothing;
  transfer->held = receipt.has_any ? receipt.held : Stamp{};
  transfer->held_as_of = receipt.asked_at;
  transfer->is_last_refused = receipt.is_refusal;
  if (receipt.is_refusal) {
    if (transfer->refused == 0) transfer->refused_since = context_.now;
    transfer->refused = version->stamp.event;
  } else if (transfer->held.event >= transfer->refused) {
    transfer->refused = 0;
  }
  let_go_if_saved(key, review(key));
}

void Replication::on_reset(MachineId machine) {
  if (machine < creditors_.size()) creditors_[machine] = {};
  forget_receipts(machine);
}

void Replication::forget_receipts(MachineId machine) {
  queues_.erase(machine);
  const auto is_with_it = [&](const Transfer& one) { return one.machine == machine; };
  for (auto& [key, progress] : progress_) {
    if (std::erase_if(progress.transfers, is_with_it) == 0) continue;
    reset_at_[machine] = context_.now;
    review_at_ = 0;
  }
}

}  // namespace hearsay
