#include "protocol/messages/outcomes/fates.hpp"

namespace hearsay {
namespace {

// These bound an agent's memory. What does not fit is asked for again.
constexpr std::size_t kMostRuns = 256;
constexpr std::size_t kMostFateAnswers = 64;
constexpr std::size_t kMostFateAsks = 1024;

}  // namespace

// The worker runs meanwhile, so the order of the loads matters. Whatever was dropped by the first,
// and lies beyond the reading that a later one finds, was never handed over. Every gap before that
// reading was logged before it, and every rejection before `confirmed` passed it.
std::vector<FateRun> fates_after(Port& receiver, WorkerId sender, Mark settled, bool has_ended) {
  const Contact& contact = receiver.mailbox.contact(sender);
  const Mark dropped =
      std::min(std::max(contact.drops.last(), receiver.sweeper.expired_through(sender, settled)),
               contact.accepted.load().mark);
  const Mark confirmed = contact.confirmed.load();
  const Reading reading = contact.read.load();
  const Mark read =
      has_ended || !receiver.is_reading() ? reading.mark : receiver.inbox.handed_over(sender);
  std::vector<FateRange> gaps = receiver.gaps.after(sender, settled, kMostRuns / 2);
  const bool is_all = gaps.size() < kMostRuns / 2;
  if (const Unlogged unlogged = contact.drops.unlogged.load();
      unlogged.through > settled && (is_all || unlogged.after() <= gaps.back().after)) {
    gaps.insert(std::ranges::lower_bound(gaps, unlogged.after(), {}, &FateRange::after),
                {unlogged.after(), unlogged.through, sender, Fate::unknown});
  }
  // What was left unsettled may span messages that were dropped, and those keep their fate.
  Mark unknown_through;
  const bool is_final = has_ended || receiver.is_past(reading);
  const ConfirmedRuns::List out_of_turn =
      receiver.mailbox.confirmed_ahead(sender, settled, is_final ? reading.mark : Mark{});
  std::erase_if(gaps, [&](const FateRange& gap) { return gap.after >= read; });
  for (FateRange& gap : gaps) gap.through = std::min(gap.through, read);
  if (is_all && dropped > read) gaps.push_back({read, dropped, sender, Fate::not_delivered});

  std::vector<FateRun> runs;
  const auto add = [&](Mark last, Fate fate) {
    if (last > settled) runs.push_back({settled = last, fate});
  };
  // Returns whether all of them have a fate.
  const auto add_handed_over = [&](Mark last) {
    add(std::min(unknown_through, last), Fate::unknown);
    add(std::min(confirmed, last), Fate::delivered);
    for (const ConfirmedRun& run : out_of_turn) {
      add(std::min(run.after(), last), Fate::unknown);
      add(std::min(run.through, last), Fate::delivered);
    }
    if (is_final) add(std::min(reading.mark, last), Fate::unknown);
    return settled >= last;
  };
  add(contact.drops.forgotten.live(), Fate::unknown);
  // Only a sender that has lost its records asks about what was read of an earlier queue.
  if (!has_ended && reading.reader < receiver.permit().binding) add(reading.mark, Fate::unknown);
  for (const FateRange& gap : gaps) {
    if (runs.size() + 8 + 2 * out_of_turn.size() > kMostRuns || !add_handed_over(gap.after))
      return runs;
    if (gap.fate == Fate::unknown) {
      unknown_through = std::max(unknown_through, gap.through);
    } else {
      add(gap.through, gap.fate);
    }
  }
  if (!is_all) return runs;
  add(std::min(unknown_through, read), Fate::unknown);
  // The agent may have voided letters that the worker had just taken.
  add_handed_over(std::min(dropped, read));
  if (receiver.is_past(reading)) add_handed_over(reading.mark);
  return runs;
}

void Fates::on_asks(Session& session, Reader& in) {
  while (!in.empty()) {
    const ChannelName name = ChannelName::take(in);
    const auto binding = in.fixed<Binding>();
    const auto settled = in.fixed<Mark>();
    const Mark expired = take_mark(in, settled);
    Port* receiver = residents_.receiver_of(name);
    if (!in.ok() || receiver == nullptr || name.sender >= context_.columns ||
        receiver->contacts.is_forgotten(name.sender))
      continue;
    Lane& lane = session.lane_for(name.track);
    const Accepted accepted = receiver->contacts.accepted_from(name.sender);
    const Reception reception = receiver->reception(binding);
    if (accepted.binding > binding || reception == Reception::forgotten || !session.has_room(lane))
      continue;
    receiver->sweeper.note_settled(name.sender, settled);
    std::vector<FateRun> runs;
    if (accepted.binding == binding)
      runs = fates_after(*receiver, name.sender, settled, reception == Reception::ended);
    // They had expired before this was asked, so a copy that is still on its way will be dropped.
    if (accepted.mark <= settled && expired > settled) runs = {{expired, Fate::not_delivered}};
    if (runs.empty()) continue;
    put_record(lane.out, Record::fates, [&] {
      name.put(lane.out);
      lane.out.fixed(binding);
      Mark before = accepted.mark;
      lane.out.fixed(before);
      put_readers(lane.out, name.track,
                  Readership::of(receiver->mailbox.contact(name.sender).read.load()), before);
      for (const FateRun& run : runs) {
        put_mark(lane.out, run.last, std::exchange(before, run.last));
        lane.out.byte(static_cast<unsigned>(run.fate));
      }
    });
    sessions_.wake(session.peer, context_.now);
  }
}

void Fates::ask(ChannelName name, MachineId machine) {
  if (std::ranges::count(answers_, name, &Answer::name) == 0) open_ask(name, machine);
}

void Fates::open_ask(ChannelName name, MachineId machine) {
  if (sessions_.has_route(machine) && requests_.has_room(kind_, machine, kMostFateAsks))
    requests_.open(kind_, {machine, key_of(name)}, context_.now + kSecond);
}

// Nothing waits for the answer, since there may be none yet. A later status prompts another try.
Requester::Written Fates::write(const Request& request, Session& session) {
  const ChannelName name = channel_of(request);
  Port* sender = residents_.sender_of(name);
  if (sender == nullptr) return Written::finished;
  const SendState state = sender->outbox.state_of(name.receiver);
  if (state.machine != session.peer) return Written::finished;
  Lane& lane = session.lane_for(name.track);
  if (!session.has_room(lane)) return Written::no_room;
  const Mark expired = sender->outbox.last_expired(sender->outbox.channel(name.receiver));
  Buffer& out = lane.out;
  put_record(out, Record::fate_asks, [&] {
    name.put(out);
    out.fixed(state.binding);
    out.fixed(state.settled);
    put_mark(out, std::clamp(expired, state.settled, state.left), state.settled);
  });
  return Written::finished;
}

void Fates::on_fates(MachineId machine, Reader& in) {
  Answer answer{.name = ChannelName::take(in), .binding = in.fixed<Binding>()};
  answer.accepted = in.fixed<Mark>();
  answer.readers = take_readers(in, answer.name.track, answer.accepted);
  Mark highest = answer.accepted;
  for (Mark last = answer.accepted; !in.empty() && answer.runs.size() < kMostRuns;) {
    last = take_mark(in, last);
    answer.runs.push_back({last, static_cast<Fate>(in.below(3))});
    if (last > answer.accepted && answer.runs.back().fate != Fate::not_delivered) in.fail();
    highest = std::max(highest, last);
  }
  Port* sender = residents_.sender_of(answer.name);
  if (!in.ok() || sender == nullptr || answer.name.receiver >= context_.columns) return;
  const SendState& state = sender->outbox.channel(answer.name.receiver).state;
  // Past `left`, a successor of this sender on another machine has overtaken it.
  if (state.machine != machine || highest > state.left) return;
  std::erase_if(answers_, [&](const Answer& other) { return other.name == answer.name; });
  // The oldest gives way, so that senders which read no outcomes hold up no others.
  if (answers_.size() == kMostFateAnswers) answers_.erase(answers_.begin());
  answers_.push_back(std::move(answer));
}

bool Fates::record(Port& sender, Answer& answer) {
  const WorkerId receiver = answer.name.receiver;
  Channel& channel = sender.outbox.channel(receiver);
  const SendState& state = channel.state;
  if (state.binding != answer.binding) return true;
  const SendState before = state;
  sender.outbox.note_readers(receiver, answer.readers);
  // Its status may come later, and without it those that were queued would pass for unheard.
  if (answer.accepted <= state.left) channel.state.note_queued(answer.accepted);
  std::deque<FateRun>& runs = answer.runs;
  while (!runs.empty() && sender.outbox.settle(receiver, runs.front().last, runs.front().fate))
    runs.pop_front();
  if (state.settled == before.settled && state.accepted == before.accepted) return runs.empty();
  sender.outbox.commit(receiver);
  recorded_at_ = context_.now;
  // The receiver may never take in the row that left with those that are given up.
  if (state.accepted > std::max(before.accepted, answer.accepted)) channel.give_up_flight();
  // There may be more, and the question also lets the receiver forget these.
  if (runs.empty()) open_ask(answer.name, state.machine);
  return runs.empty();
}

}  // namespace hearsay
