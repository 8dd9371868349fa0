// The store's index and cache. Its work on the disk is in store_disk.cpp and store_scan.cpp,
// and its part in logs in store_heads.cpp.
#include "protocol/state/store.hpp"

#include "protocol/common/state_plan.hpp"

namespace hearsay {
namespace {

std::size_t bytes_of_heads(const Store::Version& version) {
  const auto bytes_of = [](const SharedHead& head) {
    return head ? 96 + LogHead::bytes_for(head->runs.size()) : 0;
  };
  return bytes_of(version.head) + bytes_of(version.written_head);
}

}  // namespace

const Store::Version* Store::find(WorkerId subject, Incarnation incarnation) const {
  const auto next =
      versions_.upper_bound({subject, incarnation != 0 ? incarnation : ~Incarnation{0}});
  if (next == versions_.begin()) return nullptr;
  const auto& [key, version] = *std::prev(next);
  return key.first == subject && (incarnation == 0 || key.second == incarnation) ? &version
                                                                                 : nullptr;
}

std::vector<Store::Key> Store::keys_of(WorkerId subject) const {
  const auto keys = versions_of(subject) | std::views::keys;
  return {keys.begin(), keys.end()};
}

// One that was let go is synced elsewhere. One that cannot be read may be nowhere.
bool Store::is_outlived(Key key) const {
  std::size_t later = 0;
  for (const auto& [other, one] : versions_of(key.first)) {
    if (other <= key || one.is_spoilt()) continue;
    if (one.is_live && one.written_head && one.written_head->outlives_earlier) return true;
    later += one.synced().known() || one.is_missing() ? 1 : 0;
  }
  return later >= kKeptIncarnations;
}

bool Store::has(WorkerId subject, Stamp stamp) const {
  const Version* version = find(subject, stamp.incarnation);
  if (version == nullptr) return is_obsolete({subject, stamp.incarnation});
  return (version->is_missing() ? version->synced() : version->stamp) >= stamp;
}

// Only a stand-in takes the place of a later version that is missing, and so is forgotten.
bool Store::wants(WorkerId subject, Stamp stamp) const {
  const Version* version = find(subject, stamp.incarnation);
  if (has(subject, stamp)) return false;
  return version == nullptr ||
         stamp >= (version->stand_in.known() ? version->stand_in : version->stamp);
}

std::size_t Store::index_bytes() const {
  const StateGeometry& geometry = context_.plan.geometry.state;
  const std::size_t unclaimed =
      2 * sizeof(Copy) + copy_blocks_for(geometry.max_state_bytes) * sizeof(BlockList::value_type);
  // Half is for the saving of a version, which only its worker's own machine does.
  static_assert(sizeof(Version) <= version_index_bytes({}) / 4);
  const std::size_t own = std::min<std::size_t>(
      versions_.size(), kKeptIncarnations * context_.view.header->residents.load());
  return (versions_.size() + own) * version_index_bytes(geometry) / 2 +
         unclaimed_.size() * unclaimed + head_bytes_;
}

void Store::change(Key key, const std::function<void(Version&)>& edit) {
  Version& version = versions_[key];
  const bool was_pending = version.is_pending();
  const bool was_evictable = version.cached && !was_pending;
  cached_bytes_ -= version.cached ? version.length : 0;
  pending_bytes_[static_cast<std::size_t>(version.source)] -= was_pending ? version.length : 0;
  head_bytes_ -= bytes_of_heads(version);
  const bool lacked_pages = version.lacks_pages;
  edit(version);
  head_bytes_ += bytes_of_heads(version);
  if (version.lacks_pages) {
    lacking_pages_.insert(key);
  } else if (lacked_pages) {
    lacking_pages_.erase(key);
  }
  if (!version.is_missing()) version.stand_in = {};
  const bool is_pending = version.is_pending();
  cached_bytes_ += version.cached ? version.length : 0;
  pending_bytes_[static_cast<std::size_t>(version.source)] += is_pending ? version.length : 0;
  if (is_pending && !was_pending) unsynced_.push_back(key);
  if (was_pending && !is_pending) std::erase(unsynced_, key);
  if (version.cached && !is_pending && !was_evictable &&
      std::ranges::find(evictable_, key) == evictable_.end()) {
    evictable_.push_back(key);
  }
}

// Drops synced versions from memory, oldest first, until so many more bytes fit or none is left.
void Store::trim_cache(std::size_t room) {
  auto next = evictable_.begin();
  while (next != evictable_.end() &&
         index_bytes() + lent_bytes() + cached_bytes_ + room > context_.plan.store_bytes) {
    const Key key = *next;
    if (key == last_read_) {
      ++next;
      continue;
    }
    if (versions_.at(key).is_synced()) change(key, [](Version& one) { one.cached.reset(); });
    next = evictable_.erase(next);
  }
}

bool Store::is_full_for(Key key) const {
  const WorkerEntry* entry = context_.fleet.worker(key.first);
  return (entry == nullptr || entry->machine != context_.self) && !versions_.contains(key) &&
         index_bytes() > context_.plan.store_bytes / 2;
}

Store::Verdict Store::ask_room(WorkerId subject, Stamp stamp, std::size_t bytes, Source source) {
  const Key key{subject, stamp.incarnation};
  if (!wants(subject, stamp)) return Verdict::kept;
  if (owner_of_id(subject) == kAnyOwner) return Verdict::full;
  // After a restart, the record can lack the entry that gave a mailbox's column to its worker.
  const WorkerEntry* listed = context_.fleet.worker(subject);
  const WorkerEntry* recorded = record_.current().workers.find(subject);
  if (source == Source::mailbox && record_.has_regressed() && listed != nullptr &&
      recorded != nullptr && owner_of(*listed) != owner_of(*recorded))
    return Verdict::busy;
  const Version* old = find(subject, stamp.incarnation);
  const std::size_t memory = context_.plan.store_bytes;
  if (source == Source::peer && (is_full_for(key) || bytes > memory / 2)) {
    if (!std::exchange(has_been_full_, true))
      context_.warn(
          std::string("there is no room for more of other machines' state: raise agent_memory") +
          (unclaimed_.empty() ? "" : ", or see `hearsay discard-unclaimed`"));
    return Verdict::full;
  }
  const auto share = static_cast<std::size_t>(source);
  const bool replaces = old != nullptr && old->is_pending() && old->source == source;
  const std::size_t taken = pending_bytes_[share] - (replaces ? old->length : 0);
  const std::size_t limit = (memory - std::min(memory, index_bytes() + lent_bytes())) / 2;
  return rooms_[share].has_turn(key, bytes, taken, limit, context_.now) ? Verdict::kept
                                                                        : Verdict::busy;
}

Store::Verdict Store::put(WorkerId subject, Stamp stamp, VersionKind kind, Bytes bytes,
                          Source source) {
  const Key key{subject, stamp.incarnation};
  if (!wants(subject, stamp)) return Verdict::kept;
  if (const Verdict verdict = ask_room(subject, stamp, bytes.size(), source);
      verdict != Verdict::kept) {
    return verdict;
  }
  rooms_[static_cast<std::size_t>(source)].leave(key);
  SharedHead head = kind.is_head ? share_head(bytes) : nullptr;
  HEARSAY_ASSERT(!kind.is_head || (head && pages_.has_all(owner_of_id(subject), *head)));
  trim_cache(bytes.size());
  change(key, [&](Version& version) {
    losses_ += stamp < version.stamp ? 1 : 0;
    version.is_live |= kind.is_head && (kind.is_live || source == Source::mailbox);
    version.owner = owner_of_id(subject);
    version.stamp = stamp;
    version.length = static_cast<std::uint32_t>(bytes.size());
    version.is_event = kind.is_event;
    version.head = std::move(head);
    version.source = source;
    version.stored_at = context_.now;
    version.cached.emplace(bytes.size());
    copy_bytes(bytes, version.cached->data());
  });
  return Verdict::kept;
}

void Store::unlist(Key key) {
  if (!versions_.contains(key)) return;
  change(key, [&](Version& version) {
    release(version);
    version = {};
  });
  versions_.erase(key);
  std::erase(evictable_, key);
  changed_.push_back(key);
}

void Store::drop(Key key, Grounds grounds) {
  const RecordedWorker* worker = record_.current().workers.find(key.first);
  const CopySet set = worker != nullptr ? worker->set : CopySet();
  const bool is_outside = grounds == Grounds::not_a_member || grounds == Grounds::foreign;
  HEARSAY_ASSERT(!is_outside || (set.size != 0 && !record_.current().includes(set, context_.self)));
  // The rest leave no synced successor here.
  if (grounds != Grounds::outlived && grounds != Grounds::unsaved)
    marks_.doubt(key.first, is_outside ? set.term : 0);
  if (grounds == Grounds::foreign) erasing_.insert(key.first);
  // The next scan would find the others again.
  is_blanking_due_ |= (grounds != Grounds::outlived && grounds != Grounds::damaged) ||
                      versions_.at(key).written_head != nullptr;
  unlist(key);
}

void Store::admit_stand_in(Key key, Stamp saved) {
  Stamp& stand_in = versions_.at(key).stand_in;
  stand_in = stand_in.known() ? std::min(stand_in, saved) : saved;
}

void Store::forget_missing(Key key) {
  ++losses_;
  if (!versions_.at(key).synced().known()) return drop(key, Grounds::unsaved);
  change(key, [](Version& version) { version.take_label(version.written, version.written_head); });
  changed_.push_back(key);
}

void Store::let_go(Key key) {
  change(key, [](Version& version) { version.cached.reset(); });
  changed_.push_back(key);
  drop_outlived(key.first);
}

void Store::drop_outlived(WorkerId subject) {
  while (!versions_of(subject).empty() && is_outlived(versions_of(subject).begin()->first))
    drop(versions_of(subject).begin()->first, Grounds::outlived);
}

std::optional<Bytes> Store::read(Key key) {
  const Version& version = versions_.at(key);
  if (version.cached) return *version.cached;
  if (version.is_synced() && std::ranges::find(wanted_, key) == wanted_.end())
    wanted_.push_back(key);
  return std::nullopt;
}

}  // namespace hearsay
