#include "protocol/messages/channels/outbound.hpp"

#include <numeric>

#include "protocol/messages/channels/backlog_hints.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostNoted = 256;
constexpr std::size_t kLeastGrouped = 64;
constexpr std::size_t kUsualRunBytes = 256;
constexpr std::size_t kMostDelivered = 2048;
// These bound the memory of questions to machines that take none.
constexpr std::size_t kMostAsks = 2048;
constexpr Time kAskKeptFor = 5 * kSecond;

// A hint for `Lookahead`: one step for the channel that an entry of the list names.
template <class List, class NameOf, class Step>
auto hint_for(const Residents& residents, const List& list, NameOf name_of, Step step) {
  return [&residents, &list, name_of, step](std::size_t index) {
    const ChannelName name = name_of(list[index]);
    if (Port* sender = residents.sender_of(name)) step(sender->outbox, name.receiver);
  };
}

constexpr auto kPlaces = [](Outbox& outbox, WorkerId to) { outbox.expect_places(to); };
constexpr auto kChannel = [](Outbox& outbox, WorkerId to) { outbox.expect_channel(to); };
constexpr auto kRelease = [](Outbox& outbox, WorkerId to) { outbox.expect_release(to); };
constexpr auto kDeparture = [](Outbox& outbox, WorkerId to) { outbox.expect_departure(to); };
constexpr auto kRestOfDeparture = [](Outbox& outbox, WorkerId to) {
  outbox.expect_rest_of_departure(to);
};

// The last hint for `Lookahead`, whose earlier ones must have loaded the channel. `start` gives the
// first message that is wanted of an entry's channel, and the mark of the last.
template <class List, class NameOf, class Start>
auto backlog_hint(const Residents& residents, const List& list, NameOf name_of,
                  BacklogHints& backlogs, Start start) {
  return [&residents, &list, &backlogs, name_of, start](std::size_t index) {
    const ChannelName name = name_of(list[index]);
    if (Port* sender = residents.sender_of(name)) {
      const Channel& channel = sender->outbox.channel(name.receiver);
      const auto [first, through] = start(list[index], channel);
      backlogs.add(sender->outbox, channel, first, through);
    }
  };
}

// Calls `apply` on each answer in the list, which releases messages up to `last_of` it, and empties
// the list.
template <class List, class NameOf, class LastOf, class Apply>
void apply_all(const Residents& residents, List& list, NameOf name_of, LastOf last_of,
               Apply apply) {
  const auto hint = [&](auto step) { return hint_for(residents, list, name_of, step); };
  BacklogHints backlogs(BacklogHints::Use::release);
  const auto accepted = [&](const auto& answer, const Channel& channel) {
    return std::pair(channel.head, last_of(answer));
  };
  Lookahead ahead(list.size(), hint(kPlaces), hint(kChannel), hint(kRelease),
                  backlog_hint(residents, list, name_of, backlogs, accepted));
  for (const auto& answer : list) {
    ahead.advance();
    backlogs.advance();
    apply(answer);
  }
  list.clear();
}

}  // namespace

MachineId Outbound::machine_of(const Channel& channel, WorkerId receiver) const {
  return channel.bound() ? channel.state.machine : destinations_.life(receiver).machine;
}

// Whether that binding is of another owner of the id than any waiting message was sent to.
bool Outbound::is_for_another(const Port& sender, const Channel& channel, WorkerId receiver,
                              Binding binding) const {
  const ColumnOwner owner = context_.view.owner(receiver);
  if (owner == ColumnOwner() || channel.cursor == kNoMessage) return false;
  const auto is_for_it = [&](std::uint32_t block) {
    return sender.outbox.reuses_addressed(block) == owner.reuses_at(binding);
  };
  return context_.view.is_bygone(receiver, binding) || !is_for_it(channel.cursor) ||
         !is_for_it(channel.tail);
}

