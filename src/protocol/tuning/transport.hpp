// The values that tune sessions and channels. journal/sessions.md has the measurements.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace hearsay {

struct TransportTuning {
  // The most bytes of a stream in one segment.
  std::size_t largest_piece = 32 << 10;
  // The most unacknowledged bytes that a lane keeps, and so its largest congestion window.
  std::size_t lane_bytes = 2 << 20;
  // The congestion window that each lane starts with, and returns to when it is little used. The
  // bulk lane's lets a message of a few hundred KB cross in one round trip.
  std::size_t small_window = 64 << 10;
  std::size_t bulk_window = 256 << 10;
  // However long the delay, a lane may have this much in flight.
  std::size_t least_window = 2 << 10;
  // Windows shrink once segments wait longer than this in queues.
  Time queueing_target = 40 * kMillisecond;

  // How long an acknowledgement waits for a segment that is going its way: one for messages, and
  // one for records that nobody is waiting for.
  Time ack_delay = 25 * kMillisecond;
  Time lazy_ack_delay = 100 * kMillisecond;
  // A segment that others have overtaken by less than this is late, not lost.
  Time reorder_time = 10 * kMillisecond;
  // Probes of a machine that does not answer come at least this often.
  Time longest_backoff = 800 * kMillisecond;
};

}  // namespace hearsay
