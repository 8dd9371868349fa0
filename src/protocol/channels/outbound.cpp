#include "protocol/channels/outbound.hpp"

namespace hearsay {
namespace {

// After its own gap, an agent listens this long before it gives up on anybody.
constexpr Time kCatchUp = kSecond;
// A machine may have run for this long after its last bulletin.
constexpr Time kRanUnheard = 9 * kTick;
constexpr std::size_t kMostNoted = 64;

// A refused channel tries again after each reset of its session. Its timeout runs on until that try
// succeeds, or frequent resets would put the timeout off for as long as they lasted.
void note_no_obstacle(Channel& channel) {
  if (channel.obstacle != Obstacle::receiver_stopping) channel.stuck_since = 0;
}

}  // namespace

MachineId Outbound::machine_of(const Channel& channel, WorkerId receiver) const {
  return channel.bound() ? channel.state.machine : roster_.life(receiver).machine;
}

std::optional<Obstacle> Outbound::obstacle(const Channel& channel, WorkerId receiver) const {
  if (!roster_.is_reachable(machine_of(channel, receiver))) return Obstacle::receiver_unreachable;
  const LifeRecord& life = roster_.life(receiver);
  if (life.phase != Phase::running) return Obstacle::receiver_not_running;
  if (life.binding > channel.state.binding) {
    return channel.bound() ? std::optional(Obstacle::receiver_not_running) : std::nullopt;
  }
  if (life.binding < channel.state.binding) return Obstacle::receiver_not_running;
  return channel.refused ? std::optional(Obstacle::receiver_stopping) : std::nullopt;
}

// With messages in flight, a status is on its way whatever the receiver's room.
bool Outbound::awaits_room(const Resident& sender, const Channel& channel) const {
  return channel.granted && channel.cursor != kNoMessage && !channel.in_flight() &&
         !departures_.has_room(sender.outbox, channel);
}

bool Outbound::can_send(const Resident& sender, const Channel& channel, WorkerId receiver) const {
  return departures_.may_leave(sender.outbox, channel) && !obstacle(channel, receiver);
}

void Outbound::schedule(Resident& sender, WorkerId receiver) {
  Channel& channel = sender.outbox.channel(receiver);
  if (channel.cursor == kNoMessage) return;
  const MachineId machine = machine_of(channel, receiver);
  if (channel.granted && !channel.bound() &&
      roster_.life(receiver).binding > channel.state.binding) {
    channel.start_afresh();
  }
  if (!channel.requested && awaits_room(sender, channel)) {
    channel.requested = true;
    ask(sender, receiver);
  }
  if (channel.scheduled_for == machine) return;
  if (!can_send(sender, channel, receiver)) {
    any_held_ = true;
    return;
  }
  channel.scheduled_for = machine;
  entry_for(work_, machine).ready.push_back({sender.id, receiver});
  sessions_.wake_for_channels(machine, context_.now);
}

void Outbound::expect(const Resident& sender, WorkerId receiver) const {
  if (receiver >= context_.columns) return;
  sender.outbox.expect_channel(receiver);
  prefetch(&roster_.life(receiver));
}

// An envelope names its channel, so all the envelopes are asked for first.
void Outbound::expect_submissions() const {
  for (const auto& sender : residents_) sender->outbox.expect_envelopes();
  for (const auto& sender : residents_) {
    sender->outbox.peek_receivers([&](WorkerId receiver) { expect(*sender, receiver); });
  }
}

// The channel must be in the cache.
void Outbound::expect_release(Resident& sender, WorkerId receiver) {
  const std::uint32_t block = sender.outbox.channel(receiver).head;
  if (block == kNoMessage) return;
  prefetch(&sender.outbox.message(block));
  prefetch_to_write(reinterpret_cast<const std::byte*>(&sender.mailbox.tickets[block]), 1);
}

std::uint64_t Outbound::poll(Resident& sender) {
  const std::uint64_t count = sender.outbox.untaken();
  WorkerId last = kNoReceiver;
  for (std::uint64_t taken = 0; taken <= count; ++taken) {
    const WorkerId receiver = taken < count ? sender.outbox.take() : kNoReceiver;
    if (last != receiver && last != kNoReceiver) schedule(sender, last);
    last = receiver;
  }
  return count;
}

// Sends one run, and returns whether the channel is still ready.
bool Outbound::send_some(Session& session, ChannelName name, bool& wrote) {
  Resident* sender = residents_.find(name.sender);
  if (sender == nullptr) return false;
  Channel& channel = sender->outbox.channel(name.receiver);
  if (channel.scheduled_for != session.peer) return false;
  if (!can_send(*sender, channel, name.receiver) ||
      machine_of(channel, name.receiver) != session.peer) {
    channel.scheduled_for = kNoMachine;
    any_held_ = true;
    return false;
  }
  if (const LifeRecord& life = roster_.life(name.receiver); life.binding != channel.state.binding) {
    channel.state.binding = life.binding;
    channel.stuck_since = 0;
    channel.start_afresh();
  }
  channel.state.machine = session.peer;
  if (!departures_.send_run(session, *sender, name.receiver)) return true;
  wrote = true;
  note_no_obstacle(channel);
  if (can_send(*sender, channel, name.receiver)) return true;
  channel.scheduled_for = kNoMachine;
  any_held_ = any_held_ || channel.cursor != kNoMessage;
  return false;
}

bool Outbound::fill(Session& session) {
  Work& work = entry_for(work_, session.peer);
  // The channels take turns, a run each.
  for (bool wrote = true; std::exchange(wrote, false) && !work.ready.empty();) {
    std::size_t kept = 0;
    std::size_t served = 0;
    for (const ChannelName name : work.ready) {
      bool sent = false;
      if (send_some(session, name, sent)) work.ready[kept++] = name;
      if (sent) served = kept;
      wrote |= sent;
    }
    work.ready.resize(kept);
    std::rotate(work.ready.begin(), work.ready.begin() + static_cast<std::ptrdiff_t>(served),
                work.ready.end());
  }
  nominations_.fill(session);

  Buffer& out = session.small().out;
  while (!work.asks.empty() && session.has_room(session.small())) {
    put_list(out, Record::asks, work.asks, [&](ChannelName name) {
      Resident* sender = residents_.find(name.sender);
      if (sender == nullptr) return;
      Channel& channel = sender->outbox.channel(name.receiver);
      if (channel.asking == session.peer) channel.asking = kNoMachine;
      if (channel.state.machine != session.peer) return;
      out.fixed(name);
      out.fixed(channel.state.binding);
      out.varint(awaits_room(*sender, channel) ? sender->outbox.message(channel.cursor).letter()
                                               : 0);
      out.varint(channel.bytes);
    });
    session.small().expedite();
  }
  return !work.ready.empty() || !work.asks.empty();
}

void Outbound::ask(Resident& sender, WorkerId receiver) {
  Channel& channel = sender.outbox.channel(receiver);
  channel.quiet_since = context_.now;
  if (std::exchange(channel.asking, channel.state.machine) == channel.state.machine) return;
  entry_for(work_, channel.state.machine).asks.push_back({sender.id, receiver});
  sessions_.wake(channel.state.machine, context_.now);
}

void Outbound::apply(Resident& sender, const ChannelStatus& status) {
  Outbox& outbox = sender.outbox;
  const WorkerId receiver = status.name.receiver;
  Channel& channel = outbox.channel(receiver);
  SendState& state = channel.state;
  const auto settle = [&](Mark last, Fate fate) { return outbox.settle(receiver, last, fate); };

  // Marks past `left` belong to a successor of this sender on another machine, and say nothing
  // about the messages here.
  const bool has_gaps = status.dropped > state.settled;
  bool recorded =
      status.confirmed > state.left || has_gaps || settle(status.confirmed, Fate::delivered);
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
    state.accepted = std::max(state.accepted, status.accepted);
    if (status.reception >= Reception::stopping) {
      // What it did not accept it never will, so those are free to wait for a successor.
      channel.refused = true;
      state.left = state.accepted;
    }
    if (has_gaps) {
      fates_.ask(status.name, state.machine);
    } else if (status.reception == Reception::ended) {
      recorded = recorded && settle(std::min(status.read, state.accepted), Fate::unknown) &&
                 settle(state.accepted, Fate::not_delivered);
    }
  }
  outbox.commit(receiver);

