// The values that tune sessions and channels. journal/sessions.md has the measurements.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace hearsay {

struct TransportTuning {
  // The most bytes of a stream in one segment.
  std::size_t largest_piece = 32 << 10;
  // A lane takes no further record while it has this many unacknowledged bytes.
  std::size_t lane_bytes = 2 << 20;
  // Sessions take turns at the memory for records that are larger. At least 8 KiB.
  std::size_t largest_unasked = 64 << 10;
  std::size_t largest_window = 2 << 20;
  // The congestion window that each lane starts with, and regains after a queue. The
  // bulk lane's lets a message of a few hundred KB cross in one round trip.
  std::size_t small_window = 64 << 10;
  std::size_t bulk_window = 256 << 10;
  // However full the way, a lane may have this much in flight.
  std::size_t least_window = 2 << 10;
  // A session that resumes after an interruption grows its windows gently until its backlog has
  // gone, or for this long, and more gently still while other round trips are this much above twice
  // the usual.
  Time longest_resumption = 4 * kSecond;
  Time resumption_delay = 10 * kMillisecond;
  // Meanwhile it sends one window in this time.
  Time resumption_round = 100 * kMillisecond;

  // How long an acknowledgement waits for a segment that is going its way: one for messages, and
  // one for records that nobody is waiting for.
  Time ack_delay = 25 * kMillisecond;
  Time lazy_ack_delay = 100 * kMillisecond;
  Time lazy_ack_delay_per_machine = 125 * kMicrosecond;  // If that makes it longer.
  // A segment that others have overtaken by less than this is late, not lost.
  Time reorder_time = 10 * kMillisecond;
  // Probes of a machine that does not answer come at least this often.
  Time longest_backoff = 800 * kMillisecond;

  // A channel may have one message and this much more in flight without a grant of room, or an
  // eighth of an inbox's ring if that is less.
  std::size_t ungranted_bytes = 32 << 10;
  // Granted room that is not used within this time and four round trips goes to others.
  Time room_lease = 100 * kMillisecond;
  // A worker keeps up if it reads a ringful in this time. Senders wait for one that does, and its
  // queue spills to disk only if it does not.
  Time keep_up_time = 100 * kMillisecond;
  // The pace at which a queue then grows.
  std::int64_t backlog_bytes_per_second = 200'000'000;
  // While this share of a machine's CPU is busy or withheld, senders to a worker that is more than
  // `keep_up_time` behind gather their messages for as long, up to a limit.
  double gathering_pressure = 0.9;
  Time longest_gathering = 400 * kMillisecond;
  // A turn writes its messages out each time that so many channels have become ready.
  std::size_t channels_sent_together = 64;
  // A sender that hears nothing about an open channel asks this often.
  Time ask_gap = kSecond;
  // With more open channels than this, an agent's are not all looked at on each change of the
  // roster. With 8 and 16 times as many, their turns come half and a quarter as often.
  std::size_t many_channels = 256;

  // The bytes of exact knowledge that each message may bring. Past that, and the controller's
  // allowance, messages rely on the machine row for this long.
  double exact_bytes_per_message = 320;
  Time inexact_time = 500 * kMillisecond;
};

}  // namespace hearsay
