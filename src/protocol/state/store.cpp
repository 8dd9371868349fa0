#include "protocol/state/store.hpp"

#include <xxhash.h>

namespace hearsay {

// At the start of a version's first block.
struct Store::Label {
  Stamp stamp;
  std::uint64_t checksum = 0;  // Of the bytes, seeded with the rest of the label.
  std::uint32_t length = 0;
  std::uint32_t subject = 0;

  [[nodiscard]] std::uint64_t sum(Bytes bytes) const {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(),
                                stamp.incarnation * 31 + (stamp.event << 16) + subject);
  }
};

struct Store::Block {
  std::atomic<std::uint32_t> is_first;  // Set once the whole version is written.
  std::uint32_t next;
  Label label;
  std::array<std::byte, kStoreBlockBytes - kStoreBlockHeaderBytes> bytes;
};

Store::Block& Store::block(std::uint32_t index) const {
  static_assert(sizeof(Block) == kStoreBlockBytes);
  return reinterpret_cast<Block*>(base_ + context_->plan.geometry.state.desks_bytes())[index];
}

std::span<std::byte> Store::blocks(std::size_t first, std::size_t end) const {
  return {reinterpret_cast<std::byte*>(&block(static_cast<std::uint32_t>(first))),
          (end - first) * kStoreBlockBytes};
}

// Calls `visit(piece, offset in the version)`.
template <class Visit>
void Store::for_each_piece(const Version& version, Visit visit) const {
  std::size_t offset = 0;
  for (const std::uint32_t index : version.blocks) {
    const std::span<std::byte> room(block(index).bytes);
    const std::size_t count = std::min(room.size(), version.length - offset);
    visit(room.first(count), offset);
    offset += count;
  }
}

void Store::read(const Version& version, std::byte* into) const {
  for_each_piece(version, [&](Bytes piece, std::size_t at) { copy_bytes(piece, into + at); });
}

Result<> Store::open(Context& context) {
  context_ = &context;
  const std::size_t count = context.view.header->store_blocks.load();
  const Result<std::byte*> memory =
      context.host.map_state(context.plan.geometry.state.desks_bytes() + count * kStoreBlockBytes);
  if (!memory) return tl::unexpected(memory.error());
  base_ = *memory;
  block_count_ = count;
  std::vector<bool> used(count);
  for (std::uint32_t index = 0; index < count; ++index) {
    if (block(index).is_first.load() != 0) recover(index, used);
  }
  for (std::uint32_t index = 0; index < count; ++index) {
    if (used[index]) continue;
    block(index).is_first.store(0);
    free_.push_back(index);
  }
  return {};
}

// The last agent may have died between writing a version and releasing the one before it.
void Store::recover(std::uint32_t first, std::vector<bool>& used) {
  const Label label = block(first).label;
  if (label.length > context_->plan.geometry.state.max_state_bytes || !label.stamp.known() ||
      label.subject >= context_->view.column_count()) {
    return;
  }
  Version version{label.stamp, label.length, context_->now, {}};
  for (std::uint32_t index = first; version.blocks.size() < store_blocks_for(label.length);
       index = block(index).next) {
    if (index >= used.size() || used[index]) return;
    version.blocks.push_back(index);
  }
  std::vector<std::byte> bytes(label.length);
  read(version, bytes.data());
  if (label.sum(bytes) != label.checksum) return;
  const auto subject = static_cast<WorkerId>(label.subject);
  Version& place = versions_[{subject, label.stamp.incarnation}];
  if (place.stamp >= version.stamp) return;
  for (const std::uint32_t index : place.blocks) used[index] = false;
  for (const std::uint32_t index : version.blocks) used[index] = true;
  place = std::move(version);
  changed_.push_back(subject);
}

const Store::Version* Store::find(WorkerId subject, Incarnation incarnation) const {
  for (const auto& [key, version] : versions_of(subject) | std::views::reverse) {
    if (incarnation == 0 || key.second == incarnation) return &version;
  }
  return nullptr;
}

bool Store::is_own(WorkerId subject) const {
  const WorkerEntry* entry = context_->fleet.worker(subject);
  return entry != nullptr && entry->machine == context_->self;
}

// One version's worth is always left, since a new one is written before the old one is released.
bool Store::fits(WorkerId subject, std::size_t more_blocks) const {
  const MemoryPlan& plan = context_->plan;
  const std::size_t largest = store_blocks_for(plan.geometry.state.max_state_bytes);
  if (block_count_ - free_.size() + more_blocks + largest > plan.store_blocks) return false;
  if (is_own(subject)) return true;
  std::size_t taken = more_blocks + largest + plan.own_store_blocks;
  if (block_count_ - free_.size() + taken <= plan.store_blocks) return true;
  for (const auto& [key, version] : versions_) {
    if (!is_own(key.first)) taken += version.blocks.size();
  }
  return taken <= plan.store_blocks;
}