std::optional<Obstacle> Outbound::obstacle(const Port& sender, const Channel& channel,
                                           WorkerId receiver) const {
  if (!destinations_.takes_messages(machine_of(channel, receiver)))
    return Obstacle::receiver_unreachable;
  const LifeRecord& life = destinations_.life(receiver);
  if (!life.takes_messages()) return Obstacle::receiver_not_running;
  if (is_for_another(sender, channel, receiver, life.binding))
    return Obstacle::receiver_not_running;
  if (life.binding > channel.state.binding) {
    return channel.bound() ? std::optional(Obstacle::receiver_not_running) : std::nullopt;
  }
  if (life.binding < channel.state.binding) return Obstacle::receiver_not_running;
  return channel.refused ? std::optional(Obstacle::receiver_stopping) : std::nullopt;
}

// With messages in flight, a status is on its way whatever the receiver's room.
bool Outbound::awaits_room(const Port& sender, const Channel& channel) const {
  return channel.granted && channel.cursor != kNoMessage && !channel.in_flight() &&
         !departures_.has_room(sender.outbox, channel);
}

bool Outbound::can_send(const Port& sender, const Channel& channel, WorkerId receiver) const {
  return departures_.may_leave(sender.outbox, channel) &&
         !departures_.gathers(sender.outbox, channel) && !obstacle(sender, channel, receiver);
}

void Outbound::hold(Port& sender, WorkerId receiver) {
  sender.outbox.set_held(receiver, true);
  any_held_ = true;
}

// If it returns true, `enlist` must follow.
bool Outbound::becomes_ready(Port& sender, WorkerId receiver) {
  Channel& channel = sender.outbox.channel(receiver);
  if (channel.cursor == kNoMessage) return false;
  const MachineId machine = machine_of(channel, receiver);
  if (channel.granted && !channel.bound() &&
      destinations_.life(receiver).binding > channel.state.binding) {
    channel.start_afresh();
  }
  if (!channel.requested && awaits_room(sender, channel)) channel.requested = ask(sender, receiver);
  if (channel.scheduled_for == machine) return false;
  if (!can_send(sender, channel, receiver)) {
    hold(sender, receiver);
    return false;
  }
  channel.scheduled_for = machine;
  sessions_.wake_for_channels(machine, context_.now);
  return true;
}

void Outbound::enlist(MachineId machine, ChannelName name) {
  if (name.track == Track::ordinary) return entry_for(work_, machine).ready.push_back(name);
  entry_for(side_ready_, machine).push_back(name);
  has_side_ready_[machine] = true;
}

void Outbound::schedule(Port& sender, WorkerId receiver) {
  if (becomes_ready(sender, receiver))
    enlist(sender.outbox.channel(receiver).scheduled_for, {sender.id, receiver, sender.track()});
}

// By the end of a long turn, its first messages and their channels have left the cache. So they are
// written as they are taken, in the order in which they lie, unless others wait for their sessions.
void Outbound::send_fresh() {
  Lookahead ahead(
      fresh_.size(), [&](std::size_t index) { sessions_.expect_session(fresh_[index].machine); },
      [&](std::size_t index) {
        const auto& [machine, name] = fresh_[index];
        sessions_.expect_early_fill(machine);
        residents_.sender_of(name)->outbox.expect_rest_of_departure(name.receiver);
      });
  for (const auto& [machine, name] : fresh_) {
    ahead.advance();
    Work& work = entry_for(work_, machine);
    bool stays = true;
    if (Session* session = work.ready.empty() ? sessions_.begin_early_fill(machine) : nullptr) {
      for (bool wrote = true; stays && std::exchange(wrote, false);)
        stays = send_some(*session, work, name, wrote);
      sessions_.end_early_fill(*session);
    }
    if (stays) enlist(machine, name);
  }
  fresh_.clear();
}

void Outbound::end_polls() {
  for (const auto& [machine, name] : fresh_) enlist(machine, name);
  fresh_.clear();
}

