// The records that the two ends of a channel exchange. Each stands on its own: a record that is
// lost with its session, or repeated after one, changes no outcome.
#pragma once

#include <boost/container/small_vector.hpp>

#include "protocol/messages/channels/channel_name.hpp"
#include "protocol/residents/reception.hpp"
#include "protocol/residents/room_grants.hpp"

namespace hearsay {

// One machine's list is nearly always this short, and is then found with one cache miss, not two.
template <std::size_t Few>
using ChannelList = boost::container::small_vector<ChannelName, Few>;

enum class Knowledge : std::uint8_t {
  unchanged,    // The sender's row is as at the channel's last send.
  cells,        // The few cells that changed since then.
  row,          // The whole row, as a difference from the last one on the lane.
  machine_row,  // None: the receiver takes in its machine's row, which covers the sender's.
};

// Starts a run of consecutive messages on one channel. Its knowledge follows, and then for each
// message the steps of its event and send count, and its payload.
struct RunHeader {
  // Coarse, since every run pays for its digits.
  static constexpr Time kAliveUnit = 50 * kMillisecond;

  ChannelName name;
  Binding binding = 0;
  Mark first;
  Knowledge knowledge = Knowledge::unchanged;
  // Every earlier message is accepted or given up. Otherwise the one just before must be accepted.
  bool leads = false;
  bool resent = false;
  bool expiring = false;                    // Each message also has the step of its time of expiry.
  bool tallied = false;                     // See `Tally`.
  std::optional<RoomRequest> request = {};  // Last, and of a fixed size, so it can be patched.
  // When that incarnation last showed life, on its machine's clock, or 0. Bulletins say so too, but
  // go another way, and one from a starved agent can be seconds older than the messages beside it.
  Time alive_at = 0;

  void put(Buffer& buffer) const {
    buffer.compose(9, [this](Cursor& out) {
      name.put(out);
      out.fixed(binding);
      out.step(binding, first.incarnation);
      out.varint(first.number);
      out.byte(static_cast<unsigned>(knowledge) | (leads ? 4U : 0U) | (resent ? 8U : 0U) |
               (request ? 16U : 0U) | (expiring ? 32U : 0U) | (tallied ? 64U : 0U) |
               (alive_at > 0 ? 128U : 0U));
      if (alive_at > 0) out.varint(static_cast<std::uint64_t>(alive_at / kAliveUnit));
      if (request) out.fixed(*request);
    });
  }
  static RunHeader take(Reader& in) {
    RunHeader run;
    run.name = ChannelName::take(in);
    run.binding = in.fixed<Binding>();
    run.first = {in.step(run.binding), in.below(std::uint64_t{1} << 62)};
    const unsigned bits = in.byte();
    run.knowledge = static_cast<Knowledge>(bits & 3);
    run.leads = (bits & 4) != 0;
    run.resent = (bits & 8) != 0;
    run.expiring = (bits & 32) != 0;
    run.tallied = (bits & 64) != 0;
    if ((bits & 128) != 0) run.alive_at = in.below<Time>(kEndOfTime / 4 / kAliveUnit) * kAliveUnit;
    if ((bits & 16) != 0) run.request = in.fixed<RoomRequest>();
    if (run.first.incarnation == 0 || run.name.sender >= kMaxWorkers ||
        (run.tallied && (run.request || run.name.track != Track::ordinary)))
      in.fail();
    return run;
  }
};

// What a run has before each payload. Its fields are steps from the message before.
struct MessageHead {
  static constexpr Time kSentUnit = 32 * kMicrosecond;

  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  std::uint64_t sent = 0;    // In those units, on its machine's clock.
  std::uint64_t expiry = 0;  // Only in a run that is `expiring`.
  std::size_t length = 0;
  unsigned label = 0;

  static std::uint64_t in_units(Time time) { return std::max<Time>(time, 0) / kSentUnit; }
  // The header's sign of life is near the time of sending, so that step is short too.
  static MessageHead before(const RunHeader& run) {
    return {.sent = in_units(run.alive_at / RunHeader::kAliveUnit * RunHeader::kAliveUnit)};
  }
  [[nodiscard]] Time sent_at() const {
    return static_cast<Time>(std::min(sent, in_units(kEndOfTime / 4))) * kSentUnit;
  }

