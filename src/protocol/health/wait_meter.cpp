#include "protocol/health/wait_meter.hpp"

namespace hearsay {
namespace {

constexpr Time kGivenUpAfter = 600 * kSecond;
constexpr std::uint64_t kWeightEnd = std::uint64_t{1} << 40;

Time take_microseconds(Reader& in) {
  return in.below<Time>(-kLongAgo / kMicrosecond / 8) * kMicrosecond;
}

}  // namespace

void WaitMeter::on_trace(Session& session, const Lane& lane, Reader& in) {
  WaitSample sample{.name = ChannelName::take(in),
                    .peer = session.peer,
                    .stage = WaitStage::reader,
                    .mark = {in.fixed<Incarnation>(), in.varint()},
                    .weight = in.below(kWeightEnd),
                    .looked_at = context_.now};
  const Time written_at = in.below<Time>(-kLongAgo / kMicrosecond) * kMicrosecond;
  const bool is_sender_starved = in.byte() != 0;
  for (const WaitStage stage : kStagesAtSender) sample.stages[stage] = take_microseconds(in);
  const Waybill* waybill = in.empty() ? nullptr
                                      : find_waybill(session.peer, &lane != &session.small(),
                                                     in.fixed<std::uint32_t>(), written_at);
  const Port* receiver = residents_.receiver_of(sample.name);
  if (!in.ok() || sample.weight == 0 || sample.name.sender >= context_.columns ||
      receiver == nullptr)
    return;
  sample.sender = context_.view.id_at(sample.name.sender, sample.mark.incarnation);
  if (reuses_of(sample.sender) == ColumnOwner::kForgotten) return;
  sample.reader = receiver->permit().incarnation;
  sample.letters = receiver->mailbox.port->inbox.load().letters;
  if (waybill != nullptr) {
    add_way(sample, *waybill, lane, written_at);
  } else if (!guess_way(sample, written_at, is_sender_starved)) {
    return;
  }
  unread_.add(sample);
}

const Waybill* WaitMeter::find_waybill(MachineId source, bool is_bulk, std::uint32_t offset,
                                       Time written_at) const {
  const Waybill* first = nullptr;
  for (const auto& [waybill, from] : arrived_) {
    if (from == source && offset - waybill.offset < waybill.length &&
        ((waybill.piece_flags & Waybill::kBulkLane) != 0) == is_bulk &&
        waybill.left_at >= written_at && waybill.left_at - written_at < kGivenUpAfter &&
        (first == nullptr || waybill.queued_at < first->queued_at))
      first = &waybill;
  }
  return first;
}

void WaitMeter::add_way(WaitSample& sample, const Waybill& waybill, const Lane& lane,
                        Time written_at) const {
  using enum WaitStage;
  sample.add((waybill.piece_flags & Waybill::kResent) != 0 ? repair : window,
             waybill.left_at - written_at);
  for (const WaitStage stage : Waybill::kStages) sample.add(stage, waybill.time_in(stage));
  sample.longest_between = waybill.longest;
  sample.stage_between = waybill.longest_stage;
  // If another piece has come since, this one had to wait for that.
  sample.add(lane.in.timestamp() == waybill.timestamp ? arrivals : repair,
             context_.now - waybill.queued_at);
  take_own_share(sample, {repair, window});
}

// With no waybill, the whole way counts as wire. It errs long, like every other age.
bool WaitMeter::guess_way(WaitSample& sample, Time written_at, bool is_sender_starved) const {
  using enum WaitStage;
  const MachineId machine = sample.peer;
  if (machine != context_.self)
    written_at = clocks_.here(machine, routes_.identity(machine).epoch, written_at);
  if (is_unknown(written_at)) return false;
  sample.add(is_sender_starved && !context_.policy.starved ? buffer : wire,
             context_.now - written_at);
  take_own_share(sample, {wire, repair, window});
  return true;
}

// A sender cannot tell a receiving agent that does not run from a closed window or a lost route.
void WaitMeter::take_own_share(WaitSample& sample, std::initializer_list<WaitStage> from) const {
  Time& own = sample.stages[WaitStage::arrivals];
  const Time stalled = context_.policy.starved
                           ? kEndOfTime
                           : context_.attention.stalled_since(context_.now - sample.stages.total());
  for (const WaitStage stage : from) {
    const Time moved = std::clamp<Time>(stalled - own, 0, sample.stages[stage]);
    sample.stages[stage] -= moved;
    own += moved;
  }
}

bool WaitMeter::look_at(WaitSample& sample) {
  using enum WaitStage;
  Port* receiver = residents_.receiver_of(sample.name);
  if (receiver == nullptr || !receiver->is_reading() ||
      receiver->permit().incarnation != sample.reader)
    return true;
  const Contact contact = receiver->mailbox.contact(sample.name.sender);
  if (contact.drops.last() >= sample.mark) return true;
  const Time now = context_.now;
  if (contact.accepted.load().mark < sample.mark) {  // It was turned away, and may come again.
    sample.stage = room;
    sample.look(now);
    return sample.stages[room] > kGivenUpAfter;
  }
  if (sample.stage == room) {
    sample.look(now);
    sample.stage = reader;
    sample.letters = receiver->mailbox.port->inbox.load().letters;
  }
  const bool is_read = contact.read.load().mark >= sample.mark;
  const MailboxHeader& header = *receiver->mailbox.header;
  const Time since = sample.looked_at;
  const Time life = std::clamp<Time>(header.life.load(), 0, now);
  Time until = now;
  if (is_read) {
    // A run of calls lasts for a millisecond at most.
    const Time run =
        sample.name.track == Track::ordinary
            ? header.recent_calls.first_to_take(sample.letters, since - kMillisecond, life)
            : life;
    // After a long stall of this agent, the calls that read it may have been forgotten.
    const Time stalled = context_.attention.stalled_since(since);
    until = std::max(run - (stalled > RecentCalls::kLeastRemembered ? stalled : 0), since);
  }
  if (const Time ran_at = header.recent_calls.first(since + 1, life);
      sample.stage == reader && ran_at > since && ran_at <= until) {
    sample.look(ran_at);
    sample.stage = queue;
  }
  sample.look(until);
  if (is_read) count(sample);
  return is_read;
}

void WaitMeter::count(const WaitSample& sample) {
  const Time wait = sample.stages.total();
  Metrics& metrics = context_.metrics;
  metrics.waits += sample.weight;
  metrics.wait_microseconds += sample.weight * static_cast<std::uint64_t>(wait / kMicrosecond);
  for (const auto& [bound_ms, counter] : kWaitBuckets) {
    if (wait <= bound_ms * kMillisecond) metrics.*counter += sample.weight;
  }
  if (Duration(wait) > Slowness::kLeastWait)
    metrics.*kSlowCounters[static_cast<std::size_t>(longest_holdup(sample.stages))] +=
        sample.weight;
  slow_.note(sample, wait);
  recent.note(sample.stages, static_cast<double>(sample.weight));
  place_delays(sample);
  if (WaitBoard* board = wait_board(context_.view)) {
    board->read_here.edit(
        [&](WaitTable& table) { table.note(sample.stages, static_cast<double>(sample.weight)); });
  }
}

void WaitMeter::place_delays(const WaitSample& sample) {
  using enum WaitStage;
  using Kind = WaitPlace::Kind;
  const auto messages = static_cast<double>(sample.weight);
  const auto note = [&](WaitPlace place, std::initializer_list<WaitStage> stages) {
    const auto time_in = [&](WaitStage stage) { return sample.stages[stage]; };
    Time delay = 0;
    for (const WaitStage stage : stages) delay += time_in(stage);
    recent.note_delay(place, std::ranges::max(stages, {}, time_in), delay, messages);
  };
  note({sample.peer}, {buffer, slot});
  if (const auto [microseconds, machine, to] = sample.longest_between; microseconds == 0) {
    note({sample.peer, context_.self, Kind::way}, {window, repair, wire});
  } else {
    const bool is_link = sample.stage_between == wire || sample.stage_between == repair;
    recent.note_delay(is_link ? WaitPlace{std::min(machine, to), std::max(machine, to), Kind::link}
                              : WaitPlace{machine},
                      sample.stage_between, microseconds * kMicrosecond, messages);
    note({sample.peer, context_.self, Kind::way}, {window, repair});
  }
  // A reader that stood still together with its agent was a victim of their machine.
  const Time unread = sample.stages[reader] + sample.stages[queue];
  if (context_.policy.starved ||
      2 * context_.attention.stalled_since(sample.looked_at - unread) > unread + kLeastDelay)
    return note({context_.self}, {arrivals, room, reader, queue});
  note({context_.self}, {arrivals});
  note({context_.view.id_at(sample.name.receiver, sample.reader), 0, Kind::worker},
       {room, reader, queue});
}

void WaitMeter::tick() {
  slow_.tick();
  if (wait_board(context_.view) != nullptr || context_.now < ask_for_board_at_) return;
  ask_for_board_at_ = context_.now + kSecond;
  if (context_.host.allocate(wait_board_memory(context_.view)))
    context_.view.header->has_wait_board.store(1);
}

}  // namespace hearsay
