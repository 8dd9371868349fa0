// The part of `Inbound` that answers by tallies.
#include "protocol/messages/channels/inbound.hpp"

namespace hearsay {
namespace {

enum class RunState : std::uint8_t {
  delivered,
  unconfirmed,
  needs_status,
  // It was not all queued, or its channel has moved on to another queue. So its sender has been
  // told, or no longer waits for it, or will ask.
  told,
};

RunState state_of(const Port& receiver, const ArrivedRun& run) {
  const WorkerId sender = run.channel.name().sender;
  // The usual case. The contact is a line that the worker's core has just written.
  if (receiver.inbox.has_confirmed(run.serial, run.letters) && !receiver.awaits_status[sender])
    return RunState::delivered;
  const Contact contact = receiver.mailbox.contact(sender);
  const Accepted accepted = contact.accepted.live();
  const std::uint32_t later = static_cast<std::uint32_t>(accepted.letters) - run.ordinal;
  if (later != 0 && later >= accepted.of_binding) return RunState::told;
  // While statuses follow a channel, its sender may lack the outcomes of earlier runs.
  if (receiver.awaits_status[sender] || receiver.permit().binding != accepted.binding)
    return RunState::needs_status;
  // Marks can have gaps, so the run may have ended before this, but not after.
  const Mark last{accepted.mark.incarnation,
                  accepted.mark.number - std::min<std::uint64_t>(accepted.mark.number, later)};
  if (contact.confirmed.load() < last) return RunState::unconfirmed;
  // After `confirmed`, so that it covers every gap below that.
  const Mark before = later == 0 ? Mark{last.incarnation, last.number - run.letters} : Mark{};
  const bool is_whole =
      receiver.mailbox.port->drops.any.load() == 0 || contact.drops.last() <= before;
  return is_whole ? RunState::delivered : RunState::needs_status;
}

}  // namespace

void Inbound::list_tallied(ArrivedRun run, MachineId machine, Reader& in) {
  auto& runs = entry_for(owed_, machine).tallied;
  if (run.letters == 0 && !runs.empty() && runs.back().letters == 0) {
    if (++runs.back().ordinal == kMostTallied) in.fail();
    return;
  }
  // Statuses cost more, and readers are slow to confirm just when CPU is short.
  const TransportTuning& tuning = context_.tuning.transport;
  const bool is_patient = context_.policy.pressure >= tuning.gathering_pressure &&
                          delay_for(machine) >= tuning.ack_delay;
  // A reader is woken only as the turn ends, and `now` is as it began.
  const Turn& turn = context_.turn;
  const Time patience = turn.is_behind(context_.now) ? tuning.keep_up_time + 6 * turn.slice()
                        : is_patient                 ? tuning.keep_up_time
                                                     : 0;
  run.set_due(context_.now + std::max(delay_for(machine), patience));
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

// After the usual delay of a status, one more such delay adds little to the sender's wait.
void Inbound::on_flushing(MachineId machine) {
  std::erase_if(flushes_, [&](const auto& flush) { return flush.first == machine; });
  flushes_.emplace_back(machine, context_.now + sessions_.timing().ack_delay(false));
  sessions_.wake_for_channels(machine, context_.now);
}

void Inbound::answer_flushes() {
  std::erase_if(flushes_, [&](const auto& flush) { return flush.second < context_.now; });
  if (!std::exchange(heard_in_turn_, false)) return;
  for (const auto& [machine, until] : flushes_) sessions_.wake_for_channels(machine, context_.now);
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
  Port* receiver = addressee(session.peer, run.name, binding);
  const bool is_open = receiver != nullptr && receiver->reception(binding) == Reception::open;
  if (is_open) {
    const std::uint32_t letters = queue(*receiver, run, row, session, in);
    if (letters != 0 &&
        entry_for(owed_, session.peer).tallied.size() <
            tallied_share(context_.plan.stream_bytes, context_.fleet.machines.size())) {
      arrived.letters = letters;
      arrived.serial = receiver->inbox.serial();
      arrived.ordinal = static_cast<std::uint32_t>(receiver->inbox.state().last.letters);
    }
  }
  if (arrived.letters == 0) address(session, run.name, run.binding);
  if (is_open && receiver->grants.has_waiters()) grant_room(*receiver);
  list_tallied(arrived, session.peer, in);
}

// Leaves the channel to statuses, until all of it is confirmed.
void Inbound::hand_over(Port& receiver, WorkerId sender, MachineId machine) {
  const Binding binding = receiver.mailbox.contact(sender).accepted.live().binding;
  if (receiver.contacts.slot(sender) != 0 && receiver.correspondent(sender).binding <= binding)
    follow(receiver, sender, machine, binding);
}

bool Inbound::needs_contact(const ArrivedRun& run) const {
  const Port* receiver = residents_.receiver_of(run.channel.name());
  return receiver != nullptr && !receiver->inbox.has_confirmed(run.serial, run.letters);
}

// A run that is not confirmed holds up the later ones, but only until it is due.
void Inbound::put_tally(Session& session, Owed& owed) {
  Tally tally;
  Lookahead ahead(owed.tallied.size(), [&](std::size_t index) {
    const ArrivedRun& run = owed.tallied[index];
    if (needs_contact(run)) expect_contact(run.channel.name(), false);
  });
  std::size_t done = 0;
  for (; done < owed.tallied.size(); ++done) {
    ahead.advance();
    const ArrivedRun& run = owed.tallied[done];
    Port* receiver = run.letters != 0 ? residents_.receiver_of(run.channel.name()) : nullptr;
    const RunState state = receiver != nullptr ? state_of(*receiver, run) : RunState::told;
    if (state == RunState::unconfirmed && run.due_in(context_.now) != 0) {
      const Time left = std::min(run.due_in(context_.now), delay_for(session.peer));
      sessions_.wake_for_channels(session.peer, context_.now + left);
      break;
    }
    if (state != RunState::delivered && state != RunState::told)
      hand_over(*receiver, run.channel.name().sender, session.peer);
    tally.add(state == RunState::delivered);
    for (std::uint32_t more = run.letters == 0 ? run.ordinal : 0; more != 0; --more)
      tally.add(false);
  }
  if (done == 0) return;
  owed.tallied.drop_first(done);
  Buffer& out = session.small().out;
  put_record(out, Record::tally, [&] { tally.put(out); });
}

}  // namespace hearsay
