#include "protocol/residents/port.hpp"

#include "protocol/residents/resident.hpp"

namespace hearsay {
namespace {

constexpr Time kFailuresKeptFor = 2 * kSecond;

}  // namespace

Port::Port(Context& context, Resident& owner, const Mailbox& memory, bool fresh)
    : context_(context),
      permit_(owner.permit()),
      resident(owner),
      row(owner.row),
      id(owner.id),
      contacts(context, memory),
      mailbox(contacts.mailbox()),
      inbox(context, mailbox, permit_),
      sweeper(context, mailbox, inbox),
      gaps(context, mailbox),
      outbox(context, owner.testimony, contacts, fresh) {
  outbox.set_abandoned(!permit_.hosted);
  if (!fresh && !has_queue()) inbox.restart(permit_.binding);
}

void Port::grow() {
  contacts.grow();
  outbox.grow();
  awaits_status.resize(context_.columns);
}

// A worker that drains may still make requests, and may choose to go on serving them.
Reception Port::reception(Binding binding) const {
  const Reception of_worker = resident.reception(binding);
  if (of_worker != Reception::stopping || track() == Track::ordinary) return of_worker;
  return has_urgent_stop() ? of_worker : Reception::open;
}

bool Port::add_contact(WorkerId sender) {
  if (contacts.slot(sender) == 0 && (contacts.is_shut_out(sender) || !contacts.add(sender)))
    return false;
  mailbox.note_use();
  cover_slots(correspondents_, contacts);
  return true;
}

// Whether no letter of that sender is left to be handed over.
bool Port::has_passed(const Contact& contact) const {
  const Accepted accepted = contact.accepted.live();
  return contact.read.load().mark >= accepted.mark || accepted.binding < permit_.binding ||
         inbox.letters_left() == 0 || contact.drops.skipped.load().mark >= accepted.mark;
}

// Whether the last reader has yet to settle a message that only this contact tells a successor of.
bool Port::has_in_hand(const Contact& contact) const {
  const Reading read = contact.read.load();
  return read.reader == permit_.incarnation && contact.confirmed.load() < read.mark;
}

// Whether whoever has failures to learn of from the contact has had the time.
bool Port::is_at_rest(WorkerId worker) {
  const Contact contact = mailbox.contact(worker);
  const Reading read = contact.read.load();
  const ContactMarks marks = ContactMarks::of(contact, mailbox.reported(worker).load());
  // Claims about the sender's earlier incarnations rest on those readings.
  if (track() == Track::ordinary && marks.lacks_earlier != 0 &&
      read.reader == permit_.incarnation && !contacts.is_crowded())
    return false;
  const Mark forgotten = contact.drops.forgotten.live();
  const bool has_new_gap =
      contact.confirmed.load() < marks.accepted || contact.drops.last() > forgotten;
  if (!has_new_gap && marks.is_blurred == 0) return true;
  if (!meet(worker)) return false;
  Correspondent& other = correspondent(worker);
  const auto traffic = static_cast<std::uint16_t>((marks.letters + marks.settled.number) | 0x8000);
  const auto ticks = static_cast<std::uint16_t>(context_.now / kTick);
  if (std::exchange(other.traffic, traffic) != traffic) other.quiet_since = ticks;
  return static_cast<std::uint16_t>(ticks - other.quiet_since) * kTick >= kFailuresKeptFor &&
         contacts.is_crowded() && (marks.is_blurred == 0 || contacts.is_awaited());
}

// The worker must have nothing more to write to the contact until another letter comes.
bool Port::release_contact(WorkerId worker, bool is_retired) {
  // A sender that was told to try again must find its place still there.
  if (awaits_status[worker] && contacts.is_look_early()) return false;
  if (!has_passed(mailbox.contact(worker)) || has_in_hand(mailbox.contact(worker)) ||
      correspondent(worker).owed || grants.room_of(worker) ||
      (!is_retired && !is_at_rest(worker)) || !outbox.release_channel(worker, is_retired)) {
    return false;
  }
  correspondent(worker) = {};
  awaits_status[worker] = false;
  gaps.forget(worker);
  return true;
}

// So that the worker does not give up a request whose reply only lacks room.
void Port::show_waiting_replies() {
  if (contacts.is_awaited()) mailbox.port->contact_awaited_at.store(context_.now);
  grants.for_each_held_back([&](WorkerId sender) {
    if (contacts.slot(sender) != 0) mailbox.contact(sender).reply_waited_at.store(context_.now);
  });
}

void Port::tick() {
  gaps.trim();
  if (track() == Track::reply) show_waiting_replies();
}

std::size_t Port::tend_contacts() {
  contacts.allocate_more();
  return contacts.take_back(permit_, std::bind_front(&Port::release_contact, this));
}

}  // namespace hearsay
