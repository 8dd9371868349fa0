// The values that tune the fleet record.
#pragma once

#include <cstddef>

#include "base/levels.hpp"
#include "base/time.hpp"

namespace hearsay {

struct RecordTuning {
  // Every machine pays for each entry, so changes that come sooner than this share one.
  Time entry_gap = 20 * kMillisecond;
  // An entry, or a piece of the record that a neighbour is handed, ends once it is this long. Signs
  // of life wait behind a piece. At most 32 KiB.
  std::size_t piece_bytes = 16 << 10;
  // Of recent entries. A neighbour that lacks more gets the whole record. The file is written anew
  // once it has this many, and as many as its snapshot.
  std::size_t tail_bytes = 128 << 10;
  // Entries reach the disk in groups, unless a vote waits for them.
  Time store_gap = 200 * kMillisecond;
  // An idle agent makes sure so often that the file is as it left it. Set by the agent.
  Time check_gap = kEndOfTime;
  // A file of fewer than three machines may be an old one, of a fleet that has grown since. Its
  // machines get so long to dial. Set by the agent.
  Time founding_wait = 0;
  // A witness that has had no route, or no working disk, for so long is replaced.
  Time witness_absence = 60 * kSecond;
  // An id is reused only so long after it was given up. Agents that have yet to hear of that lose
  // their links until they have, and messages to its last owner that are still open end `unknown`.
  Time id_rest = 15 * kSecond;
  Levels levels = {};
};

}  // namespace hearsay
