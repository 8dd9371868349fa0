// The part of `Outbound` that looks over waiting channels, and fails messages by time.
#include "protocol/messages/channels/outbound.hpp"

namespace hearsay {
namespace {

// After its own gap, an agent listens this long in all before it gives up on anybody.
constexpr Time kCatchUp = kSecond;
// A machine may have run for this long after its last bulletin.
constexpr Time kRanUnheard = 9 * kTick;
// A cut that ends just in time takes this long to give a route again.
constexpr Time kLastDial = 7 * kTick;
// A far machine also needs these round trips for that. Over a longer one no link is made.
constexpr Time kTripsToDial = 4;
constexpr Time kLongestDialledTrip = 2500 * kMillisecond;
// A machine that is written off gets this long to tell the true outcomes, however long the timeout.
constexpr Time kWaitForWrittenOff = 5 * kSecond;
// An answer that is in a queue at either end needs no question, which would only lengthen that.
constexpr Time kLagsAwaited = 3;
constexpr Time kLongestLagAwaited = 4 * kSecond;

Time time_to_dial(Time transit) {
  return kLastDial + kTripsToDial * std::min(transit, kLongestDialledTrip);
}

}  // namespace

// Fails the messages at the front that have not left, and have expired or are for a retired worker.
// Asks about those that expired after they left. Returns false if the record of outcomes is full.
bool Outbound::fail_hopeless(Port& sender, WorkerId receiver) {
  Outbox& outbox = sender.outbox;
  Channel& channel = outbox.channel(receiver);
  // Nobody is told the fate of a reply, so it need not be found out.
  const bool needs_fates = sender.track() != Track::reply;
  if (needs_fates && channel.state.settled < channel.state.accepted) return true;
  // A successor can use no reply, even if the queue is kept for it.
  const Mark last = std::max(
      {outbox.last_expired(channel), channel.bound() ? Mark{} : outbox.last_for_retired(receiver),
       needs_fates ? Mark{} : outbox.last_for_ended(channel, destinations_.life(receiver))});
  if (last == Mark{}) return true;
  if (needs_fates && channel.bound()) {
    fates_.ask({sender.id, receiver, sender.track()}, channel.state.machine);
    return true;
  }
  if (!outbox.settle(receiver, last, needs_fates ? Fate::not_delivered : Fate::unknown))
    return false;
  outbox.commit(receiver);
  channel.give_up_flight();
  return true;
}

// Until it has caught up after a gap, it judges as of the last moment since which it has.
Time Outbound::judged_at() const {
  const bool has_caught_up = context_.now - context_.awake_since >= kCatchUp;
  return has_caught_up ? context_.now : context_.awake.ago(kCatchUp, context_.now);
}

// What has waited since then has had that time, under this agent or earlier ones.
Time Outbound::waited_since(Time span) const {
  const Time judged = judged_at();
  const Time earlier = context_.started_at - (judged - span);
  if (is_unknown(judged) || earlier <= 0) return judged - span;
  return context_.served().ago(earlier, context_.started_at);
}

// A new agent has heard nobody, which counts only from where the last one had lost them too.
Time Outbound::watched_since(const Channel& channel, MachineId machine) const {
  const ViewHeader& view = *context_.view.header;
  const Time dial = time_to_dial(view.least_transits[machine].load() * kTransitUnit);
  // It has had to dial afresh, however far the last one had got. That can outlast the timeout.
  const Time for_own_dial =
      context_.started_at + kCatchUp + dial - context_.fleet.settings.delivery_timeout.count();
  const Time lost_at =
      channel.stuck_since == 0
          ? context_.started_at
          : std::max(channel.stuck_since, view.beats[machine].load() + kRanUnheard + dial);
  return std::max(std::min(context_.started_at, lost_at), for_own_dial);
}

// Whether its messages have left for a machine that has long been unheard, and the receiver now
// runs on another. After a cut of this machine's own, routes come before any word of the move.
bool Outbound::is_stranded(const Channel& channel, WorkerId receiver) const {
  const MachineId machine = channel.state.machine;
  if (!channel.bound() ||
      first_incarnation_of(destinations_.life(receiver).stay) <= channel.state.binding ||
      destinations_.is_reachable(machine) || sessions_.has_route(machine) ||
      !destinations_.can_be_sent_to(receiver)) {
    return false;
  }
  const Time lost_at = destinations_.heard_at(machine) + kRanUnheard + kLastDial;
  const MachineEntry* entry = context_.fleet.machine(machine);
  // Any other may only be paused, and its queue would then be read after the successor's.
  const bool is_gone = entry != nullptr && entry->written_off;
  return std::max(lost_at, watched_since(channel, machine)) <=
         std::max(timed_out_before(), is_gone ? waited_since(kWaitForWrittenOff) : kLongAgo);
}

// A worker that sends to a column's next owner has taken the last one's open messages as `unknown`.
// Returns false if the record of outcomes is full.
bool Outbound::give_up_stranded(Port& sender, WorkerId receiver) {
  Channel& channel = sender.outbox.channel(receiver);
  if (!channel.bound() ||
      !(is_stranded(channel, receiver) || sender.outbox.has_turned_to_successor(receiver)))
    return true;
  if (!sender.outbox.settle(receiver, channel.state.left, Fate::unknown)) return false;
  sender.outbox.commit(receiver);
  channel.give_up_flight();
  return true;
}

// Outcomes are given in order, so what waits behind accepted messages waits for theirs. Returns
// false if the record of outcomes is full.
bool Outbound::expire(Port& sender, WorkerId receiver, Time since, bool gives_up_bound) {
  Outbox& outbox = sender.outbox;
  Channel& channel = outbox.channel(receiver);
  const Time cutoff = timed_out_before();
  if (since > cutoff || (channel.bound() && !gives_up_bound)) return true;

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

void Outbound::review(Port& sender, WorkerId receiver) {
  const Time now = context_.now;
  Channel& channel = sender.outbox.channel(receiver);
  if (!give_up_stranded(sender, receiver) || !fail_hopeless(sender, receiver))
    channel.record_full = true;
  const MachineId machine = machine_of(channel, receiver);
  std::optional<Obstacle> found = obstacle(sender, channel, receiver);
  const bool full = awaits_room(sender, channel);
  if (!found && full)
    found = channel.withheld ? Obstacle::receiver_stopping : Obstacle::receiver_full;
  // A machine can be heard and still not answer, if the way there is broken.
  const Time unanswered = sessions_.unanswered_since(machine);
  const Time heard = destinations_.is_reachable(machine) ? now : destinations_.heard_at(machine);
  const bool mute = unanswered != 0 && heard - unanswered > destinations_.unheard_timeout();
  if (mute && (channel.bound() || !found)) found = Obstacle::receiver_unreachable;

  const bool unreachable = found == Obstacle::receiver_unreachable;
  const bool shut_out = !found && channel.outgrown && channel.in_flight();
  if (shut_out) found = Obstacle::receiver_unreachable;
  if (found == Obstacle::receiver_not_running) channel.note_end();
  if (!found) {
    if (destinations_.life(receiver).binding > channel.state.binding) channel.note_start();
    channel.note_no_obstacle();
  } else if (channel.stuck_since == 0 ||
             (channel.obstacle == Obstacle::receiver_full && *found != channel.obstacle)) {
    channel.stuck_since = now;
  }
  if (found) channel.obstacle = *found;
  if (found && *found != Obstacle::receiver_full) {
    const Time last_dial = time_to_dial(destinations_.transit(machine));
    // A message sent to a receiver that had long been gone waits its full time all the same.
    const Time since =
        !unreachable ? channel.stuck_since
        : mute       ? unanswered + last_dial
                     : std::max({destinations_.heard_at(machine) + kRanUnheard + last_dial,
                                 watched_since(channel, machine), sessions_.excused_at(machine)});
    // Such a stop is not final, so what it has refused may yet reach a successor, and is `unknown`.
    const bool is_held_off = found == Obstacle::receiver_stopping && channel.withheld &&
                             channel.state.settled == channel.state.accepted;
    if (!expire(sender, receiver, since, unreachable || shut_out || is_held_off))
      channel.record_full = true;
  }
  if (channel.record_full && !found) {
    channel.obstacle = Obstacle::outcomes_unread;
    if (channel.stuck_since == 0) channel.stuck_since = now;
  }
  sender.outbox.note_stuck(receiver);
  // What a sender that is gone has left must not wait for ever to move on to a successor.
  channel.gives_way =
      channel.record_full && channel.head != kNoMessage &&
      found == Obstacle::receiver_not_running && destinations_.can_be_sent_to(receiver) &&
      sender.permit().phase != Phase::running && channel.stuck_since <= timed_out_before();
  if (!found && channel.in_flight()) longest_lag_ = std::max(longest_lag_, sessions_.lag(machine));
  // Statuses come unasked. Asking covers those that the receiver's side could not keep track of.
  // A worker with many channels open asks about no more than 250 a second.
  const Time ask_gap = context_.tuning.transport.ask_gap *
                           static_cast<Time>(1 + sender.outbox.listed().size() / 250) +
                       std::min(kLagsAwaited * sessions_.lag(machine), kLongestLagAwaited);
  // A queue that has ended tells nothing unasked.
  const bool has_ended = found == Obstacle::receiver_not_running && !channel.record_full;
  if (unreachable) {
    extra_links_.note_missed(machine);
  } else if ((channel.bound() || full) &&
             now - channel.quiet_since >
                 (has_ended || (found && !full && !shut_out && !channel.refused) ? 4 * kTick
                                                                                 : ask_gap)) {
    ask(sender, receiver);
  }
  schedule(sender, receiver);
}

// Each look at a channel is a cache miss or two. Most channels only wait for a tally, and rest
// before their second turn. When a zone is down thousands wait for it, so the more there are, the
// rarer their turns. Between turns only those that are held and may have come free are looked at.
std::size_t Outbound::review(Port& sender) {
  const bool periodic = under_way_ == Review::periodic;
  const std::size_t count = reviewed_channels_;
  const std::size_t many = context_.tuning.transport.many_channels;
  const std::size_t turns = count > 16 * many ? 16 : count > 8 * many ? 8 : 4;
  Outbox& outbox = sender.outbox;
  if (periodic) outbox.retry_parked();
  outbox.prune();
  due_.clear();
  for (const WorkerId receiver : outbox.listed()) {
    const bool has_turn = periodic && ((receiver + reviews_) & (turns - 1)) == 0;
    if (outbox.is_held(receiver)) {
      any_held_ = true;
      if (has_turn || count <= many || destinations_.can_be_sent_to(receiver))
        due_.push_back(receiver);
    } else if (has_turn && outbox.has_aged(receiver)) {
      due_.push_back(receiver);
    }
  }
  for (std::size_t index = 0; index < due_.size(); ++index) {
    if (index + kMostExpected < due_.size()) prefetch(&outbox.channel(due_[index + kMostExpected]));
    const WorkerId receiver = due_[index];
    outbox.set_held(receiver, false);
    outbox.channel(receiver).open() ? review(sender, receiver) : rest(sender, receiver);
  }
  return due_.size() + outbox.listed().size() / 16;
}

void Outbound::review(bool periodic) {
  if (periodic || any_held_ || pass_.is_under_way())
    wanted_ = std::max(wanted_, periodic ? Review::periodic : Review::of_held);
}

void Outbound::go_on_reviewing() {
  follow_resets();
  if (wanted_ != Review::none && pass_.begin()) {
    under_way_ = std::exchange(wanted_, Review::none);
    reviews_ += under_way_ == Review::periodic ? 1 : 0;
    any_held_ = false;
    reviewed_channels_ = 0;
    residents_.for_each_active_port(
        [&](Port& one) { reviewed_channels_ += one.outbox.listed().size(); });
  }
  pass_.advance([&](Resident& resident) {
    std::size_t looks = 0;
    for (Port* sender : resident.ports_in_use()) looks += review(*sender);
    return looks;
  });
}

}  // namespace hearsay
