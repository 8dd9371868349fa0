// What a segment says to its destination, after the header that relays read.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace hearsay {

// A session's lanes, by their numbers.
inline constexpr std::size_t kSmallLane = 0;
inline constexpr std::size_t kBulkLane = 1;
// From level 8: urgent messages, requests and replies, and their outcomes.
inline constexpr std::size_t kExpressLane = 2;
inline constexpr std::size_t kLanes = 3;

using Credits = std::array<std::size_t, kLanes>;

// How soon a piece is to be acknowledged.
enum class Urgency : std::uint8_t { no_piece, lazy, soon, at_once };

// Some bytes of a stream. With none, it is a probe.
struct Piece {
  Urgency urgency = Urgency::no_piece;
  std::uint32_t timestamp = 0;  // The sender's microseconds. No two of a lane's are the same.
  std::uint64_t offset = 0;
  std::uint64_t wanted = 0;  // If not 0, the sender has bytes up to here, and lacks the room.
  Bytes data = {};
};

struct Acknowledgement {
  struct Echo {
    std::uint32_t timestamp = 0;  // Of the piece that came last.
    Time held = 0;                // Since it came.
    bool met_queue = false;       // Some piece since the last echo did.
  };

  std::uint64_t received = 0;  // Every byte before this one has come.
  std::uint64_t granted = 0;   // Memory is kept for every byte before this one.
  // So many bytes past `received` will most likely find room without a grant.
  std::size_t allowance = 0;
  std::optional<Echo> echo;
  // All else that has come: the lengths of gaps and ranges in turn, from `received` on.
  Bytes ranges = {};
  // If not 0, the receiver is behind, and no more bytes of payloads should be on their way to it.
  std::size_t credit = 0;
};

struct Segment {
  std::uint64_t tag = 0;         // Names the two agents, and the direction.
  std::uint64_t generation = 0;  // Counts restarts of the session between them.
  std::size_t lane = 0;          // That it is the express lane is said by the header alone.
  Acknowledgement ack;
  Piece piece;

  // All but the piece's data, which follows.
  void put_head(Buffer& buffer) const {
    const bool reassembles = ack.granted > ack.received || !ack.ranges.empty();
    buffer.compose(8, [&](Cursor& out) {
      out.fixed(tag);
      out.varint(generation);
      out.byte(lane % 2 | static_cast<unsigned>(piece.urgency) << 1 | (ack.echo ? kEchoes : 0) |
               (ack.echo && ack.echo->met_queue ? kMetQueue : 0) |
               (reassembles ? kReassembles : 0) | (piece.wanted != 0 ? kWants : 0) |
               (ack.credit != 0 ? kCredits : 0));
      if (ack.credit != 0) out.varint(ack.credit / kCreditUnit);
      out.varint(ack.received);
      out.varint(ack.allowance / kAllowanceUnit);
      if (ack.echo) {
        out.fixed(ack.echo->timestamp);
        out.varint(static_cast<std::uint64_t>(ack.echo->held / kHeldUnit));
      }
    });
    if (reassembles) {
      buffer.varint(std::max(ack.granted, ack.received) - ack.received);
      buffer.sized(ack.ranges);
    }
    if (piece.urgency == Urgency::no_piece) return;
    buffer.compose(3, [&](Cursor& out) {
      out.fixed(piece.timestamp);
      out.varint(piece.offset);
      if (piece.wanted != 0) out.varint(piece.wanted - piece.offset);
    });
  }

  static Segment take(Reader& in) {
    Segment segment{.tag = in.fixed<std::uint64_t>(), .generation = in.varint()};
    const unsigned flags = in.byte();
    segment.lane = flags & 1;
    Acknowledgement& ack = segment.ack;
    if ((flags & kCredits) != 0) ack.credit = in.below(kLengthLimit / kCreditUnit) * kCreditUnit;
    ack.received = ack.granted = in.below(kOffsetLimit);
    ack.allowance = in.below(kLengthLimit / kAllowanceUnit) * kAllowanceUnit;
    if ((flags & kEchoes) != 0)
      ack.echo = {in.fixed<std::uint32_t>(), in.below<Time>(kOffsetLimit / kHeldUnit) * kHeldUnit,
                  (flags & kMetQueue) != 0};
    if ((flags & kReassembles) != 0) {
      ack.granted += in.below(kLengthLimit);
      ack.ranges = in.take(in.varint());
    }
    Piece& piece = segment.piece;
    piece.urgency = static_cast<Urgency>(flags >> 1 & 3);
    if (piece.urgency == Urgency::no_piece) return segment;
    piece.timestamp = in.fixed<std::uint32_t>();
    piece.offset = in.below(kOffsetLimit);
    if ((flags & kWants) != 0) piece.wanted = piece.offset + in.below(kLengthLimit);
    piece.data = in.rest();
    return segment;
  }

  // These keep sums of a peer's numbers from overflowing.
  static constexpr std::uint64_t kOffsetLimit = std::uint64_t{1} << 62;
  static constexpr std::uint64_t kLengthLimit = std::uint64_t{1} << 40;
  static constexpr std::size_t kAllowanceUnit = 4 << 10;
  // With less, a segment's own cost would make each message dearer as queues grow.
  static constexpr std::size_t kLeastCredit = 1 << 10;

 private:
  static constexpr unsigned kEchoes = 8;
  static constexpr unsigned kReassembles = 16;
  static constexpr unsigned kWants = 32;
  static constexpr unsigned kMetQueue = 64;
  static constexpr unsigned kCredits = 128;
  static constexpr std::size_t kCreditUnit = 256;
  static constexpr Time kHeldUnit = 16 * kMicrosecond;
};

}  // namespace hearsay
