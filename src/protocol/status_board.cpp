#include "protocol/status_board.hpp"

#include "base/version.hpp"

namespace hearsay {
namespace {

void list_machines(StatusBoard& board, const Context& context, const Network& network,
                   const Roster& roster) {
  for (const MachineEntry& machine : context.fleet.machines) {
    if (machine.retired) continue;
    const Link* next = network.routes.next_hop(machine.id);
    const Time heard_at = roster.heard_at(machine.id);
    const bool is_heard = roster.is_heard(machine.id);
    const bool is_withdrawn = network.link_states.handicap(machine.id) == LinkStates::kWithdrawn;
    board.machines.push({.machine = machine.id,
                         .witness = machine.witness,
                         .heard = is_heard,
                         .unheard_for = age_of(heard_at != 0 ? heard_at : kLongAgo, context.now),
                         .hops = static_cast<std::uint8_t>(network.routes.hops(machine.id)),
                         .next_hop = next != nullptr ? next->peer : MachineId{0},
                         .serves_metrics = !machine.metrics.empty(),
                         .stopping = is_heard && is_withdrawn});
    if (const Link* link = network.links.neighbour(machine.id)) {
      const Time round_trip = link->clock.is_known() ? link->clock.round_trip() : 0;
      board.links.push({machine.id, link->state(), Duration(round_trip), link->queued()});
    } else if (context.topology.is_neighbour(machine.id)) {
      board.links.push({machine.id, network.dialler.is_dialling(machine.id) ? LinkState::connecting
                                                                            : LinkState::down});
    }
  }
}

// Those of the sender's earlier incarnations cannot be counted.
std::uint64_t queued_and_unsettled(const SendState& state) {
  const bool one_incarnation = state.accepted.incarnation == state.settled.incarnation;
  return state.accepted.number - (one_incarnation ? state.settled.number : 0);
}

// The public ids of the workers between which a channel's newest message goes. Either column may
// have another owner by now.
std::pair<WorkerId, WorkerId> ends_of(Port& sender, WorkerId receiver, const View& view) {
  const Channel& channel = sender.outbox.channel(receiver);
  if (channel.head == kNoMessage) {
    return {view.id_at(sender.id, channel.state.left.incarnation),
            view.id_at(receiver, channel.state.binding)};
  }
  const Envelope& last = sender.outbox.message(channel.tail).envelope;
  const int reuses = view.owner(receiver).reuses;
  return {view.id_at(sender.id, last.mark.incarnation),
          public_id(receiver, reuses - static_cast<std::int8_t>(reuses - last.reuses))};
}

bool can_name(WorkerId sender, WorkerId receiver) {
  return std::max(reuses_of(sender), reuses_of(receiver)) != ColumnOwner::kForgotten;
}

void list_stuck(ChannelSurvey& board, const StuckChannel& channel) {
  if (can_name(channel.sender, channel.receiver)) board.stuck.push(channel);
  StuckTotal& total = board.stuck_totals[static_cast<std::size_t>(channel.obstacle)];
  ++total.channels;
  total.longest = std::max(total.longest, channel.stuck_for);
  ++board.stuck_of_sender[channel.sender];
}

// Lists each once, whether the agent has trouble with it, the worker itself refuses sends on it,
// or both.
void list_stuck_channels(ChannelSurvey& board, Port& sender, const Context& context,
                         const Roster& roster) {
  const Time refused_since =
      sender.permit().phase == Phase::running ? sender.mailbox.port->refused_since.load() : 0;
  const auto list = [&](WorkerId receiver, Obstacle obstacle, Time since) {
    const Channel& channel = sender.outbox.channel(receiver);
    const bool is_kept = obstacle == Obstacle::receiver_not_running;
    auto [from, to] = ends_of(sender, receiver, context.view);
    if (obstacle == Obstacle::outcomes_unread)
      from = context.view.id_at(sender.id, sender.permit().incarnation);
    list_stuck(board,
               {from, to, obstacle, Duration(context.now - std::clamp<Time>(since, 0, context.now)),
                channel.count + (is_kept ? queued_and_unsettled(channel.state) : 0)});
  };
  for (std::size_t index = 0; refused_since != 0 && index < context.columns; ++index) {
    const auto receiver = static_cast<WorkerId>(index);
    if (sender.mailbox.is_refused(receiver) && sender.outbox.channel(receiver).stuck_since == 0)
      list(receiver, Obstacle::outcomes_unread, refused_since);
  }
  for (const WorkerId receiver : sender.outbox.listed()) {
    const Channel& channel = sender.outbox.channel(receiver);
    const bool is_refused = refused_since != 0 && sender.mailbox.is_refused(receiver);
    if (channel.stuck_since == 0) {
      // Its messages wait in a kept queue.
      const LifeRecord& life = roster.life(receiver);
      if (!is_refused && channel.open() && life.phase != Phase::running && life.awaits_successor)
        list(receiver, Obstacle::receiver_not_running,
             std::max(life.last_end_at, context.started_at));
      continue;
    }
    list(receiver, is_refused || channel.record_full ? Obstacle::outcomes_unread : channel.obstacle,
         channel.stuck_since);
  }
}

void list_fed_backlogs(ChannelSurvey& board, Port& sender, const View& view) {
  for (const WorkerId receiver : sender.outbox.listed()) {
    if (board.fed_backlogs.count == board.fed_backlogs.items.size()) return;
    // First, since each look at a channel is a miss.
    if (view.health(receiver).peek().backlog.senders == 0) continue;
    const SendState& state = sender.outbox.channel(receiver).state;
    if (state.accepted <= state.settled) continue;
    if (const auto [from, to] = ends_of(sender, receiver, view); can_name(from, to))
      board.fed_backlogs.push({from, to, queued_and_unsettled(state)});
  }
}

}  // namespace

bool StatusWriter::survey_some() {
  const bool is_over = pass_.advance([&](Resident& resident) {
    std::size_t looks = 0;
    for (Port* port : resident.queues()) {
      list_stuck_channels(next_, *port, context_, roster_);
      looks += port->outbox.listed().size();
    }
    list_fed_backlogs(next_, resident.ordinary, context_.view);
    return looks;
  });
  if (is_over) last_ = std::exchange(next_, {});
  return is_over;
}

void StatusWriter::publish() {
  pass_.begin();
  survey_some();
  write();
}

void StatusWriter::serve() {
  if (survey_some()) write();
}

void StatusWriter::write() const {
  context_.view.header->status.edit([&](StatusBoard& board) {
    board.metrics = context_.metrics;
    board.waiting_for.count = board.links.count = 0;
    board.queues.count = board.machines.count = 0;
    for (const MachineId witness : network_.reservation.waiting_for())
      board.waiting_for.push(witness);
    list_machines(board, context_, network_, roster_);
    for (const auto& resident : residents_) {
      if (!resident->permit().hosted) continue;
      const Inbox& inbox = resident->ordinary.inbox;
      std::uint64_t held_bytes = 0;
      for (const Port* port : resident->ports_in_use()) held_bytes += port->outbox.bytes();
      const auto stuck = last_.stuck_of_sender.find(context_.view.id_at(resident->id));
      QueueStatus queue{
          .worker = resident->id,
          .unread = resident->unread(),
          .oldest_unread = Duration(resident->oldest_age()),
          .spilled_bytes = inbox.spilled_bytes(),
          .send_buffer_bytes = held_bytes,
          .refusals = resident->mailbox.header->refusals.load(std::memory_order_relaxed),
          .disk_wait = Duration(inbox.disk_is_hung() ? inbox.disk_wait() : 0)};
      if (stuck != last_.stuck_of_sender.end()) queue.stuck_channels = stuck->second;
      board.queues.push(queue);
    }
    board.stuck = last_.stuck;
    board.fed_backlogs = last_.fed_backlogs;
    board.stuck_totals.count = board.version.count = 0;
    for (StuckTotal total : last_.stuck_totals) {
      total.obstacle = static_cast<Obstacle>(board.stuck_totals.count);
      board.stuck_totals.push(total);
    }
    for (const char letter : std::string_view(version())) board.version.push(letter);
  });
}

}  // namespace hearsay
