#include "protocol/messages/channels/departures.hpp"

#include "protocol/messages/channels/expiry.hpp"

namespace hearsay {
namespace {

// A call to try again can be about an earlier copy than the last. But a channel that has been told
// for this long that there is no room has had none accepted.
constexpr Time kSurelyRefused = 250 * kMillisecond;
constexpr std::size_t kLargestSmall = 8 << 10;
constexpr std::size_t kRunBytes = 16 << 10;
// Beside so many bytes of messages, a run's own cost is small.
constexpr std::size_t kLeastRunBytes = 4 << 10;

bool is_large(const Waiting& message) { return message.envelope.length > kLargestSmall; }

// A large message may take the express lane only if the memory for it is free, with no wait for a
// turn. The pool keeps enough from bulk for that.
bool fits(const Session& session, const Lane& lane, const Waiting& message) {
  return !is_large(message) || lane.number == kBulkLane ||
         (lane.number == kExpressLane && message.envelope.length <= session.express_room());
}

// Whether so many bytes are over the limit, not counting the channel's first message. That is
// seldom in the cache, and seldom matters.
bool exceeds(const Outbox& outbox, const Channel& channel, std::size_t bytes, std::size_t limit) {
  return bytes > limit && bytes > limit + outbox.message(channel.head).letter();
}

// 0 if that incarnation has ended. A successor that has made its request shows life in its place.
Time last_sign_of(const Port& sender, Incarnation incarnation) {
  const MailboxHeader& header = *sender.mailbox.header;
  const Permit& permit = sender.permit();
  if (permit.phase != Phase::running || permit.incarnation != incarnation) return 0;
  const Time shown = std::clamp<Time>(header.life.load(), 0, kEndOfTime / 8);
  return header.request.load() == permit.request ? shown : 0;
}

}  // namespace

// The receiver's ring is most likely as large as this machine's.
std::size_t Departures::ungranted_bytes(const Outbox& outbox) const {
  return hearsay::ungranted_bytes(context_.tuning.transport, outbox.geometry().inbox_bytes);
}

bool Departures::has_room(const Outbox& outbox, const Channel& channel) const {
  const std::size_t bytes = channel.flight_bytes + outbox.message(channel.cursor).letter();
  if (channel.granted) return bytes <= channel.room;
  return !exceeds(outbox, channel, bytes, ungranted_bytes(outbox));
}

// The lanes keep no order between them, so a channel changes lanes only with nothing in flight.
bool Departures::may_leave(const Outbox& outbox, const Channel& channel) const {
  if (channel.cursor == kNoMessage || !has_room(outbox, channel)) return false;
  const Waiting& message = outbox.message(channel.cursor);
  return !channel.in_flight() ||
         (message.follows && (channel.lane != kSmallLane || !is_large(message)));
}

// Once all that left is confirmed, nothing says that the reader is still behind.
bool Departures::gathers(const Outbox& outbox, const Channel& channel) const {
  return channel.gather_ms != 0 && channel.cursor != kNoMessage && channel.bound() &&
         channel.bytes - channel.flight_bytes < kLeastRunBytes &&
         context_.now - outbox.message(channel.cursor).envelope.sent_at <
             channel.gather_ms * kMillisecond;
}

RoomRequest Departures::request_of(const Outbox& outbox, const Channel& channel) {
  if (channel.cursor == kNoMessage) return {};
  return {outbox.message(channel.cursor).letter(), channel.bytes - channel.flight_bytes};
}

Knowledge Departures::choose_knowledge(const Session& session, Lane& lane, Port& sender,
                                       const Channel& channel, bool resent) {
  WorkerRow& row = sender.row;
  if (channel.row_version == row.version()) return Knowledge::unchanged;
  row.was_sent = true;
  if (row.changes_since(channel.row_version, changed_)) return Knowledge::cells;
  if (session.hops == 0) return Knowledge::row;
  // The want of a base may be why a run is sent again. A row with none costs its reader many
  // messages' worth, just when that is behind. One machine row serves a whole frame.
  if (context_.bases.current() != nullptr && resent) return Knowledge::machine_row;
  const bool exact = valve_.is_open() && (valve_.admits_on_base(row.tracked()) ||
                                          valve_.admits_without_base(row.row(), lane.writer));
  return exact ? Knowledge::row : Knowledge::machine_row;
}

std::size_t Departures::put_knowledge(Session& session, Lane& lane, Port& sender,
                                      const RunHeader& run) {
  const std::size_t before = lane.out.size();
  const bool names_base = !run.resent;
  if (run.knowledge == Knowledge::cells)
    lane.writer.write_cells(sender.row.row(), changed_, names_base, lane.out);
  if (run.knowledge == Knowledge::row) sender.row.write(lane.writer, names_base, lane.out);
  if (run.knowledge == Knowledge::machine_row) context_.machine_row.merge(sender.row.row());
  const std::size_t size = lane.out.size() - before;
  if (session.hops != 0) valve_.spend(size);
  context_.count_knowledge(&Metrics::difference_bytes, size * std::max(session.hops, 1U));
  return size;
}

// It is marked as resent, so that it depends on nothing that the receiver may lack. Its time
// comes back with the answer, which may be to any of several offers.
void Departures::send_row(Session& session, Port& sender, WorkerId receiver, Binding binding) {
  Lane& lane = session.small();
  events_.absorb(sender.resident);
  const RunHeader run{.name = {sender.id, receiver, sender.track()},
                      .binding = binding,
                      .first = sender.outbox.newest(receiver),
                      .knowledge = choose_knowledge(session, lane, sender, Channel{}, true),
                      .resent = true};
  put_record(lane.out, Record::owed_row, [&] {
    run.put(lane.out);
    put_knowledge(session, lane, sender, run);
    lane.out.fixed(context_.now);
  });
  if (run.knowledge == Knowledge::machine_row) lane.require_machine_row();
}

bool Departures::send_run(Session& session, Port& sender, WorkerId receiver, Phase its_phase,
                          bool& tallied) {
  Outbox& outbox = sender.outbox;
  Channel& channel = outbox.channel(receiver);
  const Waiting* message = &outbox.message(channel.cursor);
  if (!channel.in_flight()) {
    const Lane& usual = session.lane_for(sender.track());
    channel.lane = fits(session, usual, *message) ? usual.number : kBulkLane;
  }
  Lane& lane = session.lane(channel.lane);
  // With no lane of their own, the side tracks at least take no part in the small lane's credit.
  const bool needs_credit =
      channel.lane == (sender.track() == Track::ordinary ? kSmallLane : kExpressLane);
  if ((needs_credit && !session.takes_runs(lane)) || !fits(session, lane, *message)) return false;
  // A channel that has no room must not use up a slice in which nothing is then written. But time
  // comes before `takes`, which may spend a large record's turn.
  if (sender.track() == Track::ordinary && (session.has_room(lane) || session.large.has_waited) &&
      !context_.turn.has_time())
    return false;
  if (!session.takes(lane, message->envelope.length)) return false;

  // All that the sender knew when it submitted these messages was published before them.
  events_.absorb(sender.resident);
  events_.before_run(session, lane);
  // It asks for room well before it has used up what it may send without.
  const bool asks =
      channel.granted || exceeds(outbox, channel, channel.bytes, ungranted_bytes(outbox) / 2);
  const bool resent = message->envelope.mark <= channel.state.left;
  tallied = tallied && channel.lane == kSmallLane && !resent && !asks;
  const Time alive_at =
      session.peer != context_.self ? last_sign_of(sender, message->envelope.mark.incarnation) : 0;
  const RunHeader run{.name = {sender.id, receiver, sender.track()},
                      .binding = channel.state.binding,
                      .first = message->envelope.mark,
                      .knowledge = choose_knowledge(session, lane, sender, channel, resent),
                      .leads = !channel.in_flight(),
                      .resent = resent,
                      .expiring = message->envelope.expires_at != kEndOfTime,
                      .tallied = tallied,
                      .request = asks ? std::optional(RoomRequest{}) : std::nullopt,
                      .alive_at = alive_at};
  const bool exact = run.knowledge != Knowledge::machine_row;
  // A resent run may be overtaken or lost after its messages are known to be accepted.
  channel.row_version = exact && !run.resent ? sender.row.version() : 0;

  if (receiver != sender.id) outbox.testimony.note_departure(sender.row.row().get(sender.id));
  const bool was_refused = channel.granted && channel.obstacle == Obstacle::receiver_full &&
                           channel.stuck_since != 0 &&
                           context_.now - channel.stuck_since >= kSurelyRefused;

  static constexpr Envelope kBeforeFirst;
  const Envelope* last = &kBeforeFirst;
  std::uint64_t count = 0;
  std::size_t knowledge_bytes = 0;
  std::size_t payload_bytes = 0;
  put_record(lane.out, Record::run, [&] {
    run.put(lane.out);
    const std::size_t header_end = lane.out.size();
    knowledge_bytes = put_knowledge(session, lane, sender, run);
    std::uint32_t ahead = message->next;
    for (std::size_t step = 0; step < kMostExpected; ++step) ahead = outbox.expect_payload(ahead);
    const std::size_t limit =
        lane.out.size() +
        std::min(std::clamp(session.room, kLeastRunBytes, kRunBytes), lane.credit());
    MessageHead last_head = MessageHead::before(run);
    const Time lag = std::clamp<Time>(sender.mailbox.header->send_lag.load(), 0, kSecond);
    while (lane.out.size() < limit) {
      ahead = outbox.expect_payload(ahead);
      const Envelope& envelope = message->envelope;
      const MessageHead head{envelope.event,
                             envelope.send_count,
                             MessageHead::in_units(envelope.sent_at - lag),
                             run.expiring ? expiry_on_the_wire(envelope.expires_at) : 0,
                             envelope.length,
                             envelope.label};
      head.put(lane.out, std::exchange(last_head, head), run.expiring);
      outbox.copy_payload(*message, lane.out);
      last = &message->envelope;
      ++count;
      payload_bytes += envelope.length;
      channel.flight_bytes += message->letter();
      if (!run.resent || was_refused) outbox.date_departure(channel.cursor);
      channel.cursor = message->next;
      if (last->mark == channel.state.left || !may_leave(outbox, channel)) break;
      message = &outbox.message(channel.cursor);
      if (!run.expiring && message->envelope.expires_at != kEndOfTime) break;
      if (message->envelope.length > context_.tuning.transport.largest_unasked ||
          !fits(session, lane, *message))
        break;
    }
    if (asks) lane.out.patch(header_end - sizeof(RoomRequest), request_of(outbox, channel));
  });
  channel.requested = asks && channel.cursor != kNoMessage;
  lane.expedite();
  if (needs_credit) lane.note_run();
  exact ? valve_.note_exact(count) : lane.require_machine_row();
  // Giving up exactness is the last resort, so it counts as a cost that longer intervals may spare.
  if (session.hops != 0)
    resolution_.note_sent(count, exact ? knowledge_bytes : context_.columns / 8);
  channel.state.left = std::max(channel.state.left, last->mark);
  outbox.commit_departure(receiver);
  (run.resent ? context_.metrics.messages_resent : context_.metrics.messages_sent) += count;
  if (!run.resent && context_.topology.is_in_another_zone(session.peer)) {
    context_.metrics.zone_exit_messages += count;
    context_.metrics.zone_exit_payload_bytes += payload_bytes;
  }
  if (receiver != sender.id && its_phase == Phase::running)
    events_.note_sent(sender, session, lane, *last);
  return true;
}

}  // namespace hearsay
