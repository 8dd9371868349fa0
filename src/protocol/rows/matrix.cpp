#include "protocol/rows/matrix.hpp"

namespace hearsay {
namespace {

// Slots that only bases may take, since each serves many workers.
constexpr std::size_t kSpareSlots = 6;
constexpr int kEvictionTries = 8;

// With a lower row than was reported, nothing is known of how recent that is.
RowOwner undated(const RowOwner& owner) {
  return {owner.worker, owner.incarnation, owner.own_event};
}

}  // namespace

void Matrix::grow() {
  const std::uint32_t limit = context_.plan.matrix_bytes;
  std::atomic<std::uint32_t>& old_limit = context_.view.header->matrix_limit;
  if (entries_.size() == context_.columns && old_limit.load() == limit) return;
  entries_.assign(context_.columns, {});
  for (std::size_t worker = 0; worker < context_.view.column_count(); ++worker) {
    context_.view.row(worker).store({});
  }
  // As in `assign`: no reader may see the arena reused before it sees that its entry is gone.
  std::atomic_thread_fence(std::memory_order_release);
  old_limit.store(limit);
  context_.host.release({context_.view.arena + limit, context_.plan.geometry.matrix_bytes - limit});
  arena_.reset(context_.columns + 2 * kSpareSlots);
}

RowOwner Matrix::load(WorkerId worker, Row& row) const {
  const Entry& entry = entries_[worker];
  if (entry.slot == kNoSlot) return {};
  arena_.load(entry.slot, row);
  return entry.owner;
}

void Matrix::publish(const RowOwner& owner, Slot slot) {
  RowEntry shared{
      .incarnation = owner.incarnation, .own_event = owner.own_event, .as_of = owner.as_of};
  if (slot != kNoSlot) {
    const StoredRow row = arena_.row(slot);
    shared.offset = static_cast<std::uint32_t>(std::as_bytes(row).data() - context_.view.arena);
    shared.blocks = static_cast<std::uint32_t>(row.size());
  }
  context_.view.row(owner.worker).store(shared);
}

// The slot must cover the owner's present one, unless the entry was made undated first.
void Matrix::assign(RowOwner owner, Slot slot) {
  Entry& entry = entries_[owner.worker];
  if (entry.owner.incarnation == owner.incarnation) {
    owner.own_event = std::max(owner.own_event, entry.owner.own_event);
    owner.version = std::max(owner.version, entry.owner.version);
    owner.as_of = std::max(owner.as_of, entry.owner.as_of);
  }
  if (slot != kNoSlot) arena_.hold(slot);
  // A reader of the old slot sees this store, and tries again, before it can see the slot reused.
  publish(owner, slot);
  std::atomic_thread_fence(std::memory_order_release);
  entry.owner = owner;
  entry.version = ++version_;
  arena_.drop(std::exchange(entry.slot, slot));
}

bool Matrix::renew(const RowOwner& owner) {
  Entry& entry = entries_[owner.worker];
  if (owner.version == 0 || entry.owner.incarnation != owner.incarnation ||
      entry.owner.version < owner.version) {
    return false;
  }
  if (owner.own_event > entry.owner.own_event) {
    assign(owner, entry.slot);
  } else if (owner.as_of > entry.owner.as_of) {
    entry.owner.as_of = owner.as_of;
    publish(entry.owner, entry.slot);
  }
  return true;
}

void Matrix::note_coarsened(std::size_t count) {
  context_.metrics.rows_coarsened += count;
  full_until_ = context_.now + context_.tuning.answers.full_arena_hold_down;
}

bool Matrix::has_pinned(std::span<const RowOwner> owners) const {
  return std::ranges::any_of(owners,
                             [&](const RowOwner& one) { return entries_[one.worker].is_pinned; });
}

bool Matrix::is_wanted(const RowOwner& owner) const {
  return owner.incarnation >= entries_[owner.worker].owner.incarnation &&
         !roster_.is_retired(owner.worker);
}

Slot Matrix::slot_of(const RowOwner& owner) const {
  const Entry& entry = entries_[owner.worker];
  return entry.owner.incarnation == owner.incarnation ? entry.slot : kNoSlot;
}

// Frees a slot that few workers use, by giving them a lower row.
bool Matrix::evict_one() {
  if (arena_.slots().unused() == arena_.slots().size()) return false;
  is_slot_pinned_.assign(arena_.slots().size(), false);
  for (const Entry& entry : entries_) {
    if (entry.is_pinned && entry.slot != kNoSlot) is_slot_pinned_[entry.slot] = true;
  }
  const RowArena::Victim victim = arena_.choose_victim(is_slot_pinned_);
  for (Entry& entry : entries_) {
    if (entry.slot != victim.slot) continue;
    note_coarsened(1);
    entry.owner = undated(entry.owner);
    assign(entry.owner, victim.lower);
  }
  return true;
}

bool Matrix::stage(const Row& row, bool is_pinned) {
  for (int tries = 0; !arena_.stage(row); ++tries) {
    if (!is_pinned || tries == kEvictionTries || !evict_one()) return false;
  }
  return true;
}

// Gives the owners the staged row, or a lower one.
void Matrix::place(std::span<const RowOwner> owners) {
  const Slot old = entries_[owners[0].worker].slot;
  const auto sharing = std::ranges::count_if(
      owners, [&](const RowOwner& owner) { return entries_[owner.worker].slot == old; });
  // A spare slot is lent to a row that frees another.
  const bool frees_one = old != kNoSlot && std::cmp_equal(arena_.slots().users(old), sharing);
  const std::size_t spare = frees_one ? 0 : std::min(kSpareSlots, 1 + arena_.slots().size() / 8);
  Slot slot = arena_.settle_staged(spare);
  if (slot == kNoSlot && has_pinned(owners)) {
    evict_one();
    slot = arena_.settle_staged(0);
  }
  if (slot != kNoSlot) {
    for (const RowOwner& owner : owners) assign(owner, slot);
    return;
  }
  note_coarsened(owners.size());
  slot = arena_.find_below_staged();
  if (slot == kNoSlot) return;
  arena_.hold(slot);
  for (const RowOwner& owner : owners) {
    const Slot present = slot_of(owner);
    if (present == kNoSlot || arena_.covers(arena_.row(slot), arena_.row(present)))
      assign(undated(owner), slot);
  }
  arena_.drop(slot);
}

// The base's slot, with one more user.
Slot Matrix::hold_base(std::uint64_t name, const Row& row) {
  Slot slot = arena_.find(name);
  if (slot == kNoSlot) {
    if (!arena_.stage(row)) return kNoSlot;
    if (arena_.slots().unused() == 0) evict_one();
    slot = arena_.settle_staged(0);
    if (slot == kNoSlot) return kNoSlot;
    arena_.name(slot, name);
  }
  arena_.hold(slot);
  return slot;
}

// Gives the owner this base, unless its row has more somewhere.
bool Matrix::raise_to(const RowOwner& owner, Slot base) {
  const Slot old = slot_of(owner);
  if (old != kNoSlot && !arena_.base_covers(base, old)) return false;
  assign(owner, base);
  return true;
}

void Matrix::store_base(std::span<const RowOwner> owners, const Base& base) {
  const Row& row = base.row();
  for (const RowOwner& owner : owners) {
    prefetch(&entries_[owner.worker]);
    prefetch(&context_.view.row(owner.worker));
  }
  const Slot slot = hold_base(base.rank.id, row);
  if (slot == kNoSlot) return store(owners, &row);
  ahead_.clear();
  for (const RowOwner& owner : owners) {
    if (is_wanted(owner) && !raise_to(owner, slot)) ahead_.push_back(owner);
  }
  store(ahead_, &row);
  arena_.drop(slot);
}

void Matrix::store(std::span<const RowOwner> owners, const Row* row) {
  takers_.clear();
  std::ranges::copy_if(owners, std::back_inserter(takers_),
                       [&](const RowOwner& owner) { return is_wanted(owner) && !renew(owner); });
  if (takers_.empty()) return;
  if (row == nullptr || row->blocks() == 0) {
    for (const RowOwner& owner : takers_) assign(owner, slot_of(owner));
    return;
  }
  if (!stage(*row, has_pinned(takers_))) {
    // Old rows must let go of their highs, or no new row could ever come in.
    note_coarsened(takers_.size());
    for (const RowOwner& owner : takers_) {
      entries_[owner.worker].owner = undated(entries_[owner.worker].owner);
      assign(undated(owner), kNoSlot);
    }
    if (!arena_.stage(*row)) return;
  }

  // Rows come by different ways, so the stored one may be ahead in some cells or in all.
  crossed_.clear();
  Slot covered = kNoSlot;
  Slot crossed = kNoSlot;
  std::erase_if(takers_, [&](const RowOwner& owner) {
    const Slot slot = slot_of(owner);
    if (slot == kNoSlot || slot == covered) return false;
    if (slot != crossed && arena_.covers(arena_.row(slot), arena_.staged())) {
      if (owner.own_event > entries_[owner.worker].owner.own_event || owner.version != 0)
        assign(owner, slot);
    } else if (slot != crossed && arena_.covers(arena_.staged(), arena_.row(slot))) {
      covered = slot;
      return false;
    } else {
      crossed = slot;
      crossed_.push_back(owner);
    }
    return true;
  });
  if (!takers_.empty()) place(takers_);
  // Hundreds of workers may have the same row, and a merge looks at every cell.
  while (!crossed_.empty()) {
    // Making room for another may have taken its row.
    const Slot slot = slot_of(crossed_.front());
    const auto same = std::ranges::partition(
        crossed_, [&](const RowOwner& owner) { return slot_of(owner) != slot; });
    if (slot != kNoSlot)
      arena_.load(slot, merged_);
    else
      merged_ = *row;
    merged_.merge(*row, raised_);
    arena_.stage(merged_) ? place(same) : note_coarsened(same.size());
    crossed_.erase(same.begin(), same.end());
  }
}

}  // namespace hearsay
