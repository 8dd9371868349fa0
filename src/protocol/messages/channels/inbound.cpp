#include "protocol/messages/channels/inbound.hpp"

namespace hearsay {
namespace {

// More would leave the cache again before their turn.
constexpr std::size_t kMostAhead = 256;

// Nothing is kept for it. If there is no room for the answer, the sender asks again.
bool answer_once(Session& session, const ChannelStatus& status) {
  Lane& lane = session.lane_for(status.name.track);
  if (!session.has_room(lane)) return false;
  put_record(lane.out, Record::statuses, [&] { status.put(lane.out); });
  return true;
}

// Whether the present reader has had nothing of the channel, and will have nothing. An older mark
// may not show all that its worker has read, since that may have run elsewhere meanwhile, unknown
// to this machine.
bool lacks_mark(const Port* receiver, const RunHeader& run) {
  return receiver != nullptr && receiver->reception(run.binding) == Reception::open &&
         receiver->inbox.unread_from(run.name.sender) == 0 &&
         receiver->is_past(receiver->mailbox.contact(run.name.sender).read.load());
}

}  // namespace

// A letter that can never fit would hold up all who wait behind it.
bool Inbound::can_ever_fit(RoomRequest request, Track track) const {
  const Geometry& layout = context_.plan.geometry;
  return request.next <= letter_bytes(track == Track::ordinary ? layout.longest_content()
                                                               : layout.side().longest_content());
}

// The marks of an ended binding stay as they are until its sender moves on to another, which it
// does only once it has no message open under this one.
ChannelStatus Inbound::status_of(Port* receiver, ChannelName name, Binding binding) const {
  ChannelStatus status{.name = name, .binding = binding, .is_outgrown = context_.is_outgrown()};
  if (receiver == nullptr) {
    // Its machine may only lack side tracks, and then nothing was ever accepted on this one.
    if (const Resident* worker = residents_.find(name.receiver))
      status.reception = std::max(worker->reception(binding), Reception::stopping);
    return status;
  }
  if (name.sender >= context_.columns) {
    status.reception = receiver->reception(binding);
    return status;
  }
  if (receiver->contacts.is_shut_out(name.sender)) return status;
  const Accepted accepted = receiver->contacts.accepted_from(name.sender);
  const Contact& contact = receiver->mailbox.contact(name.sender);
  if (accepted.binding > binding) return status;
  status.reception = receiver->reception(binding);
  status.is_withheld = status.reception == Reception::open && receiver->has_urgent_stop();
  // From an earlier binding, this tells a sender only whether a successor has overtaken it.
  status.accepted = accepted.mark;
  if (accepted.binding < binding) {
    // Its sender must not take it for a receiver that came and went.
    if (status.reception == Reception::ended && receiver->mailbox.header->only_sends.load() != 0)
      status.reception = Reception::stopping;
    return status;
  }
  // What an earlier reader of the queue left unsettled is a gap. Its successor logs that before it
  // records a reading of its own, so this load comes before that of the drops.
  Mark unsettled;
  if (!receiver->is_reading() || binding != receiver->permit().incarnation) {
    if (const Reading reading = contact.read.load();
        receiver->is_past(reading) && reading.reader >= binding)
      unsettled = std::min(reading.mark, accepted.mark);
  }
  status.confirmed = std::min(contact.confirmed.load(), accepted.mark);
  // After `confirmed`, so that it covers every gap below that.
  if (receiver->mailbox.port->drops.any.load() != 0)
    status.dropped = std::min(contact.drops.last(), accepted.mark);
  status.dropped =
      std::max(status.dropped, receiver->sweeper.expired_through(name.sender, accepted.mark));
  if (status.reception == Reception::ended) {
    status.read = std::min(contact.read.load().mark, accepted.mark);
    // That mark says it all, unless some were confirmed out of turn.
    if (receiver->mailbox.confirmed_ahead(name.sender, status.confirmed, unsettled).empty())
      unsettled = {};
  }
  if (name.track == Track::urgent) status.readers = Readership::of(contact.read.load());
  status.dropped = std::max(status.dropped, unsettled > status.confirmed ? unsettled : Mark{});
  return status;
}

void Inbound::expect(ChannelName name) {
  if (name.sender >= context_.columns || expected_.size() == kMostAhead) return;
  expected_.push_back(name);
}

void Inbound::expect_slot(ChannelName name) const {
  if (const Port* receiver = residents_.receiver_of(name);
      receiver != nullptr && name.sender < context_.columns)
    receiver->contacts.expect_slot(name.sender);
}

void Inbound::expect_contact(ChannelName name, bool with_correspondent) const {
  Port* receiver = residents_.receiver_of(name);
  if (receiver == nullptr || name.sender >= context_.columns) return;
  prefetch_line(&receiver->mailbox.arrivals[receiver->contacts.slot(name.sender)]);
  if (with_correspondent) prefetch_line(&receiver->correspondent(name.sender));
}

void Inbound::expect_run(MachineId machine, Reader in) {
  if (machine < owed_.size()) prefetch(&owed_[machine]);
  const ChannelName name = ChannelName::take(in);
  if (name.sender < context_.columns) events_.expect_accepted(machine, name.sender);
  expect(name);
}

void Inbound::expect_fill(MachineId machine) {
  if (machine >= owed_.size() || expected_fills_.size() == kMostAhead) return;
  prefetch(&owed_[machine]);
  expected_fills_.push_back(machine);
}

// A list names a channel, whose slot leads to its contact. Each step is taken for all that are
// expected before the next, so that its misses overlap.
void Inbound::load_expected() {
  for (const MachineId machine : expected_fills_) {
    const Owed& owed = owed_[machine];
    for (std::size_t index = 0; index < std::min(owed.tallied.size(), kMostExpected); ++index) {
      if (needs_contact(owed.tallied[index])) expect(owed.tallied[index].channel.name());
    }
    for (std::size_t index = 0; index < std::min(owed.statuses.size(), kMostExpected); ++index)
      expect(owed.statuses[index]);
  }
  const auto for_each_receiver = [&](auto step) {
    for (const ChannelName name : expected_) {
      if (const Port* receiver = residents_.receiver_of(name)) step(*receiver, name.sender);
    }
  };
  if (!expected_fills_.empty()) {
    for (const ChannelName name : expected_) expect_slot(name);
    for (const ChannelName name : expected_) expect_contact(name, false);
  } else {
    for (const ChannelName name : expected_) residents_.expect(name.receiver);
    for_each_receiver([](const Port& receiver, WorkerId sender) {
      receiver.contacts.expect_slot(sender);
      receiver.resident.expect_absorb();
      receiver.inbox.expect_letter();
      receiver.row.expect_merge();
    });
    for_each_receiver([](const Port& receiver, WorkerId sender) {
      prefetch_to_write(&receiver.mailbox.arrivals[receiver.contacts.expect_contact(sender)], 1);
      receiver.row.expect_publishing();
    });
  }
  expected_fills_.clear();
  expected_.clear();
}

void Inbound::owe_status(Port& receiver, WorkerId sender) {
  Correspondent& other = receiver.correspondent(sender);
  if (other.binding == 0 || std::exchange(other.owed, true)) return;
  entry_for(owed_, other.machine).statuses.push_back({sender, receiver.id, receiver.track()});
  if (receiver.track() != Track::ordinary) is_owed_side_[other.machine] = true;
  sessions_.wake_for_channels(other.machine, context_.now + delay_for(other.machine));
}

// The agent outranks its workers. On a machine with no CPU left, it would spend what a reader needs
// on taking in messages one by one, only for them to wait, and the queue would grow for ever. They
// may as well wait at their senders, and come in runs that share a difference and a status.
Time Inbound::gathering_time(Port& receiver) const {
  const TransportTuning& tuning = context_.tuning.transport;
  if (context_.policy.pressure < tuning.gathering_pressure) return 0;
  const Time behind = receiver.inbox.oldest_age();
  return behind > tuning.keep_up_time ? std::min(behind, tuning.longest_gathering) : 0;
}

// Writes those that are owed to the session, but for so many at the front, while there is room.
void Inbound::put_statuses(Session& session, Lane& lane, std::size_t kept) {
  auto& owed = owed_[session.peer].statuses;
  while (owed.size() > kept && session.has_room(lane)) {
    const auto next =
        std::span(owed.data(), owed.size()).last(std::min(owed.size() - kept, kEntriesPerRecord));
    Lookahead ahead(
        next.size(), [&](std::size_t index) { expect_slot(next[index]); },
        [&](std::size_t index) { expect_contact(next[index], true); });
    const auto put = [&](ChannelName name) {
      ahead.advance();
      Port* receiver = residents_.receiver_of(name);
      if (receiver == nullptr) return;
      Correspondent& other = receiver->correspondent(name.sender);
      if (other.machine != session.peer || !std::exchange(other.owed, false)) return;
      ChannelStatus status = status_of(receiver, name, other.binding);
      if (status.reception == Reception::open) {
        status.room = receiver->grants.room_of(name.sender);
        if (!status.room && receiver->grants.is_swamped()) status.room = 0;
        status.gather_ms = static_cast<std::uint16_t>(gathering_time(*receiver) / kMillisecond);
        if (std::exchange(other.turned_away, false)) status.reception = Reception::retry;
        if (status.room) lane.expedite();
      }
      receiver->awaits_status[name.sender] =
          status.reception != Reception::ended &&
          (status.reception != Reception::open || status.confirmed != status.accepted);
      status.put(lane.out);
    };
    put_record(lane.out, Record::statuses, [&] { std::ranges::for_each(next, put); });
    owed.resize(owed.size() - next.size());
  }
}

bool Inbound::fill(Session& session) {
  if (!expected_fills_.empty()) load_expected();
  Owed& all = entry_for(owed_, session.peer);
  auto& owed = all.statuses;
  std::size_t side_left = 0;
  if (is_owed_side_[session.peer]) {
    const auto is_ordinary = [](ChannelName name) { return name.track == Track::ordinary; };
    const auto ordinary = std::partition(owed.begin(), owed.end(), is_ordinary) - owed.begin();
    put_statuses(session, session.lane_for(Track::urgent), ordinary);
    side_left = owed.size() - ordinary;
    std::rotate(owed.begin(), owed.begin() + ordinary, owed.end());
    is_owed_side_[session.peer] = side_left != 0;
  }
  if (!all.tallied.empty()) {
    if (!session.has_room(session.small())) return true;
    put_tally(session, all);
  }
  if (!owed.empty()) put_statuses(session, session.small(), side_left);
  return !owed.empty();
}

void Inbound::on_reset(MachineId machine) {
  entry_for(owed_, machine).tallied.clear();
  for (const ChannelName name : std::exchange(entry_for(owed_, machine).statuses, {})) {
    Port* receiver = residents_.receiver_of(name);
    if (receiver != nullptr && receiver->correspondent(name.sender).machine == machine) {
      receiver->correspondent(name.sender).owed = false;
    }
  }
}

// Each is told, in case its machine comes back with the session.
void Inbound::drop_grants(const std::function<bool(MachineId)>& is_lost) {
  residents_.for_each_port([&](Port& receiver) {
    if (!receiver.grants.has_accounts()) return;
    senders_.clear();
    receiver.grants.drop(
        [&](WorkerId sender) { return is_lost(receiver.correspondent(sender).machine); }, senders_);
    for (const WorkerId sender : senders_) owe_status(receiver, sender);
  });
}

// Null unless that is the receiver's present binding, and it has a contact for the sender.
Port* Inbound::addressee(MachineId machine, ChannelName name, Binding binding,
                         bool brings_messages) const {
  Port* receiver = residents_.receiver_of(name);
  if (receiver == nullptr || binding == 0 || binding != receiver->permit().binding) return nullptr;
  if (name.sender >= context_.columns) return nullptr;
  if (brings_messages) return receiver->let_in(name.sender, machine) ? receiver : nullptr;
  // A contact at rest has all that a mere question needs.
  const bool is_crowded =
      receiver->contacts.slot(name.sender) == 0 && receiver->turns.has_waiters();
  return !is_crowded && receiver->meet(name.sender) ? receiver : nullptr;
}

// Tells a sender that was turned away that it has a contact now. Returns how soon it should use
// that.
Time Inbound::call_back(Port& receiver, WorkerId sender, MachineId machine) {
  if (!sessions_.has_route(machine) || !receiver.meet(sender)) return 0;
  follow(receiver, sender, machine, receiver.permit().binding);
  receiver.correspondent(sender).turned_away = true;
  sessions_.wake(machine, context_.now);
  return kTick + 4 * destinations_.transit(machine) + sessions_.lag(machine);
}

// Owes the session a status for the channel, and returns the receiver if the binding is open.
Port* Inbound::address(Session& session, ChannelName name, Binding binding, bool brings_messages) {
  Port* receiver = addressee(session.peer, name, binding, brings_messages);
  if (receiver == nullptr) {
    if (answer_once(session, status_of(residents_.receiver_of(name), name, binding)))
      sessions_.wake(session.peer, context_.now);
    return nullptr;
  }
  follow(*receiver, name.sender, session.peer, binding);
  return receiver->reception(binding) == Reception::open ? receiver : nullptr;
}

// Owes that machine statuses of the channel, until one leaves it nothing to wait for.
void Inbound::follow(Port& receiver, WorkerId sender, MachineId machine, Binding binding) {
  Correspondent& other = receiver.correspondent(sender);
  if (std::exchange(other.machine, machine) != machine) {
    other.owed = false;
    // After a move two machines speak for the sender, and the other may have had this one's call
    // to try again.
    if (other.binding != 0) other.turned_away = true;
  }
  other.binding = binding;
  receiver.awaits_status[sender] = true;
  owe_status(receiver, sender);
}

void Inbound::on_asks(Session& session, Reader& in) {
  while (!in.empty()) {
    const auto [name, binding, request, in_flight] = ChannelAsk::take(in);
    if (!in.ok() || !can_ever_fit(request, name.track)) return in.fail();
    context_.grow_to_hold(name.sender);
    Port* receiver = residents_.receiver_of(name);
    const bool was_dropped = receiver != nullptr && name.sender < context_.columns &&
                             receiver->contacts.accepted_from(name.sender).mark < in_flight;
    receiver = address(session, name, binding, was_dropped || request.next != 0);
    if (receiver == nullptr) continue;
    if (was_dropped) receiver->correspondent(name.sender).turned_away = true;
    if (request.next == 0) continue;
    receiver->grants.request(name.sender, request, session.round_trip(), context_.now);
    grant_room(*receiver);
  }
}

bool Inbound::has_room(Port& receiver, std::size_t kept, std::size_t payload_bytes) {
  if (!receiver.inbox.has_room(payload_bytes) || receiver.has_urgent_stop()) return false;
  if (kept == 0) return true;
  const QueueLevel level = receiver.inbox.level();
  // A short queue needs room only for an instant, and its reader must not wait for others' letters.
  return level.queued < level.ring / 4 ||
         level.room + level.freed >= kept + letter_bytes(payload_bytes);
}

void Inbound::grant_room(Port& receiver) {
  senders_.clear();
  QueueLevel level = receiver.inbox.level();
  if (receiver.has_urgent_stop())
    level = {.read = level.read, .queued = level.ring, .ring = level.ring};
  level.is_cpu_short = context_.policy.pressure >= context_.tuning.transport.gathering_pressure;
  // Senders know only their payloads' sizes, so room is kept back for the entries.
  if (receiver.track() == Track::ordinary &&
      receiver.mailbox.header->wants_names.load(std::memory_order_relaxed) != 0 &&
      level.queued > level.ring / 2) {
    for (std::size_t* room : {&level.room, &level.largest})
      *room -= std::min<std::size_t>(*room, receiver.mailbox.geometry.largest_body() -
                                                receiver.mailbox.geometry.longest_content());
  }
  receiver.grants.serve(level, context_.now, senders_);
  for (const WorkerId sender : senders_) {
    owe_status(receiver, sender);
    sessions_.wake(receiver.correspondent(sender).machine, context_.now);
  }
}

// Every difference is read, wanted or not, since the next is a difference from it. Returns false
// if that failed `in`, or if its base is not here.
bool Inbound::read_knowledge(const RunHeader& run, Lane& lane, Reader& in, const CodedRow*& row) {
  cells_.clear();
  if (run.knowledge == Knowledge::cells) {
    // The writer lists few cells, so the reader need be shown few bytes.
    Reader few(in.rest().first(std::min<std::size_t>(in.rest().size(), 1024)));
    const std::size_t shown = few.rest().size();
    const bool is_read = lane.reader.read_cells(few, context_.max_blocks(), cells_);
    in.take(shown - few.rest().size());
    if (!few.ok()) in.fail();
    return is_read;
  }
  if (run.knowledge == Knowledge::unchanged) return true;
  coded_row_ = run.knowledge == Knowledge::row ? lane.reader.read_row(in, context_.max_blocks())
                                               : CodedRow(context_.machine_row.row);
  row = coded_row_ ? &*coded_row_ : nullptr;
  return row != nullptr;
}

// A message is never queued without all that its sender knew.
bool Inbound::can_hold(const RunHeader& run, const CodedRow*& row) {
  // A row is as long as its machine's fleet, even if it knows nothing of the last workers.
  if (row != nullptr && row->blocks != 0 && !context_.grow_to_hold(row->blocks * kBlockCells - 1)) {
    const Row* whole = row->decode(context_.scratch_row);
    if (whole == nullptr) return false;
    fitted_row_ = *whole;
    fitted_row_.resize(blocks_for(context_.columns));
    if (!fitted_row_.covers(*whole)) return false;
    row = &coded_row_.emplace(fitted_row_);
  }
  const auto fits = [&](const Cell& cell) { return context_.grow_to_hold(cell.column); };
  return context_.grow_to_hold(run.name.sender) && std::ranges::all_of(cells_, fits);
}

News Inbound::merge(Port& receiver, const RunHeader& run, const CodedRow* row) {
  const auto is_party = [&](std::size_t column) {
    return column == run.name.sender || column == receiver.id;
  };
  receiver.resident.freeze_row_if_ended();
  std::size_t count = 0;
  if (row != nullptr) {
    const Raised& raised = run.knowledge == Knowledge::machine_row
                               ? receiver.row.merge_machine_row()
                               : receiver.row.merge(*row);
    count = raised.count - raised.has(run.name.sender) -
            (receiver.id != run.name.sender && raised.has(receiver.id));
  }
  for (const Cell& cell : cells_) {
    if (!receiver.row.raise(cell.column, cell.stamp)) continue;
    if (!is_party(cell.column)) ++count;
  }
  // A row that covers the sender's proves that it knew nothing newer, but not that it did.
  const bool exact = !run.resent && run.knowledge != Knowledge::machine_row;
  // An agent may have died between merging a run and queueing it, so a resent one proves nothing.
  if (count == 0 && !run.resent) return {News::Verdict::nothing_newer, 0, exact};
  if (!exact) return {News::Verdict::cannot_tell, 0, false};
  return {News::Verdict::newer, static_cast<std::uint32_t>(count), true};
}

// For knowledge that comes with no ordinary letter. The next one says that rises went unnamed.
News Inbound::merge_unnamed(Port& receiver, const RunHeader& run, const CodedRow* row) {
  const Mailbox& mailbox = receiver.resident.mailbox;
  const auto note_unnamed_rises = [&] {
    if (mailbox.header->wants_names.load() == 0) return;
    mailbox.port->drops.begin();
    mailbox.port->drops.entries_dropped.store(true);
  };
  // Before the merge in case this agent dies, and after it in case the worker has just looked.
  note_unnamed_rises();
  const News news = merge(receiver, run, row);
  note_unnamed_rises();
  return news;
}

// Merges the run's knowledge for its first new letter, and gives that letter the verdict.
void Inbound::merge_for(Letterhead& letter, Bytes body, Port& receiver, const RunHeader& run,
                        const CodedRow* row) {
  const bool names_earlier_rises = receiver.inbox.state().staged != Staged::none;
  if (letter.flags.has_entries) receiver.inbox.stage(letter, body);
  const News news = receiver.track() == Track::ordinary ? merge(receiver, run, row)
                                                        : merge_unnamed(receiver, run, row);
  if (names_earlier_rises) return;
  letter.flags.verdict = news.verdict;
  letter.news_count = static_cast<std::uint16_t>(news.count);
  letter.flags.exact = news.exact;
}

// Returns how many letters the run made, or 0 unless every message made one.
std::uint32_t Inbound::queue(Port& receiver, const RunHeader& run, const CodedRow* row,
                             Session& session, Reader& in) {
  const WorkerId sender = run.name.sender;
  const Accepted accepted = receiver.mailbox.contact(sender).accepted.load();
  const Mark before = accepted.mark;
  // A reply expires only at its sender: one that has come counts, however late it is taken.
  const bool expires = run.expiring && receiver.track() != Track::reply;
  if ((!run.leads && before < Mark{run.first.incarnation, run.first.number - 1}) ||
      (expires && !expiry_.can_place(session.peer))) {
    // If the one before did not fit, another try can wait until the sender asks.
    if (!context_.is_outgrown()) receiver.correspondent(sender).turned_away = true;
    return 0;
  }
  events_.absorb(receiver.resident);
  named_.list(receiver, sender, row, cells_, context_.scratch_row);
  RoomGrants& grants = receiver.grants;
  // What comes again has had its turn, even if its grant has lapsed on the way.
  const bool had_turn = run.resent && run.request;
  const std::size_t kept = grants.has_accounts() && !had_turn ? grants.kept_from(sender) : 0;
  std::size_t used = 0;
  std::size_t refused = 0;
  Letterhead letter{.sender = column_of(sender),
                    .mark = run.first,
                    .reuses = context_.view.owner(sender).reuses_at(run.first.incarnation),
                    .arrived_at = context_.now};
  std::uint64_t queued = 0;
  MessageHead head = MessageHead::before(run);
  const Geometry& geometry = receiver.mailbox.geometry;
  const std::optional<Time> now_there = expiry_.now_on(session.peer);
  for (; !in.empty(); ++letter.mark.number) {
    head = MessageHead::take(in, head, run.expiring, geometry.longest_content());
    if (now_there) letter.way = ShortSpan(*now_there - head.sent_at());
    letter.flags.label = head.label;
    letter.event = head.event;
    letter.send_count = head.send_count;
    if (expires) letter.lifetime = expiry_.lifetime(session.peer, head.expiry);
    Bytes payload = in.take(head.length);
    if (!in.ok()) break;
    // A repeat teaches nothing, since no letter would tell of that. What the next run leaves out as
    // unchanged came with a later copy of this message, or else this run is marked as resent and
    // the next has the whole row.
    const bool repeated = letter.mark <= before;
    if (repeated) {
      ++context_.metrics.messages_repeated;
      continue;
    }
    const std::size_t granted = letter_bytes(payload.size());
    letter.flags.has_entries = queued == 0 && !named_.empty();
    if (letter.flags.has_entries) payload = named_.attach(payload, run.first.incarnation, geometry);
    if (!has_room(receiver, kept, payload.size())) {
      ++context_.metrics.messages_turned_away;
      receiver.correspondent(sender).turned_away = true;
      refused = letter_bytes(payload.size());
      break;
    }
    letter.length = static_cast<std::uint32_t>(payload.size());
    letter.ordinal = static_cast<std::uint32_t>(accepted.letters + queued + 1);
    if (queued == 0) merge_for(letter, payload, receiver, run, row);
    if (!in.ok()) break;
    if (letter.lifetime != 0) receiver.sweeper.note_expiring(letter);
    receiver.inbox.append(letter, payload);
    letter.flags.verdict = News::Verdict::nothing_newer;
    letter.news_count = 0;
    used += granted;
    ++queued;
  }
  if (queued != 0 && grants.has_accounts()) grants.use(sender, used, context_.now);
  if (refused != 0) {
    grants.refuse(sender, refused, session.round_trip(), context_.now);
  } else if (run.request) {
    grants.request(sender, *run.request, session.round_trip(), context_.now);
  }
  if (queued == 0) return 0;
  if (const auto sign = run.alive_at != 0 ? expiry_.past(session.peer, run.alive_at) : std::nullopt)
    events_.note_accepted(sender, run.first.incarnation, *sign);
  receiver.inbox.publish(sender, {letter.mark.incarnation, letter.mark.number - 1}, queued);
  receiver.turns.note_used(kIncoming, sender);
  receiver.resident.wake_for(arrival_reasons(receiver.track()));
  // A sender that asks for room could fill the queue meanwhile.
  if (receiver.track() != Track::ordinary || run.request) receiver.resident.wake_soon();
  status_delay.note_arrival(run.name);
  context_.metrics.messages_accepted += queued;
  if (receiver.track() == Track::urgent) context_.metrics.messages_urgent += queued;
  if (receiver.track() == Track::reply) context_.metrics.replies += queued;
  queued_ = true;
  context_.metrics.messages_exact += letter.flags.exact ? queued : 0;
  context_.metrics.message_hops += std::max(session.hops, 1U) * queued;
  return refused == 0 && run.first > before ? static_cast<std::uint32_t>(queued) : 0;
}

// Then all that its sender's successors have sent came later still, and no earlier reader had it.
bool Inbound::was_sent_to_present_reader(const RunHeader& run, MachineId machine, Reader in) const {
  const Port& receiver = *residents_.receiver_of(run.name);
  const MessageHead first = MessageHead::take(in, MessageHead::before(run), run.expiring,
                                              receiver.mailbox.geometry.longest_content());
  const std::optional<Time> sent_at = expiry_.past(machine, first.sent_at());
  return in.ok() && receiver.is_reading() && sent_at > receiver.mailbox.header->admitted_at.load();
}

void Inbound::on_run(Session& session, Lane& lane, Reader& in) {
  if (!expected_.empty()) load_expected();
  const RunHeader run = RunHeader::take(in);
  const CodedRow* row = nullptr;
  if (!in.ok() || (run.request && !can_ever_fit(*run.request, run.name.track))) return in.fail();
  const bool is_read = read_knowledge(run, lane, in, row);
  if (!in.ok()) return;
  const bool fits = can_hold(run, row);
  // The sender has moved, so its successor's messages may have been read already. It is told that
  // they have overtaken it.
  if (fits && context_.stays.is_over(run.name.sender, run.first.incarnation) &&
      lacks_mark(residents_.receiver_of(run.name), run) &&
      !was_sent_to_present_reader(run, session.peer, in)) {
    if (run.tallied) list_tallied({.channel = run.name}, session.peer, in);
    if (!expiry_.can_place(session.peer)) {
      if (Port* receiver = address(session, run.name, run.binding))
        receiver->correspondent(run.name.sender).turned_away = true;
      return;
    }
    const Mark successor{first_incarnation_of(context_.stays.moves_of(run.name.sender)), 0};
    answer_once(session, {run.name, run.binding, Reception::open, successor});
    return sessions_.wake(session.peer, context_.now);
  }
  if (run.tallied && is_read && fits) return on_tallied_run(run, row, session, in);
  if (run.tallied) list_tallied({.channel = run.name}, session.peer, in);
  if (Port* receiver = address(session, run.name, run.binding); receiver != nullptr && fits) {
    if (!is_read) {
      ++context_.metrics.bases_missed;
      receiver->correspondent(run.name.sender).turned_away = true;
      return;
    }
    queue(*receiver, run, row, session, in);
    if (receiver->grants.has_waiters()) grant_room(*receiver);
  }
}

Gaps::Senders Inbound::senders_to(Port& port) const {
  return {
      .round_trip =
          [this](WorkerId id) { return 2 * destinations_.transit(destinations_.life(id).machine); },
      // During a drain, the messages of others time out at their senders.
      .is_worth_waiting_for =
          [this, &port](WorkerId id) {
            const LifeRecord& life = destinations_.life(id);
            return life.phase <= Phase::running &&
                   port.resident.reception(port.permit().binding) == Reception::open &&
                   context_.now -
                           std::max(destinations_.heard_at(life.machine), context_.started_at) <
                       context_.fleet.settings.delivery_timeout.count() +
                           context_.tuning.residents.time_to_learn +
                           4 * destinations_.transit(life.machine);
          },
      .is_held_up = [&port](WorkerId id) { return port.inbox.unread_from(id) != 0; }};
}

void Inbound::poll(Port& port) {
  port.turns.tell_senders(
      [&](ContactTurns::Waiter waiter) { return call_back(port, waiter.peer, waiter.machine); });
  senders_.clear();
  port.mailbox.port->heard.drain([&](std::size_t sender) {
    if (sender >= context_.columns) return;
    senders_.push_back(static_cast<WorkerId>(sender));
    if (port.awaits_status[sender]) prefetch(&port.correspondent(sender));
  });
  if (!senders_.empty()) port.inbox.follow_reader();
  for (const WorkerId sender : senders_) {
    heard_ = heard_in_turn_ = true;
    if (port.track() != Track::reply) events_.note_read(port.resident, sender);
    if (port.awaits_status[sender]) owe_status(port, sender);
  }
  senders_.clear();
  port.has_queue() ? port.sweeper.advance(senders_) : port.sweeper.stop();
  if (port.gaps.has_logged() && port.gaps.advance(senders_to(port)))
    port.resident.wake_for(arrival_reasons(port.track()));
  for (const WorkerId sender : senders_) owe_status(port, sender);
  if (port.grants.has_accounts() || port.inbox.spilled_bytes() != 0) grant_room(port);
  if (port.inbox.advance(port.grants.keeps_up(context_.now)))
    port.resident.wake_for(arrival_reasons(port.track()));
}

void Inbound::tell_all(const Resident& resident) {
  for (Port* port : resident.ports_in_use()) {
    port->grants.clear();
    for (const WorkerId sender : port->contacts.owners()) {
      if (sender != Contacts::kNobody && port->awaits_status[sender]) owe_status(*port, sender);
    }
  }
}

}  // namespace hearsay
