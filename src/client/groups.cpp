#include "client/groups.hpp"

// So that the client library needs no further shared one.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace hearsay {
namespace {

std::uint64_t hash_for_owners(Bytes bytes) { return XXH64(bytes.data(), bytes.size(), 0); }

// The finalizer of SplitMix64.
std::uint64_t scrambled(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

struct OwnerRank {
  std::size_t place_in_zone = 0;
  std::uint64_t distance = 0;
  WorkerId id = 0;

  friend auto operator<=>(const OwnerRank&, const OwnerRank&) = default;
};

}  // namespace

KeyOwners::KeyOwners(const NameTable& names, std::string_view group) {
  std::map<std::string_view, std::uint32_t> zones;
  for (const NameTable::Entry* next = names.worker_from(0); next != nullptr;
       next = names.worker_from(next->id + 1)) {
    const NameTable::Entry& worker = *next;
    if (worker.retired() || worker.has(NameTable::Entry::kDraining) ||
        names.group_of(worker) != group)
      continue;
    const std::string_view zone = names.zone_of(worker.machine);
    const Candidate& added = candidates_.emplace_back(
        Candidate{hash_for_owners(as_bytes(names.name_of(worker))), worker.public_id(),
                  zones.try_emplace(zone, zones.size()).first->second});
    version_ += scrambled(scrambled(added.hash + added.id) ^ hash_for_owners(as_bytes(zone)));
  }
  std::ranges::sort(candidates_, {}, &Candidate::zone);
}

Owners KeyOwners::of(Bytes key, std::size_t count) const {
  const std::uint64_t key_hash = hash_for_owners(key);
  count = std::min(count, candidates_.size());
  if (count == 0) return {{}, version_};

  // Each zone's nearest, in order. Nearly every candidate is turned away by one comparison.
  std::vector<OwnerRank> nearest;
  nearest.reserve(std::min(candidates_.size(), count * (candidates_.back().zone + 1)));
  for (auto next = candidates_.begin(); next != candidates_.end();) {
    const std::size_t first = nearest.size();
    for (const std::uint32_t zone = next->zone; next != candidates_.end() && next->zone == zone;
         ++next) {
      const OwnerRank rank{0, scrambled(key_hash ^ next->hash), next->id};
      if (nearest.size() - first == count) {
        if (rank > nearest.back()) continue;
        nearest.pop_back();
      }
      nearest.insert(std::upper_bound(nearest.begin() + static_cast<std::ptrdiff_t>(first),
                                      nearest.end(), rank),
                     rank);
    }
    for (std::size_t at = first; at < nearest.size(); ++at) nearest[at].place_in_zone = at - first;
  }
  std::ranges::sort(nearest);
  Owners owners{std::vector<WorkerId>(count), version_};
  std::ranges::transform(std::span(nearest).first(count), owners.workers.begin(), &OwnerRank::id);
  return owners;
}

}  // namespace hearsay
