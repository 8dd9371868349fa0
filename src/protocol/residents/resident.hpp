// A worker of this machine as its agent sees it, through all of its incarnations.
#pragma once

#include "protocol/outcomes/gaps.hpp"
#include "protocol/residents/contacts.hpp"
#include "protocol/residents/inbox.hpp"
#include "protocol/residents/outbox.hpp"
#include "protocol/residents/reception.hpp"
#include "protocol/residents/room_grants.hpp"
#include "protocol/residents/sweeper.hpp"
#include "protocol/residents/worker_row.hpp"

namespace hearsay {

// How far the agent has taken in what a worker holds and publishes.
struct SeenState {
  std::optional<std::uint64_t> changes;  // Empty until this agent has looked at every hold.
  std::array<Stamp, 2> taken;            // From each buffer.
  Stamp untaken;                         // The newest version that found no room in the store.
  Impasse trouble;  // For health reports: what has held up its saves for seconds.
  Time troubled_since = kEndOfTime;
};

class Resident {
 public:
  Resident(Context& context, const Mailbox& memory, Latch<Permit>& latch, bool fresh);
  void grow();

  // Takes in the worker's own events, and calls `on_raise(column)` for what its queries taught it.
  template <class OnRaise>
  void absorb(OnRaise on_raise) {
    if (const Stamp own = mailbox.header->stamp.load();
        own.incarnation == permit_.incarnation && own != std::exchange(absorbed_, own)) {
      row.raise(id, own);
    }
    mailbox.drain(mailbox.header->learnt, &IdGroup::newly_learnt, context_.columns,
                  [&](std::size_t column) {
                    if (absorb_learnt(column)) on_raise(static_cast<WorkerId>(column));
                  });
  }

  // Ends and starts incarnations and queues. `look_for_death` costs a system call if the worker is
  // idle. Returns whether the permit or the reception changed.
  bool follow_life(bool look_for_death);
  // Whether `follow_life` has something new to see.
  [[nodiscard]] bool life_changed() const;
  // The fleet no longer puts the worker here. What it sent is still delivered.
  void evict();
  void host(std::uint16_t moves);
  // It has moved here, but may still be open on `holder`.
  void hold(std::uint16_t moves, MachineId holder);
  void end_hold();
  // It may not start while the file of `lister` has a later move.
  void dispute(std::optional<MachineId> lister);
  // Leaves the next agent word of a move that is not in the fleet file. Says whether that is new.
  bool note_moves(std::uint16_t moves);
  [[nodiscard]] bool wants_new_range() const;
  // Whether the worker has heard of a later incarnation of itself, from an era up to `floor`
  // that this copy of the machine never had.
  [[nodiscard]] bool knows_of_clone(std::uint64_t floor) const;

  [[nodiscard]] const Permit& permit() const { return permit_; }
  [[nodiscard]] Reception reception(Binding binding) const;
  [[nodiscard]] bool has_queue() const { return permit_.queue.phase != QueuePhase::ended; }
  [[nodiscard]] bool is_reading() const { return permit_.queue.phase == QueuePhase::read; }
  // Whether that reading's reader will settle nothing more.
  [[nodiscard]] bool is_past(const Reading& reading) const {
    return !is_reading() || reading.reader != permit_.incarnation;
  }
  [[nodiscard]] Life life() const;
  // Until when the worker has said that it is busy, or 0 if it is not.
  [[nodiscard]] Time busy_until() const;
  // The clock is about to be moved on for a pause. The worker has had none of that time.
  void prolong_busy(Time missed) {
    Time until = mailbox.header->busy_until.load();
    if (until > context_.now && until < kEndOfTime / 2)
      mailbox.header->busy_until.compare_exchange_strong(until, until + missed);
  }
  // One that was evicted before it ever started is another machine's to report.
  [[nodiscard]] bool is_reported_here() const { return permit_.hosted || permit_.incarnation != 0; }

  // Makes a contact for a sender if there is none, and says whether there now is.
  bool meet(WorkerId sender) {
    const ContactSlot slot = contacts.slot(sender);
    return (slot != 0 && slot < correspondents_.size()) || add_contact(sender);
  }
  // An empty one if there is no contact.
  [[nodiscard]] Correspondent& correspondent(WorkerId sender) {
    const ContactSlot slot = contacts.slot(sender);
    return slot < correspondents_.size() ? correspondents_[slot] : correspondents_[0];
  }
  // Call each tick.
  void take_back_contacts();

  void wake_for(std::uint32_t reasons) { wake_reasons_ |= reasons; }
  // Wakes the worker if it waits for anything that has happened, unless its own timer will within
  // `slack`.
  void wake(Time slack = 0);

  const WorkerId id;
  Contacts contacts;
  const Mailbox mailbox;
  WorkerRow row;
  Inbox inbox;
  Sweeper sweeper;
  Gaps gaps;
  Outbox outbox;
  Trail trail;
  // By sender: it waits for a status, so what the worker does with its messages must prompt one.
  std::vector<bool> awaits_status;
  Time evicted_at = 0;
  // Kept by `SlowMessages`.
  double lately_read = 0;
  SlownessRecord slowness;
  // Kept by `Publications`.
  SeenState seen;

 private:
  bool add_contact(WorkerId sender);
  [[nodiscard]] bool has_passed(const Contact& contact) const;
  bool is_at_rest(WorkerId worker);
  bool release_contact(WorkerId worker, bool is_retired);
  bool absorb_learnt(std::size_t column);
  [[nodiscard]] std::optional<std::uint64_t> draw_number() const;
  void take_number(Incarnation number);
  void end(Phase phase);
  bool start(std::uint64_t request);
  void save_permit();
  void leave_queue();
  void save_queue();
  void end_queue();
  void take_queue(Role role);
  // What has waited since then has had its grace.
  [[nodiscard]] Time grace_over_for() const;
  [[nodiscard]] bool awaits_successor() const {
    return permit_.queue.phase == QueuePhase::kept && permit_.queue.left_at > grace_over_for();
  }
  void fail_overdue_letters();

  Context& context_;
  Latch<Permit>& latch_;
  Permit permit_;
  std::vector<Correspondent> correspondents_{1};  // By slot.
  Stamp absorbed_;
  bool stopping_ = false;
  std::uint64_t request_seen_;
  Time alive_at_ = 0;
  Time seen_at_ = 0;  // When its process was last known to exist.
  std::uint32_t wake_reasons_ = 0;

 public:
  RoomGrants grants{context_.tuning.transport};
};

}  // namespace hearsay