// Most workers have only a message or two in a turn, so each step is taken for all before the next.
void Outbound::begin_polls() {
  follow_resets();
  most_tallied_ = tallied_share(context_.plan.stream_bytes, context_.fleet.machines.size());
  expected_.clear();
  submitters_.clear();
  residents_.for_each_active_port([&](Port& sender) {
    if (sender.outbox.untaken() != 0) submitters_.push_back(&sender);
  });
  for (const Port* sender : submitters_) residents_.expect(sender->id);
  for (Port* sender : submitters_) {
    sender->outbox.expect_submissions();
    sender->resident.expect_absorb();
    sender->row.tracked().expect_coding();
  }
  for (Port* sender : submitters_) {
    sender->row.row().expect_high(sender->id);
    const std::uint64_t count = sender->outbox.untaken();
    for (std::uint32_t index = 0; count <= kMostExpected && index < count; ++index) {
      sender->outbox.expect_envelope(index);
      expected_.push_back({&sender->outbox, index});
    }
  }
  for (Expected& one : expected_) {
    one.receiver = one.outbox->peek_receiver(one.ahead);
    expect_ends(*one.outbox, one.receiver);
  }
  for (const Expected& one : expected_) expect_way(*one.outbox, one.receiver);
}

void Outbound::expect_ends(const Outbox& outbox, WorkerId receiver) const {
  outbox.expect_places(receiver);
  prefetch(&destinations_.life(receiver));
}

void Outbound::expect_way(const Outbox& outbox, WorkerId receiver) const {
  outbox.expect_channel(receiver);
  expect_fill(destinations_.life(receiver).machine);
}

void Outbound::poll(Port& sender, std::uint64_t count) {
  Outbox& outbox = sender.outbox;
  const std::size_t unexpected = count > kMostExpected ? count : 0;
  // A stream's one channel is in the cache already.
  const bool is_stream =
      unexpected != 0 && outbox.peek_receiver(0) == outbox.peek_receiver(kMostExpected);
  std::uint64_t taken = 0;
  Lookahead ahead(
      unexpected, [&](std::size_t index) { outbox.expect_envelope(index - taken); },
      [&](std::size_t index) {
        if (!is_stream) expect_ends(outbox, outbox.peek_receiver(index - taken));
      },
      [&](std::size_t index) {
        if (!is_stream) expect_way(outbox, outbox.peek_receiver(index - taken));
      },
      [&](std::size_t index) {
        if (!is_stream) outbox.expect_tail(outbox.peek_receiver(index - taken));
      });
  WorkerId last = kNoReceiver;
  for (; taken <= count; ++taken) {
    ahead.advance();
    const WorkerId receiver = taken < count ? outbox.take() : kNoReceiver;
    if (last != receiver && last != kNoReceiver && becomes_ready(sender, last)) {
      fresh_.push_back({outbox.channel(last).scheduled_for, {sender.id, last, sender.track()}});
      if (fresh_.size() >= context_.tuning.transport.channels_sent_together) send_fresh();
    }
    last = receiver;
  }
}

void Outbound::flush(Port& sender) {
  for (const WorkerId receiver : sender.outbox.listed()) {
    const Channel& channel = sender.outbox.channel(receiver);
    if (!channel.open() || obstacle(sender, channel, receiver)) continue;
    const MachineId machine = machine_of(channel, receiver);
    entry_for(work_, machine).is_flushed = true;
    sessions_.wake_for_channels(machine, context_.now);
  }
}

