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
      outbox(context, owner.testimony, contacts, turns, fresh) {
  outbox.set_abandoned(!permit_.hosted);
  if (!fresh && !has_queue()) inbox.restart(permit_.binding);
}

void Port::grow() {
  contacts.grow();
  turns.grow();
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

// For each way: whether the contact has failures that somebody should have more time to learn of.
std::array<bool, 2> Port::keeps_failures(WorkerId worker, const ContactMarks& marks) {
  const Contact contact = mailbox.contact(worker);
  const bool has_new_gap = contact.confirmed.load() < marks.accepted ||
                           contact.drops.last() > contact.drops.forgotten.live();
  const std::array<bool, 2> has_any{has_new_gap, marks.is_blurred != 0};
  if (has_any == std::array<bool, 2>{} || !meet(worker)) return has_any;
  Correspondent& other = correspondent(worker);
  const auto traffic = static_cast<std::uint16_t>((marks.letters + marks.settled.number) | 0x8000);
  const auto ticks = static_cast<std::uint16_t>(context_.now / kTick);
  if (std::exchange(other.traffic, traffic) != traffic) other.quiet_since = ticks;
  const bool must_go =
      static_cast<std::uint16_t>(ticks - other.quiet_since) * kTick >= kFailuresKeptFor &&
      contacts.is_crowded() && (marks.is_blurred == 0 || contacts.is_awaited());
  return must_go ? std::array<bool, 2>{} : has_any;
}

// The worker must have nothing more to write to the contact until another letter comes.
bool Port::release_contact(WorkerId worker, bool is_retired) {
  const Contact contact = mailbox.contact(worker);
  const bool has_account = grants.room_of(worker).has_value();
  // A sender that was told to try again must find its place still there.
  std::array<bool, 2> is_needed{(awaits_status[worker] && contacts.is_look_early()) ||
                                    has_account || !has_passed(contact) || has_in_hand(contact) ||
                                    correspondent(worker).owed,
                                outbox.channel(worker).bound()};
  bool has_claims = false;
  if (!is_needed[kIncoming] && !is_needed[kOutgoing] && !is_retired) {
    const ContactMarks marks = ContactMarks::of(contact, mailbox.reported(worker).load());
    is_needed = keeps_failures(worker, marks);
    // Claims about the sender's earlier incarnations rest on those readings.
    has_claims = track() != Track::reply && marks.lacks_earlier != 0 &&
                 marks.reader == permit_.incarnation && !contacts.is_crowded();
  }
  const bool receives = turns.review(kIncoming, worker, is_needed[kIncoming]);
  const bool sends = turns.review(kOutgoing, worker, is_needed[kOutgoing]);
  has_recalled_account_ |= has_account && turns.is_recalled(kIncoming, worker);
  if (receives || sends || has_claims || !outbox.release_channel(worker, is_retired)) return false;
  if (outbox.channel(worker).state.runs != 0) folded_.push_back(worker);
  correspondent(worker) = {};
  awaits_status[worker] = false;
  gaps.forget(worker);
  return true;
}

// So that the worker does not give up a request whose reply only lacks room.
void Port::show_waiting_replies() {
  if (contacts.is_awaited()) mailbox.port->contact_awaited_at.store(context_.now);
  const auto show = [&](WorkerId sender) {
    if (contacts.slot(sender) != 0) mailbox.contact(sender).reply_waited_at.store(context_.now);
  };
  grants.for_each_held_back(show);
  for (const ContactTurns::Waiter& waiter : turns.line(kIncoming)) show(waiter.peer);
}

void Port::tick() {
  gaps.trim();
  if (track() == Track::reply) show_waiting_replies();
}

std::size_t Port::tend_contacts() {
  contacts.allocate_more();
  const std::size_t looks =
      contacts.take_back(permit_, std::bind_front(&Port::release_contact, this));
  for (const WorkerId receiver : std::exchange(folded_, {})) outbox.follow_fold(receiver);
  // Their senders ask again, and then get places in line.
  if (std::vector<WorkerId> dropped; std::exchange(has_recalled_account_, false))
    grants.drop([&](WorkerId sender) { return turns.is_recalled(kIncoming, sender); }, dropped);
  turns.serve([&](Way way, WorkerId peer) {
    return way == kIncoming ? has_queue() && !contacts.is_shut_out(peer)
                            : outbox.channel(peer).open();
  });
  return looks;
}

}  // namespace hearsay
