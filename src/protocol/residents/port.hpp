// One worker's channels on one track, both ways, as its agent sees them. A worker's ports share its
// life and its row, and nothing else: so no message can wait behind one of another track.
#pragma once

#include "protocol/messages/outcomes/gaps.hpp"
#include "protocol/residents/contact_turns.hpp"
#include "protocol/residents/inbox.hpp"
#include "protocol/residents/outbox.hpp"
#include "protocol/residents/reception.hpp"
#include "protocol/residents/room_grants.hpp"
#include "protocol/residents/sweeper.hpp"
#include "protocol/residents/worker_row.hpp"

namespace hearsay {

class Resident;

class Port {
 public:
  Port(Context& context, Resident& owner, const Mailbox& memory, bool fresh);
  void grow();

  [[nodiscard]] Track track() const { return mailbox.track; }
  [[nodiscard]] const Permit& permit() const { return permit_; }
  [[nodiscard]] Reception reception(Binding binding) const;
  [[nodiscard]] bool has_queue() const { return permit_.queue.phase != QueuePhase::ended; }
  [[nodiscard]] bool is_reading() const { return permit_.queue.phase == QueuePhase::read; }
  // Senders take `stopping` as final. While the ordinary track is open the queue may still be kept,
  // so until then this one only has no room.
  [[nodiscard]] bool has_urgent_stop() const {
    return track() == Track::urgent && is_reading() &&
           mailbox.header->urgent_stopping.load() == permit_.incarnation;
  }
  // Whether that reading's reader will settle nothing more.
  [[nodiscard]] bool is_past(const Reading& reading) const {
    return !is_reading() || reading.reader != permit_.incarnation;
  }

  // Makes a contact for a sender if there is none, and says whether there now is.
  bool meet(WorkerId sender) {
    const ContactSlot slot = contacts.slot(sender);
    return (slot != 0 && slot < correspondents_.size()) || add_contact(sender);
  }
  // The same for one that has messages for it. If it may send none now, it gets a place in line.
  bool let_in(WorkerId sender, MachineId machine) {
    if (!contacts.folds()) return meet(sender);
    return !contacts.is_shut_out(sender) && turns.take(kIncoming, sender, machine) && meet(sender);
  }
  // An empty one if there is no contact.
  [[nodiscard]] Correspondent& correspondent(WorkerId sender) {
    const ContactSlot slot = contacts.slot(sender);
    return slot < correspondents_.size() ? correspondents_[slot] : correspondents_[0];
  }
  // Call each tick.
  void tick();
  // Call about as often. Returns how many it looked at.
  std::size_t tend_contacts();

 private:
  bool add_contact(WorkerId sender);
  void show_waiting_replies();
  [[nodiscard]] bool has_passed(const Contact& contact) const;
  [[nodiscard]] bool has_in_hand(const Contact& contact) const;
  std::array<bool, 2> keeps_failures(WorkerId worker, const ContactMarks& marks);
  bool release_contact(WorkerId worker, bool is_retired);

  Context& context_;
  const Permit& permit_;
  std::vector<Correspondent> correspondents_{1};  // By slot.
  // These two only within `tend_contacts`.
  std::vector<WorkerId> folded_;
  bool has_recalled_account_ = false;

 public:
  Resident& resident;
  WorkerRow& row;
  const WorkerId id;
  Contacts contacts;
  ContactTurns turns{context_, contacts};
  const Mailbox mailbox;
  Inbox inbox;
  Sweeper sweeper;
  Gaps gaps;
  Outbox outbox;
  RoomGrants grants{context_.tuning.transport};
  // By sender: it waits for a status, so what the worker does with its messages must prompt one.
  std::vector<bool> awaits_status;
};

}  // namespace hearsay
