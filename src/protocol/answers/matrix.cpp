#include "protocol/answers/matrix.hpp"

#include <xxhash.h>

#include <numeric>
#include <ranges>

namespace hearsay {
namespace {

// Slots that only landmarks may take, since each serves many workers.
constexpr std::size_t kSpareSlots = 6;
constexpr std::size_t kMostVariantsTried = 16;

void erase_key(std::unordered_map<std::uint64_t, std::uint32_t>& slots, std::uint64_t key,
               std::uint32_t slot) {
  if (const auto found = slots.find(key); found != slots.end() && found->second == slot)
    slots.erase(found);
}

}  // namespace

void Matrix::Pool::reset(std::size_t count) {
  users.assign(count, 0);
  free.resize(count);
  std::iota(free.rbegin(), free.rend(), 0);
}

std::uint32_t Matrix::Pool::take() {
  const std::uint32_t slot = free.back();
  free.pop_back();
  return slot;
}

bool Matrix::Pool::drop(std::uint32_t slot) {
  if (--users[slot] != 0) return false;
  free.push_back(slot);
  return true;
}

// The arena is the highs, and then the rows.
bool Matrix::grow() {
  if (entries_.size() == context_.columns) return false;
  entries_.assign(context_.columns, {});
  for (std::size_t worker = 0; worker < context_.view.column_count(); ++worker) {
    context_.view.row(worker).store({});
  }
  blocks_ = blocks_for(context_.columns);
  const std::size_t arena = context_.plan.geometry.matrix_bytes;
  const std::size_t row_bytes = blocks_ * sizeof(MatrixBlock);
  const std::size_t least_highs = std::min(arena, std::max(arena / 8, 2 * blocks_ * sizeof(Highs)));
  rows_.reset(std::min(context_.columns + 2 * kSpareSlots, (arena - least_highs) / row_bytes));
  highs_.reset((arena - rows_.users.size() * row_bytes) / sizeof(Highs));
  contents_.assign(rows_.users.size(), {});
  by_age_.clear();
  rows_by_key_.clear();
  variants_.assign(blocks_, {});
  translations_.assign(blocks_, {});
  staged_.resize(blocks_);
  return true;
}

std::span<MatrixBlock> Matrix::blocks_of(std::uint32_t slot) const {
  auto* rows =
      reinterpret_cast<MatrixBlock*>(context_.view.arena + highs_.users.size() * sizeof(Highs));
  return {rows + slot * blocks_, blocks_};
}

Highs& Matrix::highs_at(std::uint32_t slot) const {
  return reinterpret_cast<Highs*>(context_.view.arena)[slot];
}

Stamp Matrix::cell_of(const MatrixBlock& block, std::size_t cell) const {
  if ((block.known >> cell & 1) == 0) return {};
  const Stamp& high = highs_at(block.highs_offset / sizeof(Highs)).cells[cell];
  return {high.incarnation, high.event | block.lows[cell]};
}

bool Matrix::covers(std::span<const MatrixBlock> high, std::span<const MatrixBlock> low) const {
  for (std::size_t index = 0; index < blocks_; ++index) {
    const MatrixBlock& upper = high[index];
    const MatrixBlock& lower = low[index];
    if ((lower.known & ~upper.known) != 0) return false;
    std::uint16_t shortfall = 0;
    if (upper.highs_offset == lower.highs_offset) {
      for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
        shortfall |= std::max(upper.lows[cell], lower.lows[cell]) ^ upper.lows[cell];
      }
    } else {
      for_each_bit(lower.known, [&](std::size_t cell) {
        shortfall |= cell_of(upper, cell) < cell_of(lower, cell);
      });
    }
    if (shortfall != 0) return false;
  }
  return true;
}

void Matrix::load_slot(std::uint32_t slot, Row& row) const {
  row.resize(blocks_);
  for (std::size_t index = 0; index < blocks_; ++index) {
    const MatrixBlock& block = blocks_of(slot)[index];
    Highs highs = highs_at(block.highs_offset / sizeof(Highs));
    for_each_bit(~block.known, [&](std::size_t cell) { highs.cells[cell] = {}; });
    if (highs.cells != row.highs(index)->cells) row.set_highs(index, highs);
    row.lows(index).cells = block.lows;
  }
}

RowOwner Matrix::load(WorkerId worker, Row& row) const {
  const Entry& entry = entries_[worker];
  if (entry.slot == kNoSlot) return {};
  load_slot(entry.slot, row);
  return entry.owner;
}

void Matrix::drop_highs(std::size_t index, std::uint32_t slot) {
  if (slot != kNoSlot && highs_.drop(slot)) std::erase(variants_[index], slot);
}

void Matrix::drop_row(std::uint32_t slot) {
  if (slot == kNoSlot || !rows_.drop(slot)) return;
  for (std::size_t index = 0; index < blocks_; ++index)
    drop_highs(index, blocks_of(slot)[index].highs_offset / sizeof(Highs));
  erase_key(rows_by_key_, contents_[slot].hash, slot);
  erase_key(rows_by_key_, contents_[slot].name, slot);
  std::erase(by_age_, slot);
}

