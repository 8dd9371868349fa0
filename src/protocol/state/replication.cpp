#include "protocol/state/replication.hpp"

#include "protocol/state/state_wire.hpp"

namespace hearsay {

Replication::Transfer* Replication::find_transfer(Store::Key key, MachineId machine) {
  const auto found = progress_.find(key);
  if (found == progress_.end()) return nullptr;
  std::vector<Transfer>& transfers = found->second.transfers;
  const auto transfer = std::ranges::find(transfers, machine, &Transfer::machine);
  return transfer != transfers.end() ? &*transfer : nullptr;
}

// A receipt comes sooner than the claim, which then takes over.
Stamp Replication::held_by(MachineId machine, Store::Key key) {
  const Transfer* transfer = find_transfer(key, machine);
  const bool is_recent =
      transfer != nullptr && context_.now - transfer->received_at < tuning_.receipt_lifetime;
  return std::max(tables_.copy_on(machine, key), is_recent ? transfer->received : Stamp{});
}

bool Replication::is_usable(MachineId machine, Store::Key key, Stamp stamp) {
  if (machine == context_.self) return context_.plan.keeps_state;
  return placement_.is_present(machine) &&
         (context_.now >= entry_for(peers_, machine).full_until || held_by(machine, key) >= stamp);
}

void Replication::offer(Store::Key key, MachineId machine) {
  Transfer* transfer = find_transfer(key, machine);
  if (transfer == nullptr) transfer = &progress_[key].transfers.emplace_back();
  transfer->machine = machine;
  const bool awaited =
      transfer->sent_at != 0 && context_.now - transfer->sent_at < tuning_.resend_after;
  if (awaited || std::exchange(transfer->queued, true)) return;
  entry_for(peers_, machine).queue.push_back(key);
  sessions_.wake(machine, context_.now);
}

void Replication::tell_publisher(WorkerId subject, Stamp copied) {
  Resident* publisher = residents_.find(subject);
  if (publisher == nullptr || copied.incarnation != publisher->grant().incarnation) return;
  Latch<Stamp>& shown = publisher->mailbox.header->state.copied;
  if (copied <= shown.live()) return;
  shown.store(copied);
  publisher->wake_for(kWakeCopies);
}

void Replication::review(Store::Key key) {
  const Store::Version* version = store_.find(key.first, key.second);
  if (version == nullptr) return;
  const Stamp stamp = version->stamp;
  const Placement::Machines machines =
      placement_.of(key.first, [&](MachineId machine) { return is_usable(machine, key, stamp); });
  const Resident* publisher = residents_.find(key.first);
  const bool is_published_here =
      publisher != nullptr && publisher->grant().incarnation == key.second;
  const bool may_send =
      is_published_here || context_.now - version->stored_at >= tuning_.copy_hold_down;

  Stamp copied = machines.count == placement_.wanted() ? stamp : Stamp{};
  bool belongs_here = false;
  for (const MachineId machine : machines.span()) {
    belongs_here |= machine == context_.self;
    const Stamp held = machine == context_.self ? stamp : held_by(machine, key);
    copied = std::min(copied, held);
    if (held < stamp && may_send) offer(key, machine);
  }
  tell_publisher(key.first, copied);

  Time& needless_since = progress_[key].needless_since;
  if (belongs_here || copied < stamp) {
    needless_since = 0;
  } else if (needless_since == 0) {
    needless_since = context_.now;
  } else if (context_.now - needless_since >= 2 * tuning_.copy_hold_down) {
    store_.erase(key);
  }
}

void Replication::tick() {
  if (context_.now < review_at_) return;
  review_at_ = context_.now + tuning_.copy_review_gap;
  std::erase_if(progress_, [&](const auto& one) { return !store_.versions().contains(one.first); });
  for (auto& [key, progress] : progress_) {
    std::erase_if(progress.transfers, [&](const Transfer& transfer) {
      return !transfer.queued && context_.now - std::max(transfer.sent_at, transfer.received_at) >
                                     tuning_.receipt_lifetime + tuning_.resend_after;
    });
  }
  reviewing_.clear();
  for (const auto& [key, version] : store_.versions()) reviewing_.push_back(key);
  for (const Store::Key& key : reviewing_) {
    const WorkerEntry* entry = context_.fleet.worker(key.first);
    entry != nullptr && entry->retired ? store_.erase(key) : review(key);
  }
}

bool Replication::fill(Session& session) {
  if (session.peer >= peers_.size() || peers_[session.peer].queue.empty()) return false;
  std::vector<Store::Key>& queue = peers_[session.peer].queue;
  Lane& lane = session.bulk();
  auto next = queue.begin();
  for (; next != queue.end() && session.has_room(lane); ++next) {
    Transfer* transfer = find_transfer(*next, session.peer);
    if (transfer == nullptr || !std::exchange(transfer->queued, false)) continue;
    const Store::Version* version = store_.find(next->first, next->second);
    if (version == nullptr) continue;
    transfer->sent_at = context_.now;
    put_record(lane.out, Record::copy, [&] {
      lane.out.varint(next->first);
      put_version(lane.out, store_, *version);
    });
    ++context_.metrics.copies_sent;
  }
  queue.erase(queue.begin(), next);
  return !queue.empty();
}

void Replication::on_copy(Session& session, Reader& in) {
  const WorkerId subject = take_worker(in);
  const auto [stamp, bytes] = WholeVersion::take(in, context_.plan.geometry.state);
  if (!in.ok() || !stamp.known() || !context_.grow_to_hold(subject)) return in.fail();
  const bool full =
      !context_.plan.keeps_state || store_.put(subject, stamp, bytes) == Store::Verdict::full;
  context_.metrics.copies_refused += full ? 1 : 0;
  // If there is no room for the receipt, the claim does its work.
  if (Lane& lane = session.small(); session.has_room(lane)) {
    put_record(lane.out, Record::receipt, [&] {
      lane.out.varint(subject);
      put_stamp(lane.out, stamp);
      lane.out.byte(full ? 1 : 0);
    });
    sessions_.wake(session.peer, context_.now);
  }
}

void Replication::on_receipt(MachineId machine, Reader& in) {
  const WorkerId subject = take_worker(in);
  const Stamp stamp = take_stamp(in);
  const bool full = in.byte() != 0;
  const Store::Key key{subject, stamp.incarnation};
  Transfer* transfer = find_transfer(key, machine);
  if (!in.ok() || transfer == nullptr) return;
  transfer->sent_at = 0;
  if (full) {
    entry_for(peers_, machine).full_until = context_.now + tuning_.receipt_lifetime;
  } else {
    transfer->received = stamp;
    transfer->received_at = context_.now;
  }
  review(key);
}

void Replication::on_reset(MachineId machine) {
  if (machine >= peers_.size()) return;
  peers_[machine] = {};
  for (auto& [key, progress] : progress_) {
    std::erase_if(progress.transfers, [&](const Transfer& one) { return one.machine == machine; });
  }
}

}  // namespace hearsay
