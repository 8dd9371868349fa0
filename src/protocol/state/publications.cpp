#include "protocol/state/publications.hpp"

namespace hearsay {

namespace {

// The stamps of the mailbox's whole versions, as they were at one instant. If its worker keeps
// changing them, those that it is writing, which are no lower.
std::array<Stamp, 2> whole_stamps(const StateHeader& header) {
  const auto& both = header.publications;
  std::array<Stamp, 2> stamps;
  for (int tries = 0; tries < 16; ++tries) {
    const std::array before{both[0].sequence.load(std::memory_order_acquire),
                            both[1].sequence.load(std::memory_order_acquire)};
    stamps = {both[0].stamp, both[1].stamp};
    std::atomic_thread_fence(std::memory_order_acquire);
    if (before[0] == both[0].sequence.load(std::memory_order_relaxed) &&
        before[1] == both[1].sequence.load(std::memory_order_relaxed)) {
      return {before[0] % 2 == 0 ? stamps[0] : Stamp{}, before[1] % 2 == 0 ? stamps[1] : Stamp{}};
    }
  }
  return stamps;
}

bool has_news(const Resident& resident) {
  return resident.seen.changes != resident.mailbox.header->state.changes.load();
}

}  // namespace

void Publications::follow_lineage() {
  const FleetRecord& record = record_.current();
  const std::uint16_t recoveries = short_count_of_recoveries(record.entry);
  // A wait for a version from before is over.
  if (record.entry != 0 &&
      context_.view.header->dealings.recoveries.exchange(recoveries) != recoveries) {
    for (const auto& resident : residents_) resident->wake_for(kWakeCopies);
  }
  // A mailbox outlasts the superseded record that shows this.
  for (const LostStays& stays : record_.overtaken_stays()) {
    const Resident* resident = residents_.find(stays.worker);
    if (resident == nullptr) continue;
    // Never the present stay, nor an incarnation that has yet to start here.
    const Incarnation end =
        std::min({stays.end, resident->permit().incarnation + 1,
                  first_incarnation_of(record.workers.find(stays.worker)->moves)});
    std::atomic<Incarnation>& noted = resident->mailbox.header->state.overtaken_end;
    noted.store(std::max(noted.load(), end));
  }
}

// The disk may have lost the superseded record before it showed anything. The last version of a
// stay that was not lost is taken while this machine still holds the worker.
bool Publications::may_be_of_lost_stay(const Resident& resident, Stamp stamp) const {
  if (stamp.incarnation < resident.mailbox.header->state.overtaken_end.load()) return true;
  const FleetRecord& record = record_.current();
  const RecordedWorker* worker = record.workers.find(resident.id);
  return record.entry > kLineageSpan && worker != nullptr && worker->held_by != context_.self &&
         stamp.incarnation < first_incarnation_of(worker->moves);
}

void Publications::take(Resident& resident, std::size_t index) {
  const Publication& publication = resident.mailbox.header->state.publications[index];
  const std::uint64_t sequence = publication.sequence.load(std::memory_order_acquire);
  const Stamp stamp = publication.stamp;
  const std::uint64_t length = publication.length;
  const VersionKind kind = VersionKind::of(publication.is_event);
  const std::uint16_t recoveries = publication.recoveries;
  const std::uint64_t checksum = publication.checksum;
  const auto is_torn = [&] {
    std::atomic_thread_fence(std::memory_order_acquire);
    return sequence % 2 != 0 || publication.sequence.load(std::memory_order_relaxed) != sequence;
  };
  SeenState& seen = resident.seen;
  Stamp& taken = seen.taken[index];
  if (is_torn() || stamp <= taken || !stamp.known() ||
      stamp.incarnation > resident.permit().incarnation) {
    return;
  }
  if (length > context_.plan.geometry.state.max_state_bytes ||
      may_be_of_lost_stay(resident, stamp)) {
    taken = stamp;
    return;
  }
  seen.published_after = std::max(seen.published_after, recoveries);
  if (store_.ask_room(resident.id, stamp, length, Store::Source::mailbox) != Store::Verdict::kept)
    return;
  const std::byte* bytes = resident.mailbox.published(index);
  scratch_.assign(bytes, bytes + length);
  if (is_torn()) return;
  if (publication_checksum(scratch_) != checksum) {
    taken = stamp;
    return;
  }
  if (kind.is_head) return hold_head(resident, index, stamp, kind);
  put(resident, index, stamp, kind, scratch_);
}

Store::Verdict Publications::put(Resident& resident, std::size_t index, Stamp stamp,
                                 VersionKind kind, Bytes bytes) {
  const Store::Verdict verdict =
      store_.put(resident.id, stamp, kind, bytes, Store::Source::mailbox);
  if (verdict != Store::Verdict::kept) return verdict;
  SeenState& seen = resident.seen;
  if (stamp > std::ranges::max(seen.taken)) ++context_.metrics.states_published;
  seen.taken[index] = std::max(seen.taken[index], stamp);
  saving_.on_published({resident.id, stamp.incarnation});
  return verdict;
}

// A cut that fails no message fails no commit.
bool Publications::has_failed_for_good(Store::Key key) {
  const std::optional<LogGate::Failure> failure = gate_.failure(key);
  if (failure != LogGate::Failure::out_of_reach) return failure.has_value();
  const Time patience = context_.fleet.settings.delivery_timeout.count();
  std::erase_if(outages_,
                [&](const auto& one) { return context_.now - one.second.last > patience; });
  Outage& outage = outages_.try_emplace(key, Outage{context_.now}).first->second;
  outage.last = context_.now;
  return context_.now - outage.first > patience;
}

// It stays untaken meanwhile. Its pages may never come, so once it has failed it holds up no
// successor and no move: nobody has been told that it is saved.
void Publications::hold_head(Resident& resident, std::size_t index, Stamp stamp, VersionKind kind) {
  SharedHead head = share_head(scratch_);
  // After a restart, the record can lack the entry that raised the level.
  const bool is_early = context_.level < kLevel8;
  const Permit& permit = resident.permit();
  const bool is_in_the_way = resident.mailbox.header->request.load() != permit.request ||
                             stamp.incarnation != permit.incarnation || !permit.hosted;
  if (!head ||
      (is_in_the_way && (is_early || has_failed_for_good({resident.id, stamp.incarnation})))) {
    const WorkerEntry* worker = context_.fleet.worker(resident.id);
    if (head && worker != nullptr && stamp > std::ranges::max(resident.seen.taken)) {
      context_.warn("gave up the last commit of " + worker->name +
                    ", which was never saved, since its pages cannot be had or kept here");
    }
    resident.seen.taken[index] = stamp;
    return;
  }
  if (is_early) return;
  gate_.hold(resident.id, stamp, std::move(head), context_.self,
             [=, this, id = resident.id](Bytes passed) {
               Resident* const publisher = residents_.find(id);
               if (publisher == nullptr || may_be_of_lost_stay(*publisher, stamp))
                 return Store::Verdict::kept;
               return put(*publisher, index, stamp, kind, passed);
             });
}

// Both may be new, and of two incarnations. Of one incarnation's, the older matters only if the
// newer is being overwritten, so it comes second.
void Publications::take_versions(Resident& resident) {
  if (!context_.plan.geometry.state.has_buffers) return;
  const std::array stamps = whole_stamps(resident.mailbox.header->state);
  const std::size_t newer = stamps[1] > stamps[0] ? 1 : 0;
  const bool are_of_one = stamps[0].incarnation == stamps[1].incarnation;
  SeenState& seen = resident.seen;
  take(resident, are_of_one ? newer : 1 - newer);
  const auto is_taken = [&] { return std::ranges::max(seen.taken) >= stamps[newer]; };
  if (!are_of_one || !is_taken()) take(resident, are_of_one ? 1 - newer : newer);
  const bool is_sound = stamps[newer].incarnation <= resident.permit().incarnation;
  seen.untaken = is_sound && !is_taken() ? stamps[newer] : Stamp{};
  // Others pass over a machine whose scan is long, but that scan will end. So will the gate's wait.
  seen.awaits_store = seen.untaken.known() &&
                      (!store_.is_failing() || store_.is_scanning() || store_.is_only_slow() ||
                       gate_.is_busy({resident.id, seen.untaken.incarnation}));
  MailboxHeader& header = *resident.mailbox.header;
  const bool holds_up = seen.untaken.known() && header.request.load() != resident.permit().request;
  if (holds_up) store_.hurry({resident.id, seen.untaken.incarnation});
  if (header.state.holds_up_start.load() != holds_up) header.state.holds_up_start.store(holds_up);
}

void Publications::poll(bool must_see_all) {
  if (must_see_all) residents_.rota.turn_to_all();
  const bool sees_all = residents_.rota.has_seen_all();
  for (Resident* resident : residents_.active()) {
    StateHeader& header = resident->mailbox.header->state;
    const std::uint64_t changes = header.changes.load(std::memory_order_acquire);
    const auto before = std::exchange(resident->seen.changes, changes);
    if (before == changes) continue;
    // The last agent may have died with marks in hand.
    for (std::size_t subject = 0; !before && changes != 0 && subject < context_.columns;
         ++subject) {
      if (resident->mailbox.hold(subject).load().keeper == resident->permit().incarnation)
        resident->mailbox.mark(header.held, &IdGroup::newly_held, subject);
    }
    resident->mailbox.drain(
        header.held, &IdGroup::newly_held, context_.columns,
        [&](std::size_t subject) { claims_.touch(resident->id, static_cast<WorkerId>(subject)); });
    take_versions(*resident);
  }
  if (sees_all) claims_.note_polled();
}

bool Publications::is_behind() const {
  return std::ranges::any_of(residents_.active(),
                             [](const auto& resident) { return has_news(*resident); });
}

bool Publications::may_have_untaken(WorkerId subject, Incarnation incarnation) const {
  const Resident* resident = residents_.find(subject);
  if (resident == nullptr) return false;
  const auto is_its = [&](Stamp one) {
    return one.incarnation == incarnation && one > std::ranges::max(resident->seen.taken);
  };
  return std::ranges::any_of(whole_stamps(resident->mailbox.header->state), is_its);
}

bool Publications::is_any_untaken() const {
  return std::ranges::any_of(residents_,
                             [](const auto& resident) { return resident->seen.untaken.known(); });
}

bool Publications::is_taking(WorkerId subject) const {
  const Resident* resident = residents_.find(subject);
  return resident != nullptr && (has_news(*resident) || resident->seen.awaits_store);
}

void Publications::tick() {
  for (Resident* resident : residents_.active()) take_versions(*resident);
}

void Publications::retry() {
  // The mailboxes may still have what the disk has lost.
  const bool has_lost = std::exchange(losses_, store_.losses()) != store_.losses();
  for (const auto& resident : residents_) {
    SeenState& seen = resident->seen;
    if (has_lost) seen.taken = {};
    if (has_lost || seen.untaken.known()) take_versions(*resident);
  }
}

Stamp Publications::last_of(WorkerId subject, Incarnation incarnation) const {
  const Resident* resident = residents_.find(subject);
  if (resident == nullptr || resident->permit().incarnation != incarnation) return {};
  Stamp last = resident->mailbox.header->stamp.load();
  // A version that is being written has not been returned to anyone, and replaces the older one.
  for (const Publication& one : resident->mailbox.header->state.publications) {
    if (const Stamp stamp = one.stamp; stamp.incarnation == incarnation)
      last = std::max(last, stamp);
  }
  return last.incarnation == incarnation ? last : Stamp{};
}

}  // namespace hearsay