  if (status.reception != Reception::open) channel.rewind();
  if (!channel.refused && channel.obstacle == Obstacle::receiver_stopping) channel.stuck_since = 0;
  channel.granted = status.room.has_value();
  channel.room = status.room.value_or(0);
  // A grant that is too small was for a message that has since been given up.
  if (channel.room != 0) channel.requested = false;
  channel.record_full = !recorded;
  channel.quiet_since = context_.now;
  schedule(sender, receiver);
}

void Outbound::on_statuses(MachineId machine, Reader& in) {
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

// A status follows a chain of cache misses. Those of a turn's statuses are made to overlap.
void Outbound::apply_statuses() {
  const auto for_each_channel = [&](auto visit) {
    for (const Noted& noted : noted_) {
      if (Resident* sender = residents_.find(noted.status.name.sender))
        visit(*sender, noted.status.name.receiver);
    }
  };
  for_each_channel([](Resident& sender, WorkerId to) { sender.outbox.expect_channel(to); });
  for_each_channel(expect_release);
  for (const auto& [machine, status] : noted_) {
    Resident* sender = residents_.find(status.name.sender);
    if (sender == nullptr) continue;
    const SendState& state = sender->outbox.channel(status.name.receiver).state;
    if (state.binding != 0 && state.binding == status.binding && state.machine == machine)
      apply(*sender, status);
  }
  noted_.clear();
}

void Outbound::record_fates() {
  fates_.record([&](Resident& sender, WorkerId receiver, bool all) {
    Channel& channel = sender.outbox.channel(receiver);
    channel.record_full = !all;
    if (!all) return;
    if (channel.bound()) ask(sender, receiver);
    schedule(sender, receiver);
  });
}

void Outbound::on_reset(MachineId machine) {
  apply_statuses();
  for (const auto& sender : residents_) {
    for (const WorkerId receiver : sender->outbox.listed()) {
      Channel& channel = sender->outbox.channel(receiver);
      if (channel.state.machine != machine) continue;
      // A refusal may have come from an outdated copy of the machine. A true one is given again.
      channel.start_afresh();
      if (channel.bound()) ask(*sender, receiver);
      schedule(*sender, receiver);
    }
  }
}

// Fails the messages at the front that have expired without leaving, and asks about those that
// left. Returns false if the record of outcomes is full.
bool Outbound::fail_expired(Resident& sender, WorkerId receiver) {
  Outbox& outbox = sender.outbox;
  Channel& channel = outbox.channel(receiver);
  if (channel.state.settled < channel.state.accepted) return true;
  const Mark last = outbox.last_expired(channel);
  if (last == Mark{}) return true;
  if (channel.bound()) {
    fates_.ask({sender.id, receiver}, channel.state.machine);
    return true;
  }
  if (!outbox.settle(receiver, last, Fate::not_delivered)) return false;
  outbox.commit(receiver);
  channel.give_up_flight();
  return true;
}

// Outcomes are given in order, so what waits behind accepted messages waits for theirs. Returns
// false if the record of outcomes is full.
bool Outbound::expire(Resident& sender, WorkerId receiver, Time since, bool unreachable) {
  Outbox& outbox = sender.outbox;
  Channel& channel = outbox.channel(receiver);
  const Time cutoff = context_.now - context_.fleet.settings.delivery_timeout.count();
  if (since > cutoff || context_.now - context_.awake_since < kCatchUp) return true;
  if (channel.bound() && !unreachable) return true;

  const SendState before = channel.state;
  bool recorded = outbox.settle(receiver, before.accepted, Fate::unknown);
  for (std::uint32_t index = channel.head; recorded && index != kNoMessage;
       index = outbox.message(index).next) {
    const Envelope& envelope = outbox.message(index).envelope;
    if (envelope.sent_at > cutoff) break;
    recorded = outbox.settle(receiver, envelope.mark,
                             envelope.mark <= before.left ? Fate::unknown : Fate::not_delivered);
  }
  if (channel.state.settled != before.settled) {
    outbox.commit(receiver);
    channel.give_up_flight();
  }
  return recorded;
}

void Outbound::review(Resident& sender, WorkerId receiver) {
  const Time now = context_.now;
  Channel& channel = sender.outbox.channel(receiver);
  if (!fail_expired(sender, receiver)) channel.record_full = true;
  const MachineId machine = machine_of(channel, receiver);
  std::optional<Obstacle> found = obstacle(channel, receiver);
  const bool full = awaits_room(sender, channel);
  if (!found && full) found = Obstacle::receiver_full;
  // A machine can be heard and still not answer, if the way there is broken.
  const Time unanswered = sessions_.unanswered_since(machine);
  const Time heard = roster_.is_reachable(machine) ? now : roster_.heard_at(machine);
  const bool mute = unanswered != 0 && heard - unanswered > roster_.patience();
  if (mute && (channel.bound() || !found)) found = Obstacle::receiver_unreachable;

  const bool unreachable = found == Obstacle::receiver_unreachable;
  if (!found) {
    note_no_obstacle(channel);
  } else if (channel.stuck_since == 0 ||
             (channel.obstacle == Obstacle::receiver_full && *found != channel.obstacle)) {
    channel.stuck_since = now;
  }
  if (found) channel.obstacle = *found;
  if (found && *found != Obstacle::receiver_full) {
    // A message sent to a receiver that had long been gone waits its full time all the same.
    const Time since = !unreachable ? channel.stuck_since
                       : mute       ? unanswered
                                    : std::max({roster_.heard_at(machine) + kRanUnheard,
                                                context_.started_at, sessions_.excused_at(machine)});
    if (!expire(sender, receiver, since, unreachable)) channel.record_full = true;
  }
  if (channel.record_full) {
    channel.obstacle = Obstacle::outcomes_unread;
    if (channel.stuck_since == 0) channel.stuck_since = now;
  }
  // Statuses come unasked. Asking covers those that the receiver's side could not keep track of.
  // A worker with many channels open asks about no more than 250 a second.
  const Time patience = context_.tuning.transport.ask_gap *
                        static_cast<Time>(1 + sender.outbox.listed().size() / 250);
  if (unreachable) {
    extra_links_.note_missed(machine);
  } else if ((channel.bound() || full) &&
             now - channel.quiet_since >
                 (found && !full && !channel.refused ? 4 * kTick : patience)) {
    ask(sender, receiver);
  }
  schedule(sender, receiver);
}

void Outbound::review(bool periodic) {
  if (periodic) ++reviews_;
  // Most channels only wait for a status, and each look at one is a cache miss.
  const bool all = std::exchange(any_held_, false);
  if (!all && !periodic) return;
  for (const auto& sender : residents_) {
    std::vector<WorkerId>& listed = sender->outbox.listed();
    const bool many = listed.size() > context_.tuning.transport.many_channels;
    std::erase_if(listed, [&](WorkerId receiver) {
      const bool its_turn = periodic && (receiver + reviews_) % 4 == 0;
      // When a zone is down, thousands wait for it. The roster says so without a cache miss each.
      if (!its_turn && (!all || (many && !roster_.can_be_sent_to(receiver)))) {
        any_held_ = any_held_ || all;
        return false;
      }
      Channel& channel = sender->outbox.channel(receiver);
      if (channel.open()) {
        // One that only waits to hear from its receiver is in no hurry.
        if (channel.cursor != kNoMessage || its_turn) review(*sender, receiver);
        any_held_ = any_held_ || channel.cursor != kNoMessage;
        return false;
      }
      channel.listed = channel.record_full = channel.granted = channel.refused = false;
      channel.stuck_since = 0;
      return true;
    });
  }
}

}  // namespace hearsay
