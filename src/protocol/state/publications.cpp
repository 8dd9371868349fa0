#include "protocol/state/publications.hpp"

namespace hearsay {

void Publications::take(Resident& resident, std::size_t index) {
  const Publication& publication = resident.mailbox.header->state.publications[index];
  const std::uint64_t sequence = publication.sequence.load(std::memory_order_acquire);
  const Stamp stamp = publication.stamp;
  const std::uint64_t length = publication.length;
  const bool is_event = publication.is_event != 0;
  const std::uint64_t checksum = publication.checksum;
  SeenState& seen = resident.seen;
  Stamp& taken = seen.taken[index];
  if (!context_.plan.geometry.state.has_buffers || sequence % 2 != 0 || stamp <= taken ||
      stamp.incarnation > resident.permit().incarnation || !stamp.known() ||
      length > context_.plan.geometry.state.max_state_bytes) {
    return;
  }
  const std::byte* bytes = resident.mailbox.published(index);
  scratch_.assign(bytes, bytes + length);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (publication.sequence.load(std::memory_order_relaxed) != sequence) return;
  if (publication_checksum(scratch_) != checksum) {
    taken = stamp;
    return;
  }
  if (store_.put(resident.id, stamp, is_event, scratch_, true) != Store::Verdict::kept) {
    seen.untaken = std::max(seen.untaken, stamp);
    return;
  }
  if (stamp > std::ranges::max(seen.taken)) ++context_.metrics.states_published;
  taken = stamp;
  if (stamp >= seen.untaken) seen.untaken = {};
  replication_.on_published({resident.id, stamp.incarnation});
}

// Both may be new, and of two incarnations. Of one incarnation's, the older matters only if the
// newer is being overwritten, so it comes second.
void Publications::take_versions(Resident& resident) {
  const auto& both = resident.mailbox.header->state.publications;
  const std::array stamps{both[0].stamp, both[1].stamp};
  const std::size_t newer = stamps[1] > stamps[0] ? 1 : 0;
  const std::size_t first = stamps[0].incarnation == stamps[1].incarnation ? newer : 1 - newer;
  take(resident, first);
  take(resident, 1 - first);
}

void Publications::poll() {
  for (const auto& resident : residents_) {
    StateHeader& header = resident->mailbox.header->state;
    const std::uint64_t changes = header.changes.load(std::memory_order_acquire);
    const auto before = std::exchange(resident->seen.changes, changes);
    if (before == changes) continue;
    // The last agent may have died with marks in hand.
    for (std::size_t subject = 0; !before && changes != 0 && subject < context_.columns;
         ++subject) {
      if (resident->mailbox.hold(subject).load().keeper == resident->permit().incarnation)
        header.held.mark(subject);
    }
    header.held.drain([&](std::size_t subject) {
      if (subject < context_.columns) claims_.touch(resident->id, static_cast<WorkerId>(subject));
    });
    take_versions(*resident);
  }
  claims_.note_polled();
}

bool Publications::is_behind() const {
  return std::ranges::any_of(residents_, [&](const auto& resident) {
    return resident->seen.changes != resident->mailbox.header->state.changes.load();
  });
}

void Publications::tick() {
  for (const auto& resident : residents_) take_versions(*resident);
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

bool Publications::is_latest(WorkerId subject, Stamp stamp) const {
  const Resident* resident = residents_.find(subject);
  // A worker that has been away and come back finds its old mailbox, with the old incarnation.
  return resident != nullptr && resident->permit().hosted && stamp.known() &&
         stamp.incarnation >> kMovesShift == resident->permit().moves &&
         stamp.incarnation == resident->permit().incarnation &&
         stamp == std::ranges::max(resident->seen.taken);
}

}  // namespace hearsay