  void put(Buffer& buffer, const MessageHead& last, bool expiring) const {
    buffer.compose(5, [&](Cursor& out) {
      out.step(last.event, event);
      out.step(last.send_count, send_count);
      out.step(last.sent, sent);
      if (expiring) out.step(last.expiry, expiry);
      out.varint(length << Label::kBits | label);
    });
  }
  static MessageHead take(Reader& in, const MessageHead& last, bool expiring, std::size_t longest) {
    MessageHead head{in.step(last.event), in.step(last.send_count), in.step(last.sent),
                     expiring ? in.step(last.expiry) : 0, in.below((longest + 1) << Label::kBits)};
    head.label = head.length % (1U << Label::kBits);
    head.length >>= Label::kBits;
    return head;
  }
};

inline void put_mark(Buffer& out, Mark mark, Mark from) {
  out.step(from.incarnation, mark.incarnation);
  out.step(from.number, mark.number);
}
inline Mark take_mark(Reader& in, Mark from) {
  return {in.step(from.incarnation), in.step(from.number)};
}

// Only requests need them, so other tracks leave them out.
inline void put_readers(Buffer& out, Track track, const Readership& readers, Mark accepted) {
  if (track != Track::urgent) return;
  out.varint(readers.last);
  put_mark(out, readers.through, accepted);
  out.varint(readers.began_after);
}
inline Readership take_readers(Reader& in, Track track, Mark accepted) {
  if (track != Track::urgent) return {};
  return {in.varint(), take_mark(in, accepted), in.varint()};
}

// The receiver's side of a channel. confirmed <= read <= accepted.
struct ChannelStatus {
  static constexpr unsigned kHasDropped = 16;
  static constexpr unsigned kGathers = 32;
  static constexpr unsigned kOutgrown = 64;
  static constexpr unsigned kWithheld = 128;

  ChannelName name;
  Binding binding = 0;
  Reception reception = Reception::forgotten;
  Mark accepted;
  Mark confirmed;
  Mark read;  // Only if the binding has ended.
  // If the channel needs grants: the bytes of letters after `accepted` that it may send.
  std::optional<std::uint32_t> room = {};
  Mark dropped = {};  // Messages up to here may have expired or been purged: see `Fates`.
  // For so long the sender should gather messages, so that they come in one run.
  std::uint16_t gather_ms = 0;
  // Its machine has no room for some of the fleet's worker ids, and drops runs that tell of those.
  bool is_outgrown = false;
  Readership readers = {};
  // Its reader has stopped this track, so only a successor can have room.
  bool is_withheld = false;

  void put(Buffer& out) const {
    name.put(out);
    out.fixed(binding);
    out.varint(static_cast<unsigned>(reception) << 1 | (room ? 1U : 0U) |
               (dropped != Mark{} ? kHasDropped : 0U) | (gather_ms != 0 ? kGathers : 0U) |
               (is_outgrown ? kOutgrown : 0U) | (is_withheld ? kWithheld : 0U));
    if (room) out.varint(*room);
    if (gather_ms != 0) out.varint(gather_ms);
    put_mark(out, accepted, {binding, 0});
    put_mark(out, confirmed, accepted);
    if (dropped != Mark{}) put_mark(out, dropped, accepted);
    if (reception == Reception::ended) put_mark(out, read, accepted);
    put_readers(out, name.track, readers, accepted);
  }
  static ChannelStatus take(Reader& in) {
    ChannelStatus status;
    status.name = ChannelName::take(in);
    status.binding = in.fixed<Binding>();
    const auto bits = in.below<unsigned>(2 * kWithheld);
    status.is_withheld = (bits & kWithheld) != 0;
    status.is_outgrown = (bits & kOutgrown) != 0;
    status.reception = static_cast<Reception>(bits % kHasDropped >> 1);
    if (status.reception > Reception::forgotten) in.fail();
    if ((bits & 1) != 0) status.room = in.below<std::uint32_t>(std::uint64_t{1} << 32);
    if ((bits & kGathers) != 0) status.gather_ms = in.below<std::uint16_t>(1000);
    status.accepted = take_mark(in, {status.binding, 0});
    status.confirmed = take_mark(in, status.accepted);
    if ((bits & kHasDropped) != 0) status.dropped = take_mark(in, status.accepted);
    if (status.reception == Reception::ended) status.read = take_mark(in, status.accepted);
    status.readers = take_readers(in, status.name.track, status.accepted);
    return status;
  }
};

// Asks for a status. It follows the channel's runs in their lane, so a message that was in flight
// and has not been accepted was dropped, whatever the cause.
struct ChannelAsk {
  ChannelName name;
  Binding binding = 0;
  RoomRequest request;
  Mark in_flight;  // The first such message, if any.

  void put(Buffer& out) const {
    name.put(out);
    out.fixed(binding);
    out.varint(request.next);
    out.varint(request.all);
    put_mark(out, in_flight, {});
  }
  static ChannelAsk take(Reader& in) {
    const ChannelAsk ask{ChannelName::take(in),
                         in.fixed<Binding>(),
                         {in.below<std::uint32_t>(~0U), in.below<std::uint32_t>(~0U)},
                         take_mark(in, {})};
    if (ask.name.sender >= kMaxWorkers) in.fail();
    return ask;
  }
};

// Keeps a list record well under the size that a session will put together.
inline constexpr std::size_t kEntriesPerRecord = 512;

}  // namespace hearsay