// Sends one run, and returns whether the channel is still ready.
bool Outbound::send_some(Session& session, Work& work, ChannelName name, bool& wrote) {
  Port* sender = residents_.sender_of(name);
  if (sender == nullptr) return false;
  Channel& channel = sender->outbox.channel(name.receiver);
  if (channel.scheduled_for != session.peer) return false;
  if (!can_send(*sender, channel, name.receiver) ||
      machine_of(channel, name.receiver) != session.peer ||
      !sender->outbox.take_turn(name.receiver)) {
    channel.scheduled_for = kNoMachine;
    hold(*sender, name.receiver);
    return false;
  }
  if (name.track == Track::ordinary && context_.turn.is_over()) return true;
  const LifeRecord& life = destinations_.life(name.receiver);
  if (life.binding != channel.state.binding) {
    channel.state.binding = life.binding;
    channel.note_start();
    channel.start_afresh();
  }
  channel.state.machine = session.peer;
  if (!channel.bound()) {
    sender->outbox.pass_over(name.receiver, sender->permit().first_binding);
    channel.gather_ms = 0;               // Its reader has caught up.
    channel.quiet_since = context_.now;  // No answer was due while it waited here.
  }
  bool tallied = name.track == Track::ordinary && session.peer != context_.self &&
                 work.tallied.size() < most_tallied_;
  const Mark first = sender->outbox.message(channel.cursor).envelope.mark;
  if (!departures_.send_run(session, *sender, name.receiver, life.phase, tallied)) return true;
  if (tallied) {
    const auto messages = static_cast<std::uint32_t>(channel.state.left.number - first.number + 1);
    work.tallied.push_back({name, messages, first});
  }
  wrote = true;
  channel.note_no_obstacle();
  if (can_send(*sender, channel, name.receiver)) return true;
  channel.scheduled_for = kNoMachine;
  if (channel.cursor != kNoMessage) hold(*sender, name.receiver);
  return false;
}

// Gives each ready channel a run, and returns whether another round may write more.
bool Outbound::send_round(Session& session, ReadyChannels& channels, const Lane& lane) {
  Work& work = work_[session.peer];
  const std::span<ChannelName> ready = channels.all();
  const auto hint = [&](auto step) { return hint_for(residents_, ready, std::identity(), step); };
  BacklogHints backlogs(BacklogHints::Use::departure);
  const auto unsent = [](ChannelName, const Channel& channel) {
    return std::pair(channel.cursor, kLastMark);
  };
  // After an outage a thousand may wait, and each acknowledgement makes room for only a few.
  const std::size_t likely = session.takes_runs(lane) ? lane.credit() / kUsualRunBytes : 0;
  const std::size_t hinted = std::min(ready.size(), likely);
  // A few that have only just become ready are in the cache, but for their payloads.
  const bool are_warm = hinted <= kMostExpected && !session.user_waits_for_room;
  for (std::size_t index = 0; are_warm && index < hinted; ++index) hint(kRestOfDeparture)(index);
  Lookahead ahead(are_warm ? 0 : hinted, hint(kPlaces), hint(kChannel), hint(kDeparture),
                  hint(kRestOfDeparture),
                  backlog_hint(residents_, ready, std::identity(), backlogs, unsent));
  std::size_t visited = 0;
  std::size_t kept = 0;
  std::size_t served = 0;
  bool wrote = false;
  for (; visited != ready.size(); ++visited) {
    ahead.advance();
    backlogs.advance();
    bool sent = false;
    const bool stays = send_some(session, work, ready[visited], sent);
    if (stays && !sent && (!session.takes_runs(lane) || context_.turn.is_over())) break;
    if (stays) ready[kept++] = ready[visited];
    if (sent) served = kept;
    wrote |= sent;
  }
  channels.end_round(visited, kept, served);
  return wrote && visited == ready.size();
}

// They get one round even if the turn has no time left. Returns whether any is still ready.
bool Outbound::fill_side_tracks(Session& session) {
  ReadyChannels& ready = side_ready_[session.peer];
  const Lane& lane = session.lane_for(Track::urgent);
  while (send_round(session, ready, lane) && !ready.empty() && context_.turn.has_time()) {
  }
  return has_side_ready_[session.peer] = !ready.empty();
}

bool Outbound::fill(Session& session) {
  Work& work = entry_for(work_, session.peer);
  const bool side_left = has_side_ready_[session.peer] && fill_side_tracks(session);
  while (!work.ready.empty() && !context_.turn.is_over() &&
         send_round(session, work.ready, session.small())) {
  }
  if (work.is_flushed && work.ready.empty() && !side_left) {
    work.is_flushed = false;
    if (session.has_room(session.small())) put_record(session.small().out, Record::flushing, [] {});
  }
  return !work.ready.empty() || side_left;
}

