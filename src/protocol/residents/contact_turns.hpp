// Shares a port's pool of contacts among the channels that need one, where it has too few for all.
//
// What frees an incoming channel's contact is this worker, and an outgoing one's is its peer. So
// each way has a floor, or two full ports would wait for each other for ever. A contact that serves
// both ways counts for each. While a line stands still, holders that have had their turn start
// nothing new, and so come to rest.
#pragma once

#include "base/pool.hpp"
#include "protocol/residents/contacts.hpp"

namespace hearsay {

enum Way : std::uint8_t { kIncoming, kOutgoing };

class ContactTurns {
 public:
  // A recall turns runs away that would have been queued, so a line that moves needs none.
  static constexpr Time kLease = 500 * kMillisecond;

  struct Waiter {
    static constexpr std::size_t units = 1;
    StoredWorker peer = 0;
    MachineId machine = 0;  // Of an incoming channel's sender.
  };

  ContactTurns(Context& context, Contacts& contacts);
  void grow();

  // Whether the channel may start something new, and has a contact. Otherwise it is in line.
  bool take(Way way, WorkerId peer, MachineId machine = 0) {
    if (!contacts_.folds()) return contacts_.slot(peer) != 0 || contacts_.add(peer);
    const Holding& own = holding(way, peer);
    return (own.is_held && !is_recalled(own)) || take_or_wait(way, peer, machine);
  }
  // It has moved a message, so its turn may end.
  void note_used(Way way, WorkerId peer) {
    if (!contacts_.folds()) return;
    Holding& own = holding(way, peer);
    own.is_used = own.is_held;
    own.looks_offered = 0;
  }
  void wait(Way way, WorkerId peer, MachineId machine = 0);
  void give_back(Way way, WorkerId peer) {
    if (pool_.held(way) != 0 && std::exchange(holding(way, peer), {}).is_held)
      pool_.give_back(way, 1);
  }

  // Call in each look at a contact. `is_needed`: the channel could not do without it now. Returns
  // whether the channel still holds it.
  bool review(Way way, WorkerId peer, bool is_needed);
  [[nodiscard]] bool is_recalled(Way way, WorkerId peer) { return is_recalled(holding(way, peer)); }
  // Call after those looks, before any other can take what they have freed. Each waiter for which
  // `wants(way, peer)` is offered a contact.
  void serve(const std::function<bool(Way, WorkerId)>& wants);
  // Calls `tell(waiter)` for the senders that have been offered one since the last call. It returns
  // how long that one's message may take to come.
  template <class Tell>
  void tell_senders(Tell tell) {
    if (untold_.empty()) return;
    for (const Waiter& waiter : std::exchange(untold_, {})) {
      if (holding(kIncoming, waiter.peer).is_held) offer_for(kIncoming, waiter.peer, tell(waiter));
    }
  }

  [[nodiscard]] bool has_waiters() const { return pool_.has_waiters(); }
  [[nodiscard]] std::span<const Waiter> line(Way way) const { return pool_.line(way); }

 private:
  struct Holding {
    bool is_held : 1 = false;
    bool is_used : 1 = false;
    std::uint8_t looks_offered = 0;  // For so many more it is kept for a waiter that was served.
    Recall recall;
  };

  // An empty one, which must stay so, if there is no contact.
  Holding& holding(Way way, WorkerId peer) {
    const ContactSlot slot = contacts_.slot(peer);
    return holdings_[slot < holdings_.size() ? slot : 0][way];
  }
  // While the worker makes no calls no contact can be freed, so giving way would help nobody.
  [[nodiscard]] bool is_recalled(const Holding& own) const {
    return own.recall.is_due() && !contacts_.is_look_overdue();
  }
  bool take_or_wait(Way way, WorkerId peer, MachineId machine);
  bool hold(Way way, WorkerId peer);
  void offer_for(Way way, WorkerId peer, Time span);
  void follow_contacts();

  Context& context_;
  Contacts& contacts_;
  Pool<Waiter, 2> pool_;
  std::vector<std::array<Holding, 2>> holdings_{1};  // By slot.
  std::array<std::vector<bool>, 2> is_in_line_;
  std::vector<Waiter> untold_;
};

}  // namespace hearsay
