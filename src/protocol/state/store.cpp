// The store's index and cache. Its work on the disk is in store_disk.cpp.
#include "protocol/state/store.hpp"

#include "protocol/common/state_plan.hpp"

namespace hearsay {

const Store::Version* Store::find(WorkerId subject, Incarnation incarnation) const {
  for (const auto& [key, version] : versions_of(subject) | std::views::reverse) {
    if (incarnation == 0 || key.second == incarnation) return &version;
  }
  return nullptr;
}

bool Store::is_obsolete(Key key) const {
  const auto later = std::ranges::count_if(versions_of(key.first), [&](const auto& entry) {
    return entry.first > key && entry.second.synced.stamp.known();
  });
  return std::cmp_greater_equal(later, kKeptIncarnations);
}

std::size_t Store::index_bytes() const {
  return versions_.size() * version_index_bytes(context_.plan.geometry.state);
}

void Store::uncache(Version& version) {
  if (!version.cached) return;
  cached_bytes_ -= version.length;
  if (!version.is_synced()) unsynced_bytes_ -= version.length;
  version.cached.reset();
}

// Drops synced versions from memory, oldest first, until so many more bytes fit or none is left.
void Store::trim_cache(std::size_t room) {
  while (!evictable_.empty() && index_bytes() + cached_bytes_ + room > context_.plan.store_bytes) {
    const auto found = versions_.find(evictable_.front());
    evictable_.pop_front();
    if (found != versions_.end() && found->second.is_synced()) uncache(found->second);
  }
}

Store::Verdict Store::put(WorkerId subject, Stamp stamp, bool is_event, Bytes bytes, bool is_own) {
  const Key key{subject, stamp.incarnation};
  const Version* old = find(subject, stamp.incarnation);
  if (old != nullptr ? old->stamp >= stamp : is_obsolete(key)) return Verdict::kept;
  const std::size_t memory = context_.plan.store_bytes;
  if (!is_own && old == nullptr && index_bytes() > memory / 2) return Verdict::full;
  const bool is_queued = old != nullptr && !old->is_synced();
  const std::size_t others = unsynced_bytes_ - (is_queued ? old->length : 0);
  // However large the index is, this machine's own workers go on, one version at a time.
  if (index_bytes() + others + bytes.size() > (is_own ? memory : memory / 4 * 3)) {
    if (others != 0) return Verdict::busy;
    if (!is_own) return Verdict::full;
  }

  Version& version = versions_[key];
  uncache(version);
  version.stamp = stamp;
  version.is_event = is_event;
  trim_cache(bytes.size());
  version.length = static_cast<std::uint32_t>(bytes.size());
  version.stored_at = context_.now;
  version.cached.emplace(bytes.size());
  copy_bytes(bytes, version.cached->data());
  cached_bytes_ += bytes.size();
  unsynced_bytes_ += bytes.size();
  if (!is_queued) unsynced_.push_back(key);
  return Verdict::kept;
}

void Store::erase(Key key) {
  const auto found = versions_.find(key);
  if (found == versions_.end()) return;
  uncache(found->second);
  release(found->second);
  versions_.erase(found);
  std::erase(unsynced_, key);
  std::erase(evictable_, key);
  changed_.push_back(key);
}

void Store::drop_obsolete(WorkerId subject) {
  while (!versions_of(subject).empty() && is_obsolete(versions_of(subject).begin()->first))
    erase(versions_of(subject).begin()->first);
}

std::optional<Bytes> Store::read(Key key) {
  const Version& version = versions_.at(key);
  if (version.cached) return *version.cached;
  if (std::ranges::find(wanted_, key) == wanted_.end()) wanted_.push_back(key);
  return std::nullopt;
}

}  // namespace hearsay
