#include "bench/lone_agent/script/scripted_channels.hpp"

namespace hearsay::lone {
namespace {

// How long an answer waits for a message that is going its way.
constexpr Time kAnswerDelay = 25 * kMillisecond;
// An agent may turn any message away, as when it lacks the base of its row. A real sender tries
// again when a status or the answer to an ask calls for that. The script needs only a timer.
constexpr Time kResendDelay = 2 * kSecond;
constexpr std::size_t kBlockedLaneBytes = 32 << 10;
// After so long in one update, further messages share a row, so that the script keeps up.
constexpr Time kTimeForRows = 500 * kMicrosecond;
constexpr std::size_t kMostSharingARow = 8;

}  // namespace

Knowledge ScriptedChannels::choose_knowledge(const Lane& lane) {
  const bool is_exact = valve_.is_open() && (valve_.admits_on_base(row_) ||
                                             valve_.admits_without_base(row_.row(), lane.writer));
  return is_exact ? Knowledge::row : Knowledge::machine_row;
}

void ScriptedChannels::send(WorkerId sender, WorkerId receiver) {
  const Life& life = cast_.workers[sender].life;
  cast_.counts.messages.sent += 1;
  if (cast_.errs(Fault::lose_in)) return;
  Mark& mark = pair_of(sender, receiver).sent;
  const Mark previous = mark;
  mark = {life.incarnation, mark.incarnation == life.incarnation ? mark.number + 1 : 1};
  transmit({{sender, receiver, Track::ordinary}, life.machine, previous, mark}, false);
}

void ScriptedChannels::transmit(const Message& message, bool is_resent) {
  const auto [sender, receiver, track] = message.name;
  const Mark mark = message.mark;
  const bool gives_up = cast_.options.fault == Fault::give_up;
  if (!gives_up) under_way_.emplace_back(context_.now + kResendDelay, message);
  const MessageId id{sender, receiver, mark.incarnation, mark.number};
  Stamp quoted = row_.row().get(letters_.quoted(id));
  if (cast_.errs(Fault::overstate)) quoted.incarnation = ~Incarnation{0};
  Bytes payload = letters_.write(id, quoted, cast_.random, context_.now);
  if (cast_.errs(Fault::garble)) payload = payload.subspan(1);

  answer(message.machine);
  Account& account = accounts_[message.machine];
  Lane& lane = sessions_.lane_from(message.machine);
  const RunHeader run{.name = message.name,
                      .binding = cast_.board.workers[cast_.options.place_of(receiver)].binding,
                      .first = mark,
                      .knowledge = choose_knowledge(lane),
                      .leads = gives_up || taken_on(message.name) >= message.previous,
                      .resent = is_resent,
                      .tallied = account.awaited.size() < kMostTallied,
                      .alive_at = context_.now};
  if (run.tallied) account.awaited.push_back(message);
  const bool is_exact = run.knowledge == Knowledge::row;
  std::size_t knowledge_bytes = 0;
  put_record(lane.out, Record::run, [&] {
    run.put(lane.out);
    const std::size_t before = lane.out.size();
    is_exact ? lane.writer.write_row(row_, lane.out) : context_.machine_row.merge(row_.row());
    knowledge_bytes = lane.out.size() - before;
    const MessageHead head{.event = row_.row().get(sender).event,
                           .send_count = cast_.send_count(sender),
                           .sent = MessageHead::in_units(context_.now),
                           .length = payload.size()};
    head.put(lane.out, MessageHead::before(run), false);
    lane.out.append(payload);
  });
  lane.expedite();
  valve_.spend(knowledge_bytes);
  is_exact ? valve_.note_exact(1) : lane.require_machine_row();
  knowledge_.resolution().note_sent(1, is_exact ? knowledge_bytes : context_.columns / 8);
  cast_.counts.difference_bytes += knowledge_bytes;
}

void ScriptedChannels::resend() {
  std::vector<Message> due;
  for (; !under_way_.empty() && under_way_.front().first <= context_.now; under_way_.pop_front()) {
    const Message message = under_way_.front().second;
    if (taken_on(message.name) >= message.mark) continue;
    if (sessions_.lane_from(message.machine).kept() > kBlockedLaneBytes) {
      under_way_.emplace_back(context_.now + kResendDelay, message);
    } else {
      due.push_back(message);
    }
  }
  if (due.empty()) return;
  knowledge_.draw_arriving_row(row_);
  cast_.counts.resent += due.size();
  for (const Message& message : due) transmit(message, true);
}

void ScriptedChannels::on_tally(MachineId machine, Reader& in) {
  const Tally tally = Tally::take(in);
  std::vector<Message>& awaited = accounts_[machine].awaited;
  if (tally.count > awaited.size()) return in.fail();
  for (std::uint32_t index = 0; index < tally.count; ++index) {
    if (std::ranges::binary_search(tally.exceptions, index)) continue;
    Mark& taken = taken_on(awaited[index].name);
    taken = std::max(taken, awaited[index].mark);
  }
  awaited.erase(awaited.begin(), awaited.begin() + tally.count);
}

void ScriptedChannels::on_statuses(Reader& in) {
  while (!in.empty()) {
    const ChannelStatus status = ChannelStatus::take(in);
    if (!in.ok()) return;
    Mark& taken = taken_on(status.name);
    if (status.accepted.number == 0 && status.accepted > taken) {
      cast_.counts.overtaken += std::ranges::count_if(under_way_, [&](const auto& entry) {
        const Message& message = entry.second;
        return message.name.sender == status.name.sender &&
               message.name.receiver == status.name.receiver && taken < message.mark &&
               message.mark < status.accepted &&
               message.mark.incarnation >> kMovesShift <
                   context_.fleet.worker(message.name.sender)->moves;
      });
    }
    taken = std::max(taken, status.accepted);
  }
}

void ScriptedChannels::update() {
  resend();
  for (; !owed_.empty() && owed_.front().first <= context_.now; owed_.pop_front()) {
    if (const MachineId machine = owed_.front().second; accounts_[machine].due <= context_.now)
      answer(machine);
  }
  if (!cast_.is_loaded) send_at_ = context_.now;
  const Options& options = cast_.options;
  const double mean_gap = kSecond / (options.rate * static_cast<double>(options.workers_each));
  const Time began = os::now();
  for (std::size_t count = 0; send_at_ < context_.now;) {
    send_at_ += static_cast<Time>(cast_.random.exponential(mean_gap));
    const WorkerId sender = cast_.draw_running_worker();
    if (!knowledge_.is_busy(sender)) continue;
    if (count++ % kMostSharingARow == 0 || os::now() - began < kTimeForRows) {
      knowledge_.draw_arriving_row(row_);
    }
    send(sender, options.real_worker(cast_.random.below(options.workers_each)));
  }
}

// Empty unless the run has a whole row: scripted workers do not remember what each sender knew.
const Row& ScriptedChannels::read_knowledge(const RunHeader& run, Lane& lane, Reader& in) {
  const Row* row = &context_.bases.empty_row();
  if (run.knowledge == Knowledge::machine_row) row = &context_.machine_row.row;
  if (run.knowledge == Knowledge::row)
    row = lane.reader.read_row(in, Context::max_blocks(), context_.scratch_row);
  if (run.knowledge == Knowledge::cells) lane.reader.read_cells(in, Context::max_blocks(), cells_);
  return row != nullptr ? *row : context_.bases.empty_row();
}

void ScriptedChannels::accept(const RunHeader& run, const Row& row, Reader& in) {
  const auto [sender, receiver, track] = run.name;
  Mark& accepted = pair_of(receiver, sender).accepted;
  std::size_t left = in.rest().size();
  MessageHead head = MessageHead::before(run);
  for (Mark mark = run.first; !in.empty(); ++mark.number) {
    head = MessageHead::take(in, head, run.expiring, in.rest().size());
    const Bytes payload = in.take(head.length);
    if (mark <= accepted) continue;
    cast_.counts.count(Use::payloads, payload.size());
    left -= payload.size();
    const MessageId id{sender, receiver, mark.incarnation, mark.number};
    const Stamp known = row.blocks() != 0 ? row.get(letters_.quoted(id)) : Stamp{~Incarnation{0}};
    if (std::exchange(accepted, mark).number + 1 != mark.number ||
        !letters_.is_right(payload, id, known))
      cast_.counts.messages.wrong += 1;
    if (run.knowledge != Knowledge::machine_row) cast_.counts.exact_received += 1;
    cast_.counts.messages.waited_us += Letters::waited_us(payload, context_.now);
    if (!cast_.errs(Fault::lose_out)) cast_.counts.messages.received += 1;
  }
  cast_.counts.count(Use::channels, left);
  const Stamp stamp{run.first.incarnation, head.event};
  claims_.note_reading(sender, receiver, stamp, head.send_count);
  if (Stamp& newest = newest_[cast_.options.place_of(sender)]; stamp > newest)
    knowledge_.spread(sender, newest = stamp);
}

// It calls for another try unless `needed` was accepted.
ChannelStatus ScriptedChannels::status_of(ChannelName name, Binding binding, Mark needed) {
  const ScriptedWorker& receiver = cast_.workers[name.receiver];
  const Mark accepted = pair_of(name.receiver, name.sender).accepted;
  const Reception reception = !receiver.runs() || receiver.life.binding != binding
                                  ? Reception::ended
                              : accepted < needed ? Reception::retry
                                                  : Reception::open;
  return {name, binding, reception, accepted, accepted, accepted};
}

void ScriptedChannels::on_run(MachineId machine, Lane& lane, Reader& in) {
  const std::size_t size = kRecordHeaderBytes + in.rest().size();
  const RunHeader run = RunHeader::take(in);
  const std::size_t after_header = in.rest().size();
  const Row& row = read_knowledge(run, lane, in);
  cast_.counts.count(Use::channels, size - after_header);
  cast_.counts.count(Use::differences, after_header - in.rest().size());
  const Mark needed = run.leads ? Mark{} : Mark{run.first.incarnation, run.first.number - 1};
  const bool is_taken = status_of(run.name, run.binding, needed).reception == Reception::open;
  is_taken ? accept(run, row, in) : cast_.counts.count(Use::channels, in.rest().size());
  Account& account = owe(machine);
  if (run.tallied) account.tally.add(is_taken);
  if (!run.tallied || !is_taken)
    account.statuses.push_back(status_of(run.name, run.binding, needed));
}

void ScriptedChannels::on_asks(MachineId machine, Reader& in) {
  while (!in.empty()) {
    const ChannelAsk ask = ChannelAsk::take(in);
    owe(machine).statuses.push_back(status_of(ask.name, ask.binding, ask.in_flight));
  }
}

ScriptedChannels::Account& ScriptedChannels::owe(MachineId machine) {
  Account& account = accounts_[machine];
  if (account.due == kEndOfTime)
    owed_.emplace_back(account.due = context_.now + kAnswerDelay, machine);
  return account;
}

void ScriptedChannels::answer(MachineId machine) {
  Account& account = accounts_[machine];
  if (std::exchange(account.due, kEndOfTime) == kEndOfTime) return;
  Buffer& out = sessions_.lane_from(machine).out;
  if (account.tally.count != 0)
    put_record(out, Record::tally, [&] { std::exchange(account.tally, {}).put(out); });
  if (account.statuses.empty()) return;
  put_record(out, Record::statuses, [&] {
    for (const ChannelStatus& status : account.statuses) status.put(out);
  });
  account.statuses.clear();
}

}  // namespace hearsay::lone
