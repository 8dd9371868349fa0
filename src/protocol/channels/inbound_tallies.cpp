// The part of `Inbound` that answers for quiet channels by tallies.
#include "protocol/channels/inbound.hpp"

namespace hearsay {
namespace {

// The run must be its channel's last, so that the contact has its marks.
bool is_delivered(const Port& receiver, const ArrivedRun& run) {
  const Contact contact = receiver.mailbox.contact(run.channel.name().sender);
  const Accepted accepted = contact.accepted.live();
  if (receiver.permit().binding != accepted.binding || contact.confirmed.load() != accepted.mark)
    return false;
  // After `confirmed`, so that it covers every gap below that.
  return receiver.mailbox.port->drops.any.load() == 0 ||
         contact.drops.last() <=
             Mark{accepted.mark.incarnation, accepted.mark.number - run.letters};
}

}  // namespace

void Inbound::list_tallied(ArrivedRun run, MachineId machine, Reader& in) {
  auto& runs = entry_for(owed_, machine).tallied;
  if (runs.size() == kMostTallied) return in.fail();
  run.set_due(context_.now + delay_for(machine));
  runs.push_back(run);
  sessions_.wake_for_channels(machine, context_.now + delay_for(machine));
}

// The wait may have begun after the message arrived, so what is already owed is hurried too.
void Inbound::on_awaiting(MachineId machine) {
  status_delay.note_awaited(context_.now);
  const Time delay = delay_for(machine);
  Owed& owed = entry_for(owed_, machine);
  for (ArrivedRun& run : owed.tallied)
    run.set_due(context_.now + std::min(delay, run.due_in(context_.now)));
  if (!owed.tallied.empty() || !owed.statuses.empty())
    sessions_.wake_for_channels(machine, context_.now + delay);
}

bool Inbound::hurry() {
  status_delay.hurry();
  bool owes = residents_.any_port([](const Port& one) { return one.mailbox.port->heard.any(); });
  for (std::size_t index = 0; index < owed_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    const Owed& owed = owed_[machine];
    if ((owed.tallied.empty() && owed.statuses.empty()) || !sessions_.has_route(machine)) continue;
    on_awaiting(machine);
    owes = true;
  }
  return owes;
}

void Inbound::on_tallied_run(const RunHeader& run, const CodedRow* row, Session& session,
                             Reader& in) {
  ArrivedRun arrived{.channel = run.name};
  const Binding binding = run.binding;
  Port* receiver = addressee(run.name, binding);
  const bool is_open = receiver != nullptr && receiver->reception(binding) == Reception::open;
  if (is_open) {
    arrived.letters = queue(*receiver, run, row, session, in);
    arrived.ordinal = static_cast<std::uint32_t>(receiver->inbox.state().last.letters);
  }
  if (arrived.letters == 0) address(session, run.name, run.binding);
  if (is_open && receiver->grants.has_waiters()) grant_room(*receiver);
  list_tallied(arrived, session.peer, in);
}

// Null unless all of the run was queued, and its channel has accepted nothing since. A later run
// has either made the channel's statuses follow it already, or comes from a sender that no longer
// waits for this one, or from its successor on another machine. Then the sender will ask.
Port* Inbound::receiver_if_last(const ArrivedRun& run) const {
  Port* receiver = residents_.receiver_of(run.channel.name());
  if (receiver == nullptr || run.letters == 0) return nullptr;
  const Accepted accepted = receiver->mailbox.contact(run.channel.name().sender).accepted.live();
  return static_cast<std::uint32_t>(accepted.letters) == run.ordinal ? receiver : nullptr;
}

// Leaves the channel's last run to statuses.
void Inbound::hand_over(Port& receiver, WorkerId sender, MachineId machine) {
  const Binding binding = receiver.mailbox.contact(sender).accepted.live().binding;
  if (receiver.contacts.slot(sender) != 0 && receiver.correspondent(sender).binding <= binding)
    follow(receiver, sender, machine, binding);
}

// A run that is not confirmed holds up the later ones, but only until it is due. One that its
// channel has moved past never will be confirmed here, and waiting for it would cost a frame.
void Inbound::put_tally(Session& session, Owed& owed) {
  Tally tally;
  const auto name_at = [&](std::size_t index) { return owed.tallied[index].channel.name(); };
  Lookahead ahead(
      owed.tallied.size(), [&](std::size_t index) { expect_slot(name_at(index)); },
      [&](std::size_t index) { expect_contact(name_at(index), false); });
  for (const ArrivedRun& run : owed.tallied) {
    ahead.advance();
    Port* receiver = receiver_if_last(run);
    if (receiver == nullptr || !is_delivered(*receiver, run)) {
      if (const Time left = run.due_in(context_.now); left != 0 && receiver != nullptr) {
        sessions_.wake_for_channels(session.peer, context_.now + left);
        break;
      }
      if (receiver != nullptr) hand_over(*receiver, run.channel.name().sender, session.peer);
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
