// Gives out the places for one mailbox's contacts, at the first message with each other worker.
//
// When places run short, those of retired workers are taken back. The worker may be paused just
// after looking one up, so a place is used again only once it has acknowledged a later version.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class Contacts {
 public:
  // Takes over the contacts that the mailbox holds.
  Contacts(const Context& context, const Mailbox& mailbox);
  Contacts(const Contacts&) = delete;
  Contacts& operator=(const Contacts&) = delete;

  // Finds contacts by this agent's own record of their places.
  [[nodiscard]] const Mailbox& mailbox() const { return mailbox_; }
  void grow() { slots_.resize(context_.columns); }
  // Allocates the memory for as many as the plan has.
  Result<> reserve(std::size_t count);

  // 0 if there is none.
  [[nodiscard]] ContactSlot slot(std::size_t worker) const { return slots_[worker]; }
  void expect_slot(std::size_t worker) const { prefetch_line(&slots_[worker]); }
  // By slot. `kNobody` for one that is not in use.
  [[nodiscard]] const std::vector<WorkerId>& owners() const { return owners_; }
  static constexpr WorkerId kNobody = 0xffff;
  [[nodiscard]] std::size_t reserved() const { return reserved_; }
  [[nodiscard]] bool is_retired(WorkerId worker) const;
  [[nodiscard]] bool is_forgotten(WorkerId worker) const;

  // Makes an empty contact for a worker that has none, also beyond the plan. False if the bounds or
  // the system have no memory for it.
  bool add(WorkerId worker);

  // Call each tick. Calls `release(worker)` for retired workers if places are short, which must say
  // whether nothing needs that contact any more.
  void take_back(bool worker_runs, const std::function<bool(WorkerId)>& release);

 private:
  [[nodiscard]] std::size_t in_use() const { return owners_.size() - free_.size(); }
  [[nodiscard]] std::atomic<ContactSlot>& shown(WorkerId worker) const {
    return mailbox_.groups[worker / kBlockCells].slots[worker % kBlockCells];
  }

  const Context& context_;
  Mailbox mailbox_;
  std::vector<ContactSlot> slots_;
  std::vector<WorkerId> owners_;
  std::vector<ContactSlot> free_;
  std::vector<ContactSlot> draining_;  // Until the worker has seen `version_`.
  std::size_t reserved_ = 0;
  std::uint32_t version_;
  Time look_at_ = 0;
};

// Makes `table[slot]` exist, with no more memory than the contacts have reserved.
template <class T>
void cover_slots(std::vector<T>& table, const Contacts& contacts) {
  table.reserve(contacts.reserved());
  table.resize(contacts.owners().size());
}

}  // namespace hearsay
