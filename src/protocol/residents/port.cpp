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
  const bool is_spared =
      track() == Track::reply || mailbox.header->spares_urgent.load() == permit_.incarnation;
  return is_spared ? Reception::open : of_worker;
}

bool Port::add_contact(WorkerId sender) {
  // The id's next owner may be ahead of this machine's record.
  const auto is_shut_out = [&] {
    return contacts.is_forgotten(sender) && context_.view.owner(sender).successors_first_moves == 0;
  };
  if (contacts.slot(sender) == 0 && (is_shut_out() || !contacts.add(sender))) return false;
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

// Whether the worker will write nothing more to the contact until another letter comes, and whoever
// has failures to learn of from it has had the time.
bool Port::is_at_rest(WorkerId worker) {
  const Contact contact = mailbox.contact(worker);
  const Reading read = contact.read.load();
  if (read.reader == permit_.incarnation && contact.confirmed.load() < read.mark) return false;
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
         contacts.is_crowded();
}

// Nobody reads the outcomes of a retired worker, so its messages need not have been settled.
bool Port::release_contact(WorkerId worker, bool is_retired) {
  if (!has_passed(mailbox.contact(worker)) || correspondent(worker).owed ||
      grants.room_of(worker) || (!is_retired && !is_at_rest(worker)) ||
      !outbox.release_channel(worker, is_retired)) {
    return false;
  }
  correspondent(worker) = {};
  awaits_status[worker] = false;
  gaps.forget(worker);
  return true;
}

void Port::take_back_contacts() {
  contacts.take_back(permit_.phase == Phase::running,
                     std::bind_front(&Port::release_contact, this));
}

}  // namespace hearsay
