// The values that tune the keeping of logs' pages. journal/logs.md has the reasons.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace hearsay {

struct LogTuning {
  // This is part of the disk's format, and the same on every machine. Only tests have another.
  std::uint32_t file_pages = 4096;
  // Likewise of the log room: the size of a ring, and of a desk.
  std::uint32_t area_pages = 256;
  // The most that one job reads or syncs. A longer sync would hold up those of small commits.
  std::size_t most_stretch_pages = 256;
  // A file that no head names stays so long, for slow readers and for sets that move back. But
  // together they take no more pages than this, or than are still free.
  Time linger = 600 * kSecond;
  std::uint64_t most_lingering_pages = 1 << 20;
  // How often one stretch is read back, and the files are looked over for any that may go.
  Time review_gap = kSecond;
  // How often the folder is listed, which shows files that have been removed or cut short.
  Time list_gap = 10 * kSecond;
  // A member of a log's set keeps its place for so long after it was last heard, and saves wait.
  // Otherwise each restart of an agent would copy all its logs to other machines, and back.
  Time member_grace = 3 * kSecond;
  // Pages leave more slowly once their round trip is this much over its least.
  Time queueing_allowed = 250 * kMicrosecond;
  // The bytes of them that leave in the first round trip.
  std::size_t first_window = 128 << 10;
  // A long copy borrows memory for so many of the longest stretches, if the agent's bound has room.
  std::size_t wide_stretches = 6;
};

}  // namespace hearsay