// Nothing waits for the answer: if none comes, a later review asks again. Returns false if it could
// not ask, and then the next review does.
bool Outbound::ask(Port& sender, WorkerId receiver) {
  Channel& channel = sender.outbox.channel(receiver);
  const MachineId machine = channel.state.machine;
  const std::size_t lane = channel.in_flight()                 ? channel.lane
                           : sender.track() == Track::ordinary ? kSmallLane
                                                               : kExpressLane;
  const bool can_ask =
      sessions_.has_route(machine) && requests_.has_room(asks_[lane], machine, kMostAsks);
  channel.quiet_since = can_ask ? context_.now : kLongAgo;
  if (can_ask)
    requests_.open(asks_[lane], {machine, key_of(sender, receiver), lane},
                   context_.now + kAskKeptFor);
  return can_ask;
}

void Outbound::drop_asks(MachineId machine) {
  for (const Requests::Kind kind : asks_) {
    for (const Request& request : requests_.close_all(kind, machine)) {
      const ChannelName name = channel_of(request);
      Port* sender = residents_.sender_of(name);
      if (sender != nullptr && sender->outbox.channel(name.receiver).open())
        sender->outbox.channel(name.receiver).quiet_since = kLongAgo;
    }
  }
}

Requester::Written Outbound::write(const Request& request, Session& session) {
  const ChannelName name = channel_of(request);
  Port* sender = residents_.sender_of(name);
  if (sender == nullptr) return Written::finished;
  const Channel& channel = sender->outbox.channel(name.receiver);
  if (channel.state.binding == 0 || channel.state.machine != session.peer) return Written::finished;
  const bool follows = channel.in_flight() && channel.lane == request.argument;
  Lane& lane = follows ? session.lane(channel.lane) : session.lane_for(name.track);
  if (!session.has_room(lane)) return Written::no_room;
  const Outbox& outbox = sender->outbox;
  const ChannelAsk ask{
      .name = name,
      .binding = channel.state.binding,
      .request = {awaits_room(*sender, channel) ? outbox.message(channel.cursor).letter() : 0,
                  channel.bytes},
      .in_flight = follows ? outbox.message(channel.head).envelope.mark : Mark{}};
  put_record(lane.out, Record::asks, [&] { ask.put(lane.out); });
  lane.expedite();
  return Written::finished;
}

void Outbound::rest(Port& sender, WorkerId receiver) {
  sender.outbox.rest(
      receiver, sender.row.can_list_changes_since(sender.outbox.channel(receiver).row_version));
}

