#include "protocol/answers/matrix.hpp"

namespace hearsay {
namespace {

// Slots that only landmarks may take, since each serves many workers.
constexpr std::size_t kSpareSlots = 6;

}  // namespace

bool Matrix::grow() {
  if (entries_.size() == context_.columns) return false;
  entries_.assign(context_.columns, {});
  for (std::size_t worker = 0; worker < context_.view.column_count(); ++worker) {
    context_.view.row(worker).store({});
  }
  // As in `assign`: no reader may see the arena reused before it sees that its entry is gone.
  std::atomic_thread_fence(std::memory_order_release);
  arena_.reset(context_.columns + 2 * kSpareSlots);
  return true;
}

RowOwner Matrix::load(WorkerId worker, Row& row) const {
  const Entry& entry = entries_[worker];
  if (entry.slot == kNoSlot) return {};
  arena_.load(entry.slot, row);
  return entry.owner;
}

void Matrix::assign(RowOwner owner, Slot slot) {
  const WorkerId worker = owner.worker;
  if (const RowOwner& old = entries_[worker].owner; old.incarnation == owner.incarnation) {
    owner.own_event = std::max(owner.own_event, old.own_event);
  }
  RowEntry shared{owner.incarnation, owner.own_event};
  if (slot != kNoSlot) {
    arena_.hold(slot);
    const StoredRow row = arena_.row(slot);
    shared.offset = static_cast<std::uint32_t>(std::as_bytes(row).data() - context_.view.arena);
    shared.blocks = static_cast<std::uint32_t>(row.size());
  }
  // A reader of the old slot sees this store, and tries again, before it can see the slot reused.
  context_.view.row(worker).store(shared);
  std::atomic_thread_fence(std::memory_order_release);
  arena_.drop(std::exchange(entries_[worker], {owner, ++version_, slot}).slot);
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
void Matrix::evict_one() {
  const RowArena::Victim victim = arena_.choose_victim();
  for (const Entry& entry : entries_) {
    if (entry.slot != victim.slot) continue;
    ++context_.metrics.rows_coarsened;
    assign(entry.owner, victim.lower);
  }
}

// Gives the owners the staged row, or a lower one.
void Matrix::place(std::span<const RowOwner> owners) {
  const Slot old = entries_[owners[0].worker].slot;
  const auto sharing = std::ranges::count_if(
      owners, [&](const RowOwner& owner) { return entries_[owner.worker].slot == old; });
  // A spare slot is lent to a row that frees another.
  const bool frees_one = old != kNoSlot && std::cmp_equal(arena_.slots().users(old), sharing);
  Slot slot =
      arena_.settle_staged(frees_one ? 0 : std::min(kSpareSlots, 1 + arena_.slots().size() / 8));
  if (slot == kNoSlot) {
    context_.metrics.rows_coarsened += owners.size();
    slot = arena_.find_below_staged();
    if (slot == kNoSlot || (old != kNoSlot && !arena_.covers(arena_.row(slot), arena_.row(old))))
      return;
  }
  for (const RowOwner& owner : owners) assign(owner, slot);
}

// The landmark's slot, with one more user.
Slot Matrix::hold_landmark(std::uint64_t name, const Row& row) {
  Slot slot = arena_.find(name);
  if (slot == kNoSlot) {
    if (!arena_.stage(row)) return kNoSlot;
    if (arena_.slots().unused() == 0 && arena_.slots().size() != 0) evict_one();
    slot = arena_.settle_staged(0);
    if (slot == kNoSlot) return kNoSlot;
    arena_.name(slot, name);
  }
  arena_.hold(slot);
  return slot;
}

// Gives the owner this landmark, unless its row has more somewhere.
bool Matrix::raise_to(const RowOwner& owner, Slot landmark) {
  const Slot old = slot_of(owner);
  if (old != kNoSlot && !arena_.landmark_covers(landmark, old)) return false;
  assign(owner, landmark);
  return true;
}

void Matrix::store_landmark(std::span<const RowOwner> owners, std::uint64_t name, const Row& row) {
  for (const RowOwner& owner : owners) {
    prefetch(&entries_[owner.worker]);
    prefetch(&context_.view.row(owner.worker));
  }
  const Slot slot = hold_landmark(name, row);
  if (slot == kNoSlot) return store(owners, &row);
  for (const RowOwner& owner : owners) {
    if (is_wanted(owner) && !raise_to(owner, slot)) store({&owner, 1}, &row);
  }
  arena_.drop(slot);
}

void Matrix::store(std::span<const RowOwner> owners, const Row* row) {
  takers_.clear();
  std::ranges::copy_if(owners, std::back_inserter(takers_),
                       [&](const RowOwner& owner) { return is_wanted(owner); });
  if (row == nullptr || row->blocks() == 0) {
    for (const RowOwner& owner : takers_) assign(owner, slot_of(owner));
    return;
  }
  if (!arena_.stage(*row)) {
    // Old rows must let go of their highs, or no new row could ever come in.
    context_.metrics.rows_coarsened += takers_.size();
    for (const RowOwner& owner : takers_) assign(owner, kNoSlot);
    if (!arena_.stage(*row)) return;
  }

  // Rows come by different ways, so the stored one may be ahead in some cells or in all.
  crossed_.clear();
  Slot covered = kNoSlot;
  std::erase_if(takers_, [&](const RowOwner& owner) {
    const Slot slot = slot_of(owner);
    if (slot == kNoSlot || slot == covered) return false;
    if (arena_.covers(arena_.row(slot), arena_.staged())) {
      if (owner.own_event > entries_[owner.worker].owner.own_event) assign(owner, slot);
    } else if (arena_.covers(arena_.staged(), arena_.row(slot))) {
      covered = slot;
      return false;
    } else {
      crossed_.push_back(owner);
    }
    return true;
  });
  if (!takers_.empty()) place(takers_);
  for (const RowOwner& owner : crossed_) {
    arena_.load(slot_of(owner), merged_);
    merged_.merge(*row, context_.raised);
    if (arena_.stage(merged_)) place({&owner, 1});
  }
}

}  // namespace hearsay