// Writes the row to `staged_`, with its highs in the arena. False if there is no room for them.
bool Matrix::stage(const Row& row) {
  for (std::size_t index = 0; index < blocks_; ++index) {
    const bool present = index < row.blocks();
    if (!translate(translations_[index], index, present ? row.highs(index) : context_.highs.zero()))
      return false;
    const Translation& seen = translations_[index];
    staged_[index] = {present ? row.lows(index).cells : Lows{}.cells, seen.known,
                      seen.slot * sizeof(Highs)};
  }
  return true;
}

bool Matrix::translate(Translation& seen, std::size_t index, const HighsRef& source) {
  if (seen.source == source) return true;
  drop_highs(index, std::exchange(seen, {}).slot);
  std::uint64_t known = 0;
  for (std::size_t cell = 0; cell < kBlockCells; ++cell)
    known |= source->cells[cell].known() ? bit_of(cell) : 0;
  std::uint32_t slot = find_highs(index, *source);
  if (slot == kNoSlot) {
    if (highs_.free.empty()) return false;
    slot = highs_.take();
    highs_at(slot) = {};
    variants_[index].push_back(slot);
  }
  // No row that is stored looks at a cell that was empty.
  Highs& stored = highs_at(slot);
  for_each_bit(known, [&](std::size_t cell) {
    if (!stored.cells[cell].known()) stored.cells[cell] = source->cells[cell];
  });
  ++highs_.users[slot];
  seen = {source, known, slot};
  return true;
}

// Recent highs of this block that agree with these wherever both know the worker.
std::uint32_t Matrix::find_highs(std::size_t index, const Highs& highs) const {
  const auto agree = [](const Stamp& a, const Stamp& b) {
    return a == b || !a.known() || !b.known();
  };
  for (const std::uint32_t slot :
       variants_[index] | std::views::reverse | std::views::take(kMostVariantsTried)) {
    if (std::ranges::equal(highs_at(slot).cells, highs.cells, agree)) return slot;
  }
  return kNoSlot;
}

void Matrix::assign(RowOwner owner, std::uint32_t slot) {
  const WorkerId worker = owner.worker;
  if (const RowOwner& old = entries_[worker].owner; old.incarnation == owner.incarnation) {
    owner.own_event = std::max(owner.own_event, old.own_event);
  }
  RowEntry shared{owner.incarnation, owner.own_event};
  if (slot != kNoSlot) {
    ++rows_.users[slot];
    const auto offset = reinterpret_cast<std::byte*>(blocks_of(slot).data()) - context_.view.arena;
    shared = {owner.incarnation, owner.own_event, static_cast<std::uint32_t>(offset),
              static_cast<std::uint32_t>(blocks_)};
  }
  // A reader of the old slot sees this store, and tries again, before it can see the slot reused.
  context_.view.row(worker).store(shared);
  std::atomic_thread_fence(std::memory_order_release);
  drop_row(std::exchange(entries_[worker], {owner, ++version_, slot}).slot);
}

bool Matrix::is_wanted(const RowOwner& owner) const {
  return owner.incarnation >= entries_[owner.worker].owner.incarnation &&
         !roster_.is_retired(owner.worker);
}

std::uint32_t Matrix::slot_of(const RowOwner& owner) const {
  const Entry& entry = entries_[owner.worker];
  return entry.owner.incarnation == owner.incarnation ? entry.slot : kNoSlot;
}

// In a busy fleet, another worker's row of a moment ago is nearly as good. This looks back from a
// place in `by_age_`, in ever longer steps.
std::uint32_t Matrix::find_lower(std::span<const MatrixBlock> row, std::size_t before) const {
  for (std::size_t back = 1; back <= before; back += 1 + back / 4) {
    const std::uint32_t slot = by_age_[before - back];
    if (covers(row, blocks_of(slot))) return slot;
  }
  return kNoSlot;
}

// Frees a slot that few workers use, by giving them a lower row.
void Matrix::evict_one() {
  std::size_t place = context_.random() % by_age_.size();
  for (int tries = 0; tries < 8; ++tries) {
    const std::size_t other = context_.random() % by_age_.size();
    if (rows_.users[by_age_[other]] < rows_.users[by_age_[place]]) place = other;
  }
  const std::uint32_t slot = by_age_[place];
  const std::uint32_t lower = find_lower(blocks_of(slot), place);
  for (const Entry& entry : entries_) {
    if (entry.slot != slot) continue;
    ++context_.metrics.rows_coarsened;
    assign(entry.owner, lower);
  }
}

// A slot that has the staged row, unless that would leave fewer than `spare` free. Give it a user.
std::uint32_t Matrix::settle_staged(std::size_t spare) {
  const Bytes bytes = std::as_bytes(std::span(staged_));
  const std::uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
  if (const auto found = rows_by_key_.find(hash);
      found != rows_by_key_.end() &&
      std::memcmp(blocks_of(found->second).data(), bytes.data(), bytes.size()) == 0) {
    return found->second;
  }
  if (rows_.free.size() <= spare) return kNoSlot;
  const std::uint32_t slot = rows_.take();
  std::ranges::copy(staged_, blocks_of(slot).begin());
  for (const Translation& seen : translations_) ++highs_.users[seen.slot];
  contents_[slot] = {.hash = hash};
  rows_by_key_.emplace(hash, slot);
  by_age_.push_back(slot);
  return slot;
}

