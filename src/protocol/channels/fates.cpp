#include "protocol/channels/fates.hpp"

namespace hearsay {
namespace {

// These bound an agent's memory. What does not fit is asked for again.
constexpr std::size_t kMostRuns = 256;
constexpr std::size_t kMostAnswers = 64;
constexpr std::size_t kMostAsks = 256;

// The sender's gaps that end in (`settled`, `read`], oldest first. The worker may be overwriting
// the oldest entries, so read the channel's `unlogged` mark afterwards.
std::vector<Gap> logged_gaps(const Mailbox& mailbox, WorkerId sender, Mark settled, Mark read) {
  const GapLog& log = mailbox.header->drops.log;
  std::vector<std::pair<std::uint64_t, Gap>> found;
  const std::uint64_t end = log.written.load(std::memory_order_acquire);
  for (std::uint64_t back = std::min(end, mailbox.gaps.size() - 1); back != 0; --back) {
    const Gap gap = mailbox.gaps[(end - back) % mailbox.gaps.size()];
    if (gap.sender == sender && gap.through > settled && gap.through <= read)
      found.emplace_back(end - back, gap);
  }
  std::atomic_thread_fence(std::memory_order_acquire);
  const std::uint64_t later_end = log.written.load();
  std::vector<Gap> gaps;
  for (const auto& [index, gap] : found) {
    if (later_end - index < mailbox.gaps.size()) gaps.push_back(gap);
  }
  return gaps;
}

}  // namespace

// The worker runs meanwhile, so the order of the loads matters. Whatever was dropped by the first,
// and lies beyond the reading that a later one finds, was never handed over. Every gap before that
// reading was logged before it.
std::vector<FateRun> fates_after(Resident& receiver, WorkerId sender, Mark settled, bool has_ended,
                                 bool is_paused) {
  const Contact& contact = receiver.mailbox.contact(sender);
  const Mark dropped = std::min(contact.drops.last(), contact.accepted.load().mark);
  const Mark confirmed = contact.confirmed.load();
  const Reading reading = contact.read.load();
  const Mark read = has_ended ? reading.mark : receiver.inbox.handed_over(sender);
  std::vector<Gap> gaps = logged_gaps(receiver.mailbox, sender, settled, read);
  if (dropped > read) gaps.push_back({read, dropped, sender});

  std::vector<FateRun> runs;
  const auto add = [&](Mark last, Fate fate) {
    if (last > settled) runs.push_back({settled = last, fate});
  };
  // Returns whether all of them have a fate.
  const auto add_handed_over = [&](Mark last) {
    add(std::min(confirmed, last), Fate::delivered);
    if (has_ended || is_paused) add(last, Fate::unknown);
    return settled >= last;
  };
  add(contact.drops.unlogged.load(), Fate::unknown);
  // Only a sender that has lost its records asks about what an earlier reader took.
  if (!has_ended && reading.reader != receiver.grant().incarnation)
    add(reading.mark, Fate::unknown);
  for (const Gap& gap : gaps) {
    if (runs.size() + 4 > kMostRuns || !add_handed_over(gap.after)) return runs;
    add(gap.through, Fate::not_delivered);
  }
  // The agent may have voided letters that the worker had just taken.
  add_handed_over(std::min(dropped, read));
  return runs;
}

void Fates::on_asks(Session& session, Reader& in) {
  Lane& lane = session.small();
  while (!in.empty()) {
    const auto name = in.fixed<ChannelName>();
    const auto binding = in.fixed<Binding>();
    const auto settled = in.fixed<Mark>();
    Resident* receiver = residents_.find(name.receiver);
    if (!in.ok() || receiver == nullptr || name.sender >= context_.columns) continue;
    const Accepted accepted = receiver->mailbox.contact(name.sender).accepted.load();
    const Reception reception = receiver->reception(binding);
    if (accepted.binding != binding || reception == Reception::forgotten || !session.has_room(lane))
      continue;
    // A worker that is paused in its handler would hold back the outcomes of all behind that one.
    // It may have woken since the agent last looked.
    const Time alive_at =
        std::max<Time>(receiver->life().alive_at, receiver->mailbox.header->life.load());
    const bool is_paused =
        Duration(context_.now - alive_at) > context_.fleet.settings.delivery_timeout;
    const std::vector<FateRun> runs =
        fates_after(*receiver, name.sender, settled, reception == Reception::ended, is_paused);
    if (runs.empty()) continue;
    put_record(lane.out, Record::fates, [&] {
      lane.out.fixed(name);
      lane.out.fixed(binding);
      lane.out.fixed(accepted.mark);
      Mark before = accepted.mark;
      for (const FateRun& run : runs) {
        put_mark(lane.out, run.last, std::exchange(before, run.last));
        lane.out.byte(static_cast<unsigned>(run.fate));
      }
    });
    sessions_.wake(session.peer, context_.now);
  }
}

void Fates::ask(ChannelName name, MachineId machine) {
  std::vector<ChannelName>& asks = entry_for(asks_, machine);
  if (asks.size() == kMostAsks || std::ranges::count(asks, name) != 0 ||
      std::ranges::count(answers_, name, &Answer::name) != 0) {
    return;
  }
  asks.push_back(name);
  sessions_.wake(machine, context_.now);
}

bool Fates::fill(Session& session) {
  if (session.peer >= asks_.size() || asks_[session.peer].empty()) return false;
  if (!session.has_room(session.small())) return true;
  Buffer& out = session.small().out;
  put_list(out, Record::fate_asks, asks_[session.peer], [&](ChannelName name) {
    Resident* sender = residents_.find(name.sender);
    if (sender == nullptr) return;
    const SendState& state = sender->outbox.channel(name.receiver).state;
    if (state.machine != session.peer) return;
    out.fixed(name);
    out.fixed(state.binding);
    out.fixed(state.settled);
  });
  return false;
}

void Fates::on_fates(MachineId machine, Reader& in) {
  Answer answer{.name = in.fixed<ChannelName>(), .binding = in.fixed<Binding>()};
  const auto accepted = in.fixed<Mark>();
  for (Mark last = accepted; !in.empty() && answer.runs.size() < kMostRuns;) {
    last = take_mark(in, last);
    answer.runs.push_back({last, static_cast<Fate>(in.below(3))});
    if (last > accepted) in.fail();
  }
  Resident* sender = residents_.find(answer.name.sender);
  if (!in.ok() || sender == nullptr || answer.name.receiver >= context_.columns) return;
  const SendState& state = sender->outbox.channel(answer.name.receiver).state;
  // Past `left`, a successor of this sender on another machine has overtaken it.
  if (state.machine != machine || accepted > state.left) return;
  std::erase_if(answers_, [&](const Answer& other) { return other.name == answer.name; });
  // The oldest gives way, so that senders which read no outcomes hold up no others.
  if (answers_.size() == kMostAnswers) answers_.erase(answers_.begin());
  answers_.push_back(std::move(answer));
}

bool Fates::record(Resident& sender, Answer& answer) {
  const WorkerId receiver = answer.name.receiver;
  const SendState& state = sender.outbox.channel(receiver).state;
  if (state.binding != answer.binding) return true;
  const Mark before = state.settled;
  std::deque<FateRun>& runs = answer.runs;
  while (!runs.empty() && sender.outbox.settle(receiver, runs.front().last, runs.front().fate))
    runs.pop_front();
  if (state.settled != before) {
    sender.outbox.commit(receiver);
    recorded_at_ = context_.now;
  }
  return runs.empty();
}

}  // namespace hearsay
