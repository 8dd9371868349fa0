// The values that every part of the API shares.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <tuple>

namespace hearsay {

using Clock = std::chrono::steady_clock;
/// On a busy machine, one that comes within 2 ms of the last timeout may be put off by under 1 ms.
/// If at most two cores are idle, one can end 6.4 ms late.
using Deadline = Clock::time_point;
using Duration = std::chrono::nanoseconds;
using Bytes = std::span<const std::byte>;

/// The deadline of a call that may wait for ever.
inline constexpr Deadline kNever = Deadline::max();

/// No two workers of a fleet ever have the same id, and a worker keeps its own when it moves. Ids
/// start at 0 and may have gaps. One of 65,536 or more belongs to a worker that joined by itself.
/// Only `hearsay fleet recover` can give away the id of a worker that it lacked, which gets
/// another.
using WorkerId = std::uint32_t;
/// The id of a machine that joined by itself may go to another once it has been removed.
using MachineId = std::uint16_t;

/// One start of a worker. A later start has a higher number, though not the next one. 0 is none.
using Incarnation = std::uint64_t;

/// One event of one worker. Events count from 1 in each incarnation, and opening is the first.
/// The default value means "nothing known", and is below every real stamp.
struct Stamp {
  Incarnation incarnation = 0;
  std::uint64_t event = 0;

  [[nodiscard]] constexpr bool known() const { return incarnation != 0; }
  friend constexpr auto operator<=>(const Stamp&, const Stamp&) = default;
};

/// Each pair of workers has a channel on each track, with its own numbers, order and queue.
enum class Track : std::uint8_t {
  ordinary,
  urgent,  ///< Urgent messages and requests, which pass any backlog of ordinary ones.
  reply,   ///< Only the library reads this, so nothing that a program leaves unread can block it.
};
std::string_view name(Track track);

/// Names a message. Its sender and its receiver see the same value.
struct MessageId {
  WorkerId sender = 0;
  WorkerId receiver = 0;
  Incarnation incarnation = 0;  ///< The sender's.
  /// From 1, on each channel and sender incarnation. Those to a worker in a reused column go on
  /// from any that this incarnation sent to the column's last owner.
  std::uint64_t number = 0;
  Track track = Track::ordinary;

  friend constexpr bool operator==(const MessageId&, const MessageId&) = default;
  /// By channel, and then in the order of sending.
  friend constexpr std::strong_ordering operator<=>(const MessageId& a, const MessageId& b) {
    return std::tie(a.sender, a.receiver, a.track, a.incarnation, a.number) <=>
           std::tie(b.sender, b.receiver, b.track, b.incarnation, b.number);
  }
};

enum class Errc : std::uint8_t {
  // The same call may succeed later.
  empty = 1,        ///< No message is waiting, or no saved version exists.
  no_room,          ///< The channel has used its share of the send buffer.
  outcomes_unread,  ///< The channel has too many unread failures: call `outcomes`.
  timed_out,        ///< The deadline passed.
  no_agent,         ///< This machine's agent is not running, or is waiting for witnesses.
  name_in_use,      ///< Another handle has this worker or this agent open.
  // The same call will fail again.
  too_large,         ///< Over `max_message_bytes`, `max_state_bytes` or a log's limits.
  unknown_worker,    ///< No such name or id in the fleet, or it is retired.
  invalid_argument,  ///< The detail says which.
  undelivered,       ///< A message failed: `outcomes` says which. Or a request was never received.
  closed,            ///< `close` was called.
  forked,            ///< The handle belongs to the parent of this process.
  evicted,           ///< The worker was moved or retired, or its shared memory was removed.
  bad_config,        ///< The fleet file or key file is wrong; the detail has the line and cause.
  incompatible,      ///< This version cannot read a file's format, or this call a state's kind.
  superseded,        ///< Another copy of this machine is running, or a recovery ended a save.
  io,                ///< The system refused; the detail has the path and cause.
  // This one may succeed later too.
  out_of_reach,  ///< The machines that keep a worker's published state cannot be asked.
  // And these will not.
  unsettled,   ///< A received message was neither confirmed nor rejected.
  unanswered,  ///< A request ended as `unknown` with no reply. It may have been handled.
};

/// The enumerator's own name, such as "no_room".
std::string_view name(Errc code);

struct Error {
  Errc code;
  std::string detail = {};  ///< Empty for refusals on the fast path, which allocate nothing.

  /// One sentence for a person: the detail, or else what the code means.
  [[nodiscard]] std::string message() const;
  [[nodiscard]] bool retryable() const {
    return code <= Errc::name_in_use || code == Errc::out_of_reach;
  }
};

template <class T = void>
using Result = tl::expected<T, Error>;

inline Bytes as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace hearsay
