// Gives out the places for one mailbox's contacts, at the first message with each other worker.
//
// When places run short, those of retired workers are taken back. From then on, all that their
// column's retired owners sent counts as accepted, so none of it can come twice or late.
//
// If the plan has too few places for all, contacts at rest are folded too, and unfolded at their
// next message. The worker may be paused just after looking a place up, so that is used again only
// once it has acknowledged a later version, or no process has the mailbox. A full pool borrows
// what the plan has to lend. A side track's few places grow while the bounds have room. Whose turn
// it is for one is up to `ContactTurns`.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class Contacts {
 public:
  // Takes over the contacts that the mailbox holds.
  Contacts(Context& context, const Mailbox& mailbox);
  Contacts(const Contacts&) = delete;
  Contacts& operator=(const Contacts&) = delete;

  // Finds contacts by this agent's own record of their places.
  [[nodiscard]] const Mailbox& mailbox() const { return mailbox_; }
  void grow() { slots_.resize(context_.columns); }
  // Allocates the memory for as many as the plan has. If they fold, any beyond those are given
  // back.
  Result<> reserve(std::size_t count, bool folds);
  // A machine of many workers starts with only a part of that. Call this each tick for the rest.
  void allocate_more();
  [[nodiscard]] bool is_all_allocated() const { return reserved_ >= planned_; }
  // Each side track may grow into what the other leaves of its share.
  void share_with(const Contacts& other) { sibling_ = &other; }

  // 0 if there is none.
  [[nodiscard]] ContactSlot slot(std::size_t worker) const {
    return slots_[worker] != kContactFolded ? slots_[worker] : 0;
  }
  void expect_slot(std::size_t worker) const { prefetch_line(&slots_[worker]); }
  // The next hint, for what `add` would need. Returns the slot that the worker has, or may get.
  [[nodiscard]] std::size_t expect_contact(WorkerId worker) const {
    if (slot(worker) != 0) return slots_[worker];
    prefetch_to_write(&shown(worker), 1);
    if (slots_[worker] == kContactFolded) prefetch(&mailbox_.marks[worker]);
    return free_.empty() ? owners_.size() : free_.back();
  }
  // By slot. `kNobody` for one that is not in use.
  [[nodiscard]] const std::vector<StoredWorker>& owners() const { return owners_; }
  static constexpr WorkerId kNobody = 0xffff;
  [[nodiscard]] bool has_marks() const { return marked_ != 0; }
  [[nodiscard]] bool folds() const { return folds_; }
  [[nodiscard]] std::size_t planned() const { return planned_; }
  [[nodiscard]] std::size_t reserved() const { return reserved_; }
  // Of those, the ones beyond its pool.
  [[nodiscard]] std::size_t lent() const {
    return folds_ ? std::max(reserved_, planned_) - planned_ : 0;
  }
  [[nodiscard]] bool is_retired(WorkerId worker) const;
  [[nodiscard]] bool is_forgotten(WorkerId worker) const;
  // Forgotten, and with no next owner to come. One could be ahead of this machine's record.
  [[nodiscard]] bool is_shut_out(WorkerId worker) const {
    return is_forgotten(worker) && context_.view.owner(worker).successors_first == 0;
  }
  // Use this, and not the contact, unless the worker is known to have a place.
  [[nodiscard]] Accepted accepted_from(WorkerId worker) const;

  // Gives a place to the contact of a worker that has none, also beyond the plan. False if the
  // bounds or the system have no memory for it.
  bool add(WorkerId worker);
  // How many contacts it is sure of places for. `extend` raises that, if the bounds have room.
  [[nodiscard]] std::size_t capacity() const {
    return std::max<std::size_t>({reserved_, planned_, 1}) - 1;
  }
  bool extend() { return capacity() + 1 < most() && allocate_beyond(capacity() + 1); }
  // It then gives back no places that would leave a lower capacity.
  void keep(std::size_t spoken_for) { spoken_for_ = spoken_for; }

  // Whether so few places are left that a contact must make way even if it loses something by that.
  [[nodiscard]] bool is_crowded() const {
    return folds_ && (is_awaited() || 4 * in_use() > 3 * (can_grow() ? most() : planned_));
  }
  // Whether places go so fast that `take_back` cannot wait for its usual turn. The places that were
  // given out pay for such a look, so it needs no rest.
  [[nodiscard]] bool is_pressed() const {
    return folds_ && 2 * in_use() > planned_ && 4 * added_ >= std::max(planned_, in_use());
  }
  // During such a look.
  [[nodiscard]] bool is_look_early() const { return context_.now < look_at_; }
  [[nodiscard]] bool is_look_overdue() const { return context_.now > look_at_ + kSecond; }
  // Whether a channel has lately found no place.
  [[nodiscard]] bool is_awaited() const { return context_.now < awaited_until_; }
  void note_awaited();
  // The most channels that may be open: one for each contact, and those that have yet to need one.
  [[nodiscard]] std::size_t most_channels() const {
    return folds_ ? planned_ + (can_grow() ? reserved_ : planned_) : most();
  }

  // Call each tick. If places are short, it calls `release(worker, is_retired)` for those that
  // could go, which must say whether nothing needs that place any more. Returns how many it looked
  // at.
  std::size_t take_back(const Permit& permit, const std::function<bool(WorkerId, bool)>& release);

 private:
  [[nodiscard]] bool was_taken_back(WorkerId worker) const {
    return slots_[worker] == 0 && shown(worker).load() == kContactForgotten;
  }
  [[nodiscard]] Accepted floor_of(WorkerId worker) const;
  Result<> allocate(std::size_t count);
  Result<> allocate_beyond(std::size_t slot);
  bool allocate_marks();
  void free_drained();
  bool take_over_from_worker(WorkerId worker);
  [[nodiscard]] bool can_grow() const { return sibling_ != nullptr; }
  [[nodiscard]] std::size_t most() const;
  // A place for each id, and one that it has left and that still drains.
  [[nodiscard]] std::size_t most_needed() const {
    return std::min(2 * (context_.columns + 1), places());
  }
  [[nodiscard]] std::size_t places() const { return mailbox_.geometry.contact_slots; }
  [[nodiscard]] std::size_t in_use() const { return owners_.size() - free_.size(); }
  [[nodiscard]] std::atomic<ContactSlot>& shown(WorkerId worker) const {
    return mailbox_.peers(worker).slots[worker % kBlockCells];
  }

  Context& context_;
  Mailbox mailbox_;
  std::vector<ContactSlot> slots_;  // Or `kContactFolded`.
  std::vector<StoredWorker> owners_;
  std::vector<ContactSlot> free_;
  std::vector<ContactSlot> draining_;  // Until the worker has seen `version_`.
  const Contacts* sibling_ = nullptr;
  std::size_t reserved_ = 0;
  std::size_t planned_ = 0;
  std::size_t spoken_for_ = 0;
  std::size_t added_ = 0;   // Since the last look.
  std::size_t marked_ = 0;  // The ids whose marks are allocated.
  bool folds_ = false;
  std::uint32_t version_;
  Time look_at_ = 0;
  Time awaited_until_ = 0;
};

// Makes `table[slot]` exist, with no more memory than the contacts have reserved.
template <class T>
void cover_slots(std::vector<T>& table, const Contacts& contacts) {
  if (table.capacity() > contacts.reserved()) table.shrink_to_fit();
  table.reserve(contacts.reserved());
  table.resize(contacts.owners().size());
}

}  // namespace hearsay