void Outbound::apply(Port& sender, const ChannelStatus& status) {
  Outbox& outbox = sender.outbox;
  const WorkerId receiver = status.name.receiver;
  Channel& channel = outbox.channel(receiver);
  SendState& state = channel.state;
  const auto settle = [&](Mark last, Fate fate) { return outbox.settle(receiver, last, fate); };

  if (status.is_outgrown != channel.outgrown ||
      (channel.outgrown && status.accepted > state.accepted)) {
    channel.stuck_since = 0;
  }
  channel.outgrown = status.is_outgrown;
  channel.note_answer(status.reception != Reception::stopping && !status.is_withheld);
  outbox.note_readers(receiver, status.readers);

  // Marks past `left` belong to a successor of this sender on another machine, and say nothing
  // about the messages here.
  const bool has_gaps = status.dropped > state.settled;
  // A reply that is queued can be lost only with its asker. So one that is stopped holds nothing.
  const bool is_queued_for_good = sender.track() == Track::reply && status.accepted <= state.left &&
                                  status.reception < Reception::ended;
  const Mark delivered = is_queued_for_good ? status.accepted : status.confirmed;
  bool recorded = delivered > state.left || has_gaps || settle(delivered, Fate::delivered);
  if (status.reception == Reception::forgotten || status.accepted > state.left) {
    recorded = recorded && settle(state.left, Fate::unknown);
    // Those that have yet to leave would be refused too, a round trip at a time.
    if (const Mark last =
            channel.head != kNoMessage ? outbox.message(channel.tail).envelope.mark : Mark{};
        last < status.accepted) {
      recorded = recorded && settle(last, Fate::not_delivered);
    }
    channel.refused = status.reception >= Reception::stopping;
    channel.row_version = 0;
  } else {
    state.note_queued(status.accepted);
    if (status.reception >= Reception::stopping) {
      // What it did not accept it never will, so those are free to wait for a successor.
      channel.refused = true;
      state.left = state.accepted;
    }
    // Messages that were given up hide later ones that expire, until a question shows that.
    const bool may_hide = outbox.any_expire() && state.settled < state.accepted &&
                          std::max(status.confirmed, status.dropped) < state.settled;
    if (has_gaps || may_hide) fates_.ask(status.name, state.machine);
    if (!has_gaps && status.reception == Reception::ended) {
      recorded = recorded && settle(std::min(status.read, state.accepted), Fate::unknown) &&
                 settle(state.accepted, Fate::not_delivered);
    }
  }
  outbox.commit(receiver);

  if (status.reception != Reception::open) channel.rewind();
  const bool was_withheld = channel.withheld;
  channel.withheld = status.is_withheld;
  if (!channel.refused && !channel.withheld && channel.obstacle == Obstacle::receiver_stopping) {
    // What was withheld has been refused since then, and now waits for room like any other.
    if (was_withheld) {
      channel.obstacle = Obstacle::receiver_full;
    } else {
      channel.stuck_since = 0;
    }
  }
  channel.granted = status.room.has_value();
  channel.room = status.room.value_or(0);
  channel.gather_ms = status.gather_ms;
  // A grant that is too small was for a message that has since been given up.
  if (channel.room != 0) channel.requested = false;
  channel.record_full = !recorded;
  channel.quiet_since = context_.now;
  schedule(sender, receiver);
}

void Outbound::apply(const Delivered& delivered) {
  const ChannelName name = delivered.run.channel.name();
  Port* sender = residents_.sender_of(name);
  if (sender == nullptr) return;
  Outbox& outbox = sender->outbox;
  Channel& channel = outbox.channel(name.receiver);
  SendState& state = channel.state;
  const Mark first = delivered.run.first;
  const Mark last = delivered.run.last();
  if (last <= state.settled || last > state.left) outbox.note_late_acceptance(name.receiver, last);
  if (state.machine != delivered.machine || last > state.left || last <= state.settled) return;
  // It says nothing of earlier messages, and outcomes are given in order.
  const bool is_next = state.settled >= Mark{first.incarnation, first.number - 1} ||
                       (state.settled == state.accepted && channel.head != kNoMessage &&
                        outbox.message(channel.head).envelope.mark == first);
  if (!is_next) {
    ask(*sender, name.receiver);
    return;
  }
  channel.gather_ms = 0;  // Its reader has caught up, and no status will say so.
  state.note_queued(last);
  channel.note_answer(true);
  if (channel.outgrown) channel.stuck_since = 0;
  channel.record_full = !outbox.settle(name.receiver, last, Fate::delivered);
  outbox.commit(name.receiver);
  channel.quiet_since = context_.now;
  channel.open() ? schedule(*sender, name.receiver) : rest(*sender, name.receiver);
}

void Outbound::on_tally(MachineId machine, Reader& in) {
  const Tally tally = Tally::take(in);
  // A status that came before may settle what precedes one of these runs.
  if (!noted_.empty()) apply_statuses();
  auto& runs = entry_for(work_, machine).tallied;
  if (!in.ok() || tally.count > runs.size()) return in.fail();
  auto exception = tally.exceptions.begin();
  for (std::size_t index = 0; index < tally.count; ++index) {
    if (exception != tally.exceptions.end() && *exception == index) {
      ++exception;
    } else {
      delivered_.push_back({machine, runs[index]});
    }
  }
  runs.drop_first(tally.count);
  if (delivered_.size() >= kMostDelivered) apply_statuses();
}