bool Store::evict_an_earlier_incarnation() {
  const Key* oldest = nullptr;
  Time stored_at = kEndOfTime;
  for (const auto& [key, version] : versions_) {
    if (version.stored_at >= stored_at || find(key.first, 0) == &version) continue;
    oldest = &key;
    stored_at = version.stored_at;
  }
  if (oldest != nullptr) erase(*oldest);
  return oldest != nullptr;
}

bool Store::grow(std::size_t wanted_free) {
  if (free_.size() >= wanted_free) return true;
  const std::size_t count = block_count_ + wanted_free - free_.size();
  const Result<> memory =
      context_->host
          .map_state(context_->plan.geometry.state.desks_bytes() + count * kStoreBlockBytes)
          .and_then(
              [&](std::byte*) { return context_->host.allocate(blocks(block_count_, count)); });
  if (!memory && !warned_) context_->warn("cannot keep published state: " + memory.error().detail);
  warned_ = !memory;
  if (!memory) return false;
  context_->view.header->store_blocks.store(static_cast<std::uint32_t>(count));
  while (block_count_ < count) free_.push_back(static_cast<std::uint32_t>(block_count_++));
  return true;
}

void Store::write(WorkerId subject, Version& version, Bytes bytes) {
  const std::size_t count = store_blocks_for(bytes.size());
  HEARSAY_ASSERT(free_.size() >= count);
  version.blocks.assign(free_.end() - static_cast<std::ptrdiff_t>(count), free_.end());
  free_.resize(free_.size() - count);
  for (std::size_t place = 1; place < count; ++place)
    block(version.blocks[place - 1]).next = version.blocks[place];
  for_each_piece(version, [&](std::span<std::byte> piece, std::size_t at) {
    copy_bytes(bytes.subspan(at, piece.size()), piece.data());
  });
  Block& first = block(version.blocks.front());
  first.label = {.stamp = version.stamp, .length = version.length, .subject = subject};
  first.label.checksum = first.label.sum(bytes);
  first.is_first.store(1, std::memory_order_release);
}

void Store::release(const Version& version) {
  if (version.blocks.empty()) return;
  block(version.blocks.front()).is_first.store(0);
  free_.insert(free_.end(), version.blocks.begin(), version.blocks.end());
}

void Store::erase(Key key) {
  const auto found = versions_.find(key);
  if (found == versions_.end()) return;
  release(found->second);
  versions_.erase(found);
  changed_.push_back(key.first);
}

void Store::follow_plan() {
  if (context_->plan.keeps_state || !versions_.empty() || block_count_ == 0) return;
  context_->view.header->store_blocks.store(0);
  context_->host.release(blocks(0, std::exchange(block_count_, 0)));
  free_ = {};
}

Store::Verdict Store::put(WorkerId subject, Stamp stamp, Bytes bytes) {
  const Key key{subject, stamp.incarnation};
  if (const Version* old = find(subject, stamp.incarnation); old != nullptr && old->stamp >= stamp)
    return Verdict::kept;
  const auto later = static_cast<std::size_t>(std::ranges::count_if(
      versions_of(subject), [&](const auto& entry) { return entry.first > key; }));
  if (later >= kKeptIncarnations) return Verdict::obsolete;

  const std::size_t count = store_blocks_for(bytes.size());
  const auto has_room = [&] {
    // A newest version can always have the room of the one that it succeeds.
    const Version* old = find(subject, later == 0 ? 0 : stamp.incarnation);
    const std::size_t freed = old != nullptr ? old->blocks.size() : 0;
    // Without room, what comes is the last from buffers that are being released, and is handed on.
    return count <= freed || !context_->plan.keeps_state || fits(subject, count - freed);
  };
  while (!has_room()) {
    if (later != 0) return Verdict::obsolete;
    if (!evict_an_earlier_incarnation()) return Verdict::full;
  }
  if (!grow(count)) return Verdict::full;

  Version version{stamp, static_cast<std::uint32_t>(bytes.size()), context_->now, {}};
  write(subject, version, bytes);
  release(std::exchange(versions_[key], std::move(version)));
  changed_.push_back(subject);
  for (auto kept = std::ranges::distance(versions_of(subject));
       kept > 1 && (std::cmp_greater(kept, kKeptIncarnations) || !fits(subject, 0)); --kept) {
    erase(versions_of(subject).begin()->first);
  }
  return Verdict::kept;
}

}  // namespace hearsay