// Gives the owners the staged row, or a lower one.
void Matrix::place(std::span<const RowOwner> owners) {
  const std::uint32_t old = entries_[owners[0].worker].slot;
  const auto sharing = std::ranges::count_if(
      owners, [&](const RowOwner& owner) { return entries_[owner.worker].slot == old; });
  // A spare slot is lent to a row that frees another.
  const bool frees_one = old != kNoSlot && std::cmp_equal(rows_.users[old], sharing);
  std::uint32_t slot =
      settle_staged(frees_one ? 0 : std::min(kSpareSlots, 1 + rows_.users.size() / 8));
  if (slot == kNoSlot) {
    context_.metrics.rows_coarsened += owners.size();
    slot = find_lower(staged_, by_age_.size());
    if (slot == kNoSlot || (old != kNoSlot && !covers(blocks_of(slot), blocks_of(old)))) return;
  }
  for (const RowOwner& owner : owners) assign(owner, slot);
}

// The landmark's slot, with one more user.
std::uint32_t Matrix::hold_landmark(std::uint64_t name, const Row& row) {
  const auto found = rows_by_key_.find(name);
  std::uint32_t slot = found != rows_by_key_.end() ? found->second : kNoSlot;
  if (slot == kNoSlot || contents_[slot].name != name) {
    if (!stage(row)) return kNoSlot;
    if (rows_.free.empty() && !by_age_.empty()) evict_one();
    slot = settle_staged(0);
    if (slot == kNoSlot) return kNoSlot;
    erase_key(rows_by_key_, std::exchange(contents_[slot].name, name), slot);
    rows_by_key_[name] = slot;
  }
  ++rows_.users[slot];
  return slot;
}

// Gives the owner this landmark, unless its row has more somewhere.
bool Matrix::raise_to(const RowOwner& owner, std::uint32_t slot) {
  const std::uint32_t old = slot_of(owner);
  if (old != kNoSlot && contents_[old].covered_by != contents_[slot].name) {
    if (!covers(blocks_of(slot), blocks_of(old))) return false;
    contents_[old].covered_by = contents_[slot].name;
  }
  assign(owner, slot);
  return true;
}

void Matrix::store_landmark(std::span<const RowOwner> owners, std::uint64_t name, const Row& row) {
  for (const RowOwner& owner : owners) {
    prefetch(&entries_[owner.worker]);
    prefetch(&context_.view.row(owner.worker));
  }
  const std::uint32_t slot = hold_landmark(name, row);
  if (slot == kNoSlot) return store(owners, row);
  for (const RowOwner& owner : owners) {
    if (is_wanted(owner) && !raise_to(owner, slot)) store({&owner, 1}, row);
  }
  drop_row(slot);
}

void Matrix::store_floor(std::span<const RowOwner> owners, std::uint64_t name, const Row& row) {
  const std::uint32_t slot = hold_landmark(name, row);
  if (slot == kNoSlot) return;
  for (const RowOwner& owner : owners) {
    if (is_wanted(owner)) raise_to(owner, slot);
  }
  drop_row(slot);
}

void Matrix::store(std::span<const RowOwner> owners, const Row& row) {
  takers_.clear();
  std::ranges::copy_if(owners, std::back_inserter(takers_),
                       [&](const RowOwner& owner) { return is_wanted(owner); });
  if (row.blocks() == 0) {
    for (const RowOwner& owner : takers_) assign(owner, slot_of(owner));
    return;
  }
  if (!stage(row)) {
    // Old rows must let go of their highs, or no new row could ever come in.
    context_.metrics.rows_coarsened += takers_.size();
    for (const RowOwner& owner : takers_) assign(owner, kNoSlot);
    if (!stage(row)) return;
  }

  // Rows come by different ways, so the stored one may be ahead in some cells or in all.
  crossed_.clear();
  std::uint32_t covered = kNoSlot;
  std::erase_if(takers_, [&](const RowOwner& owner) {
    const std::uint32_t slot = slot_of(owner);
    if (slot == kNoSlot || slot == covered) return false;
    if (covers(blocks_of(slot), staged_)) {
      if (owner.own_event > entries_[owner.worker].owner.own_event) assign(owner, slot);
    } else if (covers(staged_, blocks_of(slot))) {
      covered = slot;
      return false;
    } else {
      crossed_.push_back(owner);
    }
    return true;
  });
  if (!takers_.empty()) place(takers_);
  for (const RowOwner& owner : crossed_) {
    load_slot(slot_of(owner), merged_);
    merged_.merge(row, context_.raised);
    if (stage(merged_)) place({&owner, 1});
  }
}

}  // namespace hearsay