void Outbound::on_statuses(MachineId machine, Reader& in) {
  if (is_reset_[machine]) follow_resets();
  bool awaited = machine == context_.self;
  while (!in.empty()) {
    const ChannelStatus status = ChannelStatus::take(in);
    if (!in.ok() || status.name.receiver >= context_.columns) continue;
    awaited = awaited || status.room || status.reception != Reception::open;
    noted_.push_back({machine, status});
    if (noted_.size() == kMostNoted) apply_statuses();
  }
  if (awaited) apply_statuses();
}

// A worker's messages of one turn lie side by side, but their tallies come from many machines. This
// brings them together again, and keeps the order within each channel.
void Outbound::group_by_sender() {
  std::array<std::uint32_t, 256 + 1> starts{};
  // A machine's workers may have ids with any stride.
  const auto group_of = [](const Delivered& one) {
    return one.run.channel.name().sender * 0x9e3779b1U >> 24;
  };
  for (const Delivered& one : delivered_) ++starts[group_of(one) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  grouped_.resize(delivered_.size());
  for (const Delivered& one : delivered_) grouped_[starts[group_of(one)]++] = one;
  std::swap(delivered_, grouped_);
}

// A status follows a chain of cache misses. Those of a turn's statuses are made to overlap.
void Outbound::apply_statuses() {
  if (delivered_.size() >= kLeastGrouped) group_by_sender();
  apply_all(
      residents_, delivered_, [](const Delivered& one) { return one.run.channel.name(); },
      [](const Delivered& one) { return one.run.last(); },
      [&](const Delivered& one) { apply(one); });
  apply_all(
      residents_, noted_, [](const Noted& one) { return one.status.name; },
      [](const Noted& one) { return one.status.accepted; }, [&](const Noted& one) { apply(one); });
}

void Outbound::apply(const Noted& noted) {
  const auto& [machine, status] = noted;
  Port* sender = residents_.sender_of(status.name);
  if (sender == nullptr) return;
  sender->outbox.note_late_acceptance(status.name.receiver, status.accepted);
  const SendState& state = sender->outbox.channel(status.name.receiver).state;
  if (state.binding != 0 && state.binding == status.binding && state.machine == machine)
    apply(*sender, status);
}

void Outbound::record_fates() {
  record_at_ = kEndOfTime;
  residents_.for_each_active_port(
      [&](Port& sender) { record_at_ = std::min(record_at_, sender.outbox.record_waiting()); });
  fates_.record([&](Port& sender, WorkerId receiver, bool all) {
    Channel& channel = sender.outbox.channel(receiver);
    channel.record_full = !all;
    if (!all) return;
    if (channel.bound()) ask(sender, receiver);
    schedule(sender, receiver);
  });
}

void Outbound::on_reset(MachineId machine) {
  apply_statuses();
  entry_for(work_, machine).tallied.clear();
  is_reset_[machine] = any_reset_ = true;
  // Its own session alone can start again while sessions are being written.
  if (machine == context_.self) follow_resets();
}

void Outbound::follow_resets() {
  if (!std::exchange(any_reset_, false)) return;
  const MachineSet was_reset = std::exchange(is_reset_, {});
  residents_.for_each_port([&](Port& sender) {
    for (const WorkerId receiver : sender.outbox.listed()) {
      Channel& channel = sender.outbox.channel(receiver);
      if (!was_reset[channel.state.machine]) continue;
      // A refusal may have come from an outdated copy of the machine. A true one is given again.
      // A channel that waits for room only asks again: a copy in flight could pass for news.
      const bool is_full = awaits_room(sender, channel);
      channel.start_afresh();
      channel.granted = is_full;
      channel.room = 0;
      if (channel.bound()) ask(sender, receiver);
      schedule(sender, receiver);
    }
  });
}

}  // namespace hearsay
