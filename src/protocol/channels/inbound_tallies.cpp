// The part of `Inbound` that answers for quiet channels by tallies.
#include "protocol/channels/inbound.hpp"

namespace hearsay {

void Inbound::list_tallied(ArrivedRun run, MachineId machine, Reader& in) {
  auto& runs = entry_for(owed_, machine).tallied;
  if (runs.size() == kMostTallied) return in.fail();
  run.set_due(context_.now + delay_for(machine));
  runs.push_back(run);
  sessions_.wake_for_channels(machine, context_.now + delay_for(machine));
}

void Inbound::on_tallied_run(const RunHeader& run, const Row* row, Session& session, Reader& in) {
  ArrivedRun arrived{.name = run.name};
  const Binding binding = run.binding;
  Resident* receiver = addressee(run.name, binding);
  const bool is_open = receiver != nullptr && receiver->reception(binding) == Reception::open;
  if (is_open) {
    arrived.letters = queue(*receiver, run, row, session, in);
    arrived.ordinal = static_cast<std::uint32_t>(receiver->inbox.state().last.letters);
  }
  if (arrived.letters == 0) address(session, run.name, run.binding);
  if (is_open && receiver->grants.has_waiters()) grant_room(*receiver);
  list_tallied(arrived, session.peer, in);
}

bool Inbound::is_last_of_its_channel(const ArrivedRun& run) const {
  const Resident* receiver = residents_.find(run.name.receiver);
  if (receiver == nullptr || run.letters == 0) return false;
  const Accepted accepted = receiver->mailbox.contact(run.name.sender).accepted.live();
  return static_cast<std::uint32_t>(accepted.letters) == run.ordinal;
}

// Only while it is the channel's last run, so that the contact has its marks.
bool Inbound::is_delivered(const ArrivedRun& run) const {
  const Resident* receiver = residents_.find(run.name.receiver);
  if (receiver == nullptr) return false;
  const Contact contact = receiver->mailbox.contact(run.name.sender);
  const Accepted accepted = contact.accepted.live();
  if (static_cast<std::uint32_t>(accepted.letters) != run.ordinal ||
      receiver->permit().binding != accepted.binding || contact.confirmed.load() != accepted.mark) {
    return false;
  }
  // After `confirmed`, so that it covers every gap below that.
  return receiver->mailbox.header->drops.any.load() == 0 ||
         contact.drops.last() <=
             Mark{accepted.mark.incarnation, accepted.mark.number - run.letters};
}

// A later run of the same channel has either done this already, or comes from a sender that no
// longer waits for this one, or from its successor on another machine. Then the sender will ask.
void Inbound::hand_over(const ArrivedRun& run, MachineId machine) {
  Resident* receiver = residents_.find(run.name.receiver);
  if (receiver == nullptr) return;
  const Accepted accepted = receiver->mailbox.contact(run.name.sender).accepted.live();
  if (static_cast<std::uint32_t>(accepted.letters) == run.ordinal &&
      receiver->contacts.slot(run.name.sender) != 0 &&
      receiver->correspondent(run.name.sender).binding <= accepted.binding) {
    follow(*receiver, run.name.sender, machine, accepted.binding);
  }
}

// A run that is not confirmed holds up the later ones, but only until it is due. One that its
// channel has moved past never will be confirmed here, and waiting for it would cost a frame.
void Inbound::put_tally(Session& session, Owed& owed) {
  Tally tally;
  for (const ArrivedRun& run : owed.tallied) {
    if (run.letters == 0 || !is_delivered(run)) {
      if (const Time left = run.due_in(context_.now); left != 0 && is_last_of_its_channel(run)) {
        sessions_.wake_for_channels(session.peer, context_.now + left);
        break;
      }
      if (run.letters != 0) hand_over(run, session.peer);
      tally.exceptions |= std::uint64_t{1} << tally.count;
    }
    ++tally.count;
  }
  if (tally.count == 0) return;
  owed.tallied.drop_first(tally.count);
  Buffer& out = session.small().out;
  put_record(out, Record::tally, [&] { tally.put(out); });
}

}  // namespace hearsay
